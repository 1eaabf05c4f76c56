package io.keylane.coordinator.leader;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.planning.PlacementPlanner;
import io.keylane.coordinator.planning.ShardWeights;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Change.ChangePlacement;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.StoredCheckpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage.ShardSize;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides when the placement of one job changes. */
final class PlacementScheduler {
    /** Placement changes are at least this many ticks apart, so that one version covers many shards. */
    private static final int PLACEMENT_PERIOD_TICKS = 10;

    /** While checkpoints take longer, a node copies one working replica at a time. */
    private static final long SLOW_CHECKPOINT_MILLIS = 500;

    private final LeaderContext context;
    private final StorageRegistry storage;
    private long placementCheckNanos;

    PlacementScheduler(LeaderContext context, StorageRegistry storage) {
        this.context = context;
        this.storage = storage;
    }

    @Nullable
    Change planPlacement(JobRecord job) {
        if (!context.clock.hasElapsed(
                placementCheckNanos, context.timeouts.tick().multipliedBy(PLACEMENT_PERIOD_TICKS))) {
            return null;
        }
        placementCheckNanos = context.clock.getNanos();
        Placement placement = findNextPlacement(context, storage, job);
        return placement == null ? null : new ChangePlacement(placement);
    }

    /** Returns the next version of the job's placement, or null. Only a job that takes checkpoints can finish a move. */
    static @Nullable Placement findNextPlacement(LeaderContext context, StorageRegistry storage, JobRecord job) {
        List<ShardSize> sizes = storage.listLiveReports().stream()
                .flatMap(report -> report.jobs().stream())
                .filter(report -> report.jobId() == job.jobId())
                .flatMap(report -> report.largeShards().stream())
                .toList();
        return PlacementPlanner.advancePlacement(
                job.placement(),
                ShardWeights.computeWeights(job.placement().getShardCount(), sizes),
                storage.getViews(job),
                storage.getCutOffNodes(job),
                job.recoveryPoint().placementVersion(),
                isJobDelayed(context, job) ? 1 : context.settings.balancing().maxMovesPerNode());
    }

    private static boolean isJobDelayed(LeaderContext context, JobRecord job) {
        StoredCheckpoint last = context.state.getHistory(job.name()).findLastCompleted();
        return job.lifecycle().isActive()
                && (job.hasDeclinedCheckpoint() || (last != null && last.durationMillis() > SLOW_CHECKPOINT_MILLIS));
    }
}
