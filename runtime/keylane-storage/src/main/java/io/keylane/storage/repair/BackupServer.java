package io.keylane.storage.repair;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.PinnedDigestRequest;
import io.keylane.protocol.message.RepairMessage.PinnedDigestResponse;
import io.keylane.protocol.message.RepairMessage.PinnedRunRequest;
import io.keylane.protocol.message.RepairMessage.PinnedRunResponse;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.Throttle;
import io.keylane.store.PageDigest;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StoreException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the runs and digests of one job's pinned checkpoints to tools, and delays its responses to keep to the repair rate.
 *
 * <p>Thread ownership: the main loop, except {@link #readSnapshot} and {@link #computeDigest}.
 */
final class BackupServer {
    private static final int MAX_DIGEST_PAGE_BYTES = 1 << 20;

    private final StorageContext context;
    private final JobReplica job;
    private final Throttle throttle;
    private final Throttle digestThrottle;

    BackupServer(StorageContext context, JobReplica job, Throttle throttle, Throttle digestThrottle) {
        this.context = context;
        this.job = job;
        this.throttle = throttle;
        this.digestThrottle = digestThrottle;
    }

    void readRuns(PinnedRunRequest request, Consumer<PinnedRunResponse> responseHandler) {
        ShardSnapshot snapshot = findSnapshot(request.pin(), request.shard());
        if (snapshot == null) {
            responseHandler.accept(createRefusal(request));
            return;
        }
        context.computeResult(context.getCopyLoop(), () -> readSnapshot(snapshot, request), response -> {
            RunPage page = response.page();
            paceTransfer(page == null ? 0 : page.countBytes(), () -> responseHandler.accept(response));
        });
    }

    void paceTransfer(long byteCount, Runnable continuation) {
        long delayNanos = throttle.getDelayNanos(context.getNanos());
        throttle.recordUsage(byteCount, context.getNanos());
        context.schedule(delayNanos, continuation);
    }

    void handleDigestRequest(String tool, PinnedDigestRequest request) {
        ShardSnapshot snapshot = findSnapshot(request.pin(), request.shard());
        boolean isUnverified = snapshot != null
                && context.getStore().isUnverified(ShardReplica.toStoreShard(job.getJobId(), request.shard()));
        context.computeResult(
                context.getCopyLoop(),
                () -> Optional.ofNullable(snapshot).flatMap(pinned -> computeDigest(pinned, request)),
                result -> {
                    PageDigest digest = result.orElse(new PageDigest(0, new byte[0], 0));
                    var response = new PinnedDigestResponse(
                            request.jobId(),
                            request.requestId(),
                            JobProgress.NONE,
                            result.isPresent(),
                            isUnverified,
                            digest.checksumSum(),
                            digest.nextKey());
                    long delayNanos = digestThrottle.getDelayNanos(context.getNanos());
                    context.getMetrics().digestedBytes.increment((double) digest.byteCount());
                    digestThrottle.recordUsage(digest.byteCount(), context.getNanos());
                    context.schedule(delayNanos, () -> context.sendMessage(tool, response));
                });
    }

    private @Nullable ShardSnapshot findSnapshot(CheckpointId pin, int shard) {
        ShardSnapshot snapshot = job.getPins().findSnapshot(pin, shard);
        return snapshot != null && job.getShards().get(shard).getState() == ShardReplica.State.LIVE ? snapshot : null;
    }

    /** Runs on the copy loop. Returns nothing if the snapshot is damaged. */
    private Optional<PageDigest> computeDigest(ShardSnapshot snapshot, PinnedDigestRequest request) {
        try {
            return Optional.of(snapshot.digestEntries(
                    Objects.requireNonNullElse(request.scope(), DigestScope.ALL_RUNS),
                    request.expiryLimit(),
                    request.fromKey(),
                    Math.min(
                            MAX_DIGEST_PAGE_BYTES,
                            context.getSettings().repair().pageBytes())));
        } catch (StoreException exception) {
            context.recordCorruption(exception);
            return Optional.empty();
        }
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
