package io.keylane.coordinator.admin;

import java.util.List;

/**
 * One coordinator, as the leader sees it.
 *
 * @param unreachableNodes the workers and storage nodes that the leader reaches and this coordinator does not
 */
public record CoordinatorStatus(String name, boolean isAlive, List<String> unreachableNodes) {}
