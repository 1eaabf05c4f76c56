/** Copies segments, snapshots and outboxes between replicas. */
@NullMarked
package io.keylane.storage.repair;

import org.jspecify.annotations.NullMarked;
