package io.keylane.storage.repair;

import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.PinnedRunRequest;
import io.keylane.protocol.message.RepairMessage.PinnedRunResponse;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StoreException;
import java.util.List;

/**
 * Serves the runs of one job's pinned checkpoints to tools, and delays its responses to keep to the repair rate.
 *
 * <p>Thread ownership: the main loop, except {@link #readSnapshot}.
 */
final class BackupServer {
    private final StorageContext context;
    private final JobReplica job;
    private final RepairThrottle throttle;

    BackupServer(StorageContext context, JobReplica job, RepairThrottle throttle) {
        this.context = context;
        this.job = job;
        this.throttle = throttle;
    }

    void handleRequest(String tool, PinnedRunRequest request) {
        ShardSnapshot snapshot = job.getPins().findSnapshot(request.pin(), request.shard());
        if (snapshot == null || job.getShards().get(request.shard()).getState() != ShardReplica.State.LIVE) {
            context.sendMessage(tool, createRefusal(request));
            return;
        }
        context.computeResult(context.getCopyLoop(), () -> readSnapshot(snapshot, request), response -> {
            long delayNanos = throttle.getDelayNanos(context.getNanos());
            RunPage page = response.page();
            throttle.recordBytes(page == null ? 0 : page.countBytes(), context.getNanos());
            context.schedule(delayNanos, () -> context.sendMessage(tool, response));
        });
    }

    /** Runs on the copy loop. */
    private PinnedRunResponse readSnapshot(ShardSnapshot snapshot, PinnedRunRequest request) {
        RunQuery query = request.query();
        try {
            return new PinnedRunResponse(
                    request.jobId(),
                    request.requestId(),
                    JobProgress.NONE,
                    context.getStore().getRunFormat(),
                    query == null ? snapshot.listRuns() : List.of(),
                    query == null ? null : snapshot.readRun(query, RunPage.MAX_BYTES));
        } catch (StoreException exception) {
            context.recordCorruption(exception);
            return createRefusal(request);
        }
    }

    private static PinnedRunResponse createRefusal(PinnedRunRequest request) {
        return new PinnedRunResponse(request.jobId(), request.requestId(), JobProgress.NONE, null, List.of(), null);
    }
}
