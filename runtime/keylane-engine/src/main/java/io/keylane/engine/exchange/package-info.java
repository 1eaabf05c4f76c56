/** Moves records, watermarks and barriers between the tasks of an attempt. */
@NullMarked
package io.keylane.engine.exchange;

import org.jspecify.annotations.NullMarked;
