package io.keylane.coordinator.leader.membership;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.planning.TaskAssigner;
import io.keylane.protocol.KeyGroupCounts;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fits the shards of a new job into the memory of the storage nodes (journal/shard-capacity.md). */
public record ShardCapacity(LeaderContext context, StorageRegistry storage) {
    /** Lets the job double its tasks. */
    private static final int MIN_KEY_GROUPS_PER_TASK = 2;

    /** Returns the configured count, or else the automatic one. */
    public int chooseKeyGroupCount(List<SourcePosition> positions, int taskCount) {
        int defaultCount = context.chooseKeyGroupCount(positions);
        List<StorageReport> reports = storage.listLiveReports().stream()
                .filter(report -> !context.state
                        .getStorageMembership()
                        .isDecommissioned(report.endpoint().name()))
                .toList();
        int maxShardCount = reports.stream()
                .mapToInt(StorageReport::maxShardCount)
                .filter(count -> count > 0)
                .min()
                .orElse(0);
        int minCount = Math.max(
                KeyGroupCounts.computePreferredCount(maxShardCount, reports.size()),
                MIN_KEY_GROUPS_PER_TASK * taskCount);
        return context.settings.isKeyGroupCountAutomatic() && minCount < KeyGroupCounts.DEFAULT_COUNT
                ? TaskAssigner.alignKeyGroupCount(minCount, positions)
                : defaultCount;
    }

    /** Returns why a node cannot hold its shards of the new job's {@code placement}, or null. */
    public @Nullable String findShortage(Placement placement) {
        for (StorageReport report : storage.listLiveReports()) {
            String name = report.endpoint().name();
            long newCount = countShards(placement, name);
            long otherCount = context.state.getJobs().stream()
                    .mapToLong(job -> countShards(job.placement(), name))
                    .sum();
            if (report.maxShardCount() > 0 && newCount > 0 && newCount + otherCount > report.maxShardCount()) {
                return ("Storage node '%s' has the memory for %d shards and holds %d, but a job with keyGroupCount=%d would"
                                + " add %d. Add memory or storage nodes, or lower job.key-groups")
                        .formatted(name, report.maxShardCount(), otherCount, placement.getShardCount(), newCount);
            }
        }
        return null;
    }

    private static long countShards(Placement placement, String nodeName) {
        return Arrays.stream(placement.replicas())
                .filter(node -> placement.nodes().get(node).name().equals(nodeName))
                .count();
    }
}
