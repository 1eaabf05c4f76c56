package io.keylane.coordinator.admin;

import java.util.List;

/**
 * One coordinator, as the leader sees it.
 *
 * @param isUnknown whether a new leader has had neither a report nor a timeout; {@code isAlive} is then false
 * @param failure why it cannot acknowledge entries or take part in an election although it runs; otherwise empty
 * @param unreachableNodes the workers and storage nodes that the leader reaches and this coordinator does not
 * @param uptimeMillis the age of its process at its last report; -1 unless it is alive
 */
public record CoordinatorStatus(
        String name,
        boolean isAlive,
        boolean isUnknown,
        String failure,
        List<String> unreachableNodes,
        long uptimeMillis) {}
