package io.keylane.coordinator.monitoring;

import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.Finding.Cause;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StatusResponse.StorageNodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the storage nodes and shards that are down, lagging or lost.
 *
 * @param isCheckpointOverdue whether no checkpoint has completed recently
 */
record StorageDiagnosis(StatusResponse status, ShardHealth shards, boolean isCheckpointOverdue) {
    List<Finding> listFindings() {
        List<Finding> findings = new ArrayList<>();
        List<String> failedNodes = listNodes(node -> !node.describeFailure().isEmpty());
        List<String> laggingNodes = listNodes(node -> node.describeFailure().isEmpty() && node.laggingShardCount() > 0);
        List<String> cutOffNames =
                Stream.concat(Stream.of(status.leader()), failedNodes.stream()).toList();
        if (shards.isBackupCutOff()) {
            return List.of(Cause.LEADER_CUT_OFF.createFinding(
                    cutOffNames,
                    "No checkpoint completes: the leader '%s' is cut off from %s, which must sync the backup of each commit",
                    status.leader(),
                    NodeNames.formatNames(failedNodes)));
        }
        if (!shards.lostShards().isEmpty()) {
            findings.add(Cause.STATE_LOST.createFinding(
                    laggingNodes,
                    "no replica has the state of %d of %d shards (%s). Restart the storage nodes on their earlier data directories,"
                            + " or run \"keylane savepoint restore --replace --repeat-output\"",
                    shards.lostShards().size(),
                    status.keyGroupCount(),
                    formatRanges(shards.lostShards())));
        } else if (shards.withoutQuorumCount() > 0) {
            findings.add(Cause.STORAGE_QUORUM_LOST.createFinding(
                    failedNodes,
                    "No checkpoint completes: %s without %s",
                    shards.describeMissingQuorum(),
                    NodeNames.formatNames(failedNodes)));
        } else if (shards.awaitingRepairCount() > 0 && isCheckpointOverdue && !laggingNodes.isEmpty()) {
            findings.add(Cause.STORAGE_QUORUM_LOST.createFinding(
                    laggingNodes,
                    "No checkpoint completes: %d shards wait for their repair on %s",
                    shards.awaitingRepairCount(),
                    NodeNames.formatNames(laggingNodes)));
        }
        if (shards.isLeaderCutOff()) {
            findings.add(Cause.LINK_DOWN.createFinding(
                    cutOffNames,
                    "the leader '%s' is cut off from %s, but checkpoints complete",
                    status.leader(),
                    NodeNames.formatNames(failedNodes)));
            return findings;
        }
        for (StorageNodeStatus node : status.storageNodes()) {
            if (failedNodes.contains(node.name())) {
                findings.add(new Finding(Cause.STORAGE_DOWN, List.of(node.name()), node.describeFailure()));
            } else if (node.isAlive() && !node.scrub().divergentShards().isEmpty()) {
                findings.add(Cause.REPLICAS_DIFFER.createFinding(
                        List.of(),
                        "no two replicas agree on %s",
                        String.join(", ", node.scrub().divergentShards())));
            }
        }
        if (shards.underReplicatedCount() > 0) {
            findings.add(new Finding(
                    Cause.UNDER_REPLICATED,
                    laggingNodes,
                    shards.describeRedundancy()
                            + (laggingNodes.isEmpty()
                                    ? ""
                                    : " until the repair of " + NodeNames.formatNames(laggingNodes))));
        } else if (shards.sharedHostCount() > 0) {
            findings.add(new Finding(Cause.REPLICAS_SHARE_HOST, List.of(), shards.describeRedundancy()));
        }
        return findings;
    }

    private List<String> listNodes(Predicate<StorageNodeStatus> filter) {
        return status.storageNodes().stream()
                .filter(node -> node.shardCount() > 0 && filter.test(node))
                .map(StorageNodeStatus::name)
                .toList();
    }

    /** Formats ascending {@code numbers} as in "0-3, 7". */
    static String formatRanges(List<Integer> numbers) {
        List<String> ranges = new ArrayList<>();
        int startIndex = 0;
        for (int index = 0; index < numbers.size(); index++) {
            if (index == numbers.size() - 1 || numbers.get(index + 1) != numbers.get(index) + 1) {
                ranges.add(numbers.get(startIndex) + (index == startIndex ? "" : "-" + numbers.get(index)));
                startIndex = index + 1;
            }
        }
        return String.join(", ", ranges);
    }
}
