/** The path of a keyed record from its source to the in-flight tracker of the task that owns its key. */
@NullMarked
package io.keylane.engine.routing;

import org.jspecify.annotations.NullMarked;
