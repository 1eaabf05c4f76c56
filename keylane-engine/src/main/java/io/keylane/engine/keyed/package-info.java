/** The ordered, asynchronous execution of keyed functions. */
@NullMarked
package io.keylane.engine.keyed;

import org.jspecify.annotations.NullMarked;
