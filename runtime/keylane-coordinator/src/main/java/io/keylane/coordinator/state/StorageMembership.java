package io.keylane.coordinator.state;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The part of the replicated state that belongs to no job.
 *
 * @param revision the number of commands applied to it
 * @param decommissionedNodes the storage nodes that must hold no shard, in name order
 * @param wipedNodes the decommissioned nodes whose disks hold no entry any more
 * @param formerHolders the nodes in the placement of a job that was deleted or replaced, or of a discarded import
 * @param recordedJobIds the jobs whose nodes are in {@code formerHolders}. Release 0.2.0 and a lost log have recorded none.
 */
public record StorageMembership(
        long revision,
        List<String> decommissionedNodes,
        List<String> wipedNodes,
        List<String> formerHolders,
        List<Integer> recordedJobIds) {
    static final StorageMembership INITIAL = new StorageMembership(0, List.of(), List.of(), List.of(), List.of());

    public boolean isDecommissioned(String nodeName) {
        return decommissionedNodes.contains(nodeName);
    }

    public boolean isApplied(Change.DecommissionNode change) {
        return isDecommissioned(change.nodeName()) == change.isDecommissioned()
                && (!change.isWiped() || wipedNodes.contains(change.nodeName()));
    }

    StorageMembership applyChange(Change.DecommissionNode change) {
        String name = change.nodeName();
        boolean isWiped = change.isDecommissioned() && (change.isWiped() || wipedNodes.contains(name));
        return new StorageMembership(
                revision + 1,
                updateNames(decommissionedNodes, name, change.isDecommissioned()),
                updateNames(wipedNodes, name, isWiped),
                formerHolders,
                recordedJobIds);
    }

    /** Keeps the revision, which later commands of an earlier release's log expect. */
    StorageMembership addFormerHolders(List<Integer> jobIds, List<String> nodeNames) {
        SortedSet<Integer> allJobIds = new TreeSet<>(recordedJobIds);
        allJobIds.addAll(jobIds);
        SortedSet<String> names = new TreeSet<>(formerHolders);
        names.addAll(nodeNames);
        return new StorageMembership(
                revision, decommissionedNodes, wipedNodes, List.copyOf(names), List.copyOf(allJobIds));
    }

    StorageMembership mergeMembership(StorageMembership other) {
        return other.revision > revision
                ? other.addFormerHolders(recordedJobIds, formerHolders)
                : addFormerHolders(other.recordedJobIds, other.formerHolders);
    }

    private static List<String> updateNames(List<String> names, String name, boolean isIncluded) {
        SortedSet<String> newNames = new TreeSet<>(names);
        if (isIncluded) {
            newNames.add(name);
        } else {
            newNames.remove(name);
        }
        return List.copyOf(newNames);
    }
}
