/** Attempts of the tools that change stored state. */
@NullMarked
package io.keylane.coordinator.leader.edit;

import org.jspecify.annotations.NullMarked;
