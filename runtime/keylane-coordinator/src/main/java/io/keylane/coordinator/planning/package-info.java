/** Pure functions that assign key groups, partitions and replicas. */
@NullMarked
package io.keylane.coordinator.planning;

import org.jspecify.annotations.NullMarked;
