package io.keylane.coordinator.state;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The part of the replicated state that belongs to no job.
 *
 * @param revision the number of commands applied to it
 * @param decommissionedNodes the storage nodes that must hold no shard, in name order
 */
public record StorageMembership(long revision, List<String> decommissionedNodes) {
    static final StorageMembership INITIAL = new StorageMembership(0, List.of());

    public boolean isDecommissioned(String nodeName) {
        return decommissionedNodes.contains(nodeName);
    }

    StorageMembership applyChange(Change.DecommissionNode change) {
        SortedSet<String> names = new TreeSet<>(decommissionedNodes);
        if (change.isDecommissioned()) {
            names.add(change.nodeName());
        } else {
            names.remove(change.nodeName());
        }
        return new StorageMembership(revision + 1, List.copyOf(names));
    }
}
