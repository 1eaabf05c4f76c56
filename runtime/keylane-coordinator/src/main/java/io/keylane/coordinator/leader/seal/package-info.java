/** Ends the commits of an attempt's lanes, and finds the last epoch of each in storage. */
@NullMarked
package io.keylane.coordinator.leader.seal;

import org.jspecify.annotations.NullMarked;
