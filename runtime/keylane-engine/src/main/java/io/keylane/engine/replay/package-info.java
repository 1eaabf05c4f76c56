/** The exchange log of elastic attempts, and the recovery from an unaligned checkpoint. */
@NullMarked
package io.keylane.engine.replay;

import org.jspecify.annotations.NullMarked;
