/** The decisions of the leading coordinator. All state here is lost with the leadership. */
@NullMarked
package io.keylane.coordinator.leader;

import org.jspecify.annotations.NullMarked;
