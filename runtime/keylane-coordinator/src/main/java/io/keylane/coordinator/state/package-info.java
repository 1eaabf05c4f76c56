/** The replicated state: a deterministic function of the committed commands. */
@NullMarked
package io.keylane.coordinator.state;

import org.jspecify.annotations.NullMarked;
