/** The coordinator process and its state machine. */
@NullMarked
package io.keylane.coordinator;

import org.jspecify.annotations.NullMarked;
