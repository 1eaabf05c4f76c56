/** A task's write-back cache of serialized entries. */
@NullMarked
package io.keylane.engine.cache;

import org.jspecify.annotations.NullMarked;
