package io.keylane.transfer.savepoint;

import io.keylane.admin.Polling;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.PinnedDigestRequest;
import io.keylane.protocol.message.RepairMessage.PinnedDigestResponse;
import io.keylane.protocol.message.RepairMessage.PinnedRunRequest;
import io.keylane.protocol.message.RepairMessage.PinnedRunResponse;
import io.keylane.protocol.message.RepairMessage.RunUploadRequest;
import io.keylane.protocol.message.RepairMessage.RunUploadResponse;
import io.keylane.protocol.message.RepairMessage.UploadState;
import io.keylane.protocol.message.RunMessage;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.storage.scrub.ReplicaDigest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A {@link PinnedReplica} on a storage node. Not thread-safe. */
final class RemoteReplica implements PinnedReplica {
    /** A replica may still be applying the pinned checkpoint. */
    private static final Duration PIN_DELAY = Duration.ofSeconds(2);

    private final BackupConnection connection;
    private final TransferPlan plan;
    private final String nodeName;
    private final int shard;
    private final LongConsumer progressListener;
    private @Nullable RunListing listing;

    /** {@code progressListener} gets the number of bytes that each response has added to the savepoint. */
    RemoteReplica(
            BackupConnection connection, TransferPlan plan, String nodeName, int shard, LongConsumer progressListener) {
        this.connection = connection;
        this.plan = plan;
        this.nodeName = nodeName;
        this.shard = shard;
        this.progressListener = progressListener;
    }

    @Override
    public String getNodeName() {
        return nodeName;
    }

    @Override
    public int getShard() {
        return shard;
    }

    @Override
    public Optional<RunListing> listRuns() {
        if (listing == null) {
            Polling.waitUntil(PIN_DELAY, () -> {
                listing = requestRuns(null)
                        .map(response -> new RunListing(
                                Objects.requireNonNull(response.format()).version(), response.runs()))
                        .orElse(null);
                return listing != null || connection.getAge().compareTo(PIN_DELAY) > 0;
            });
        }
        return Optional.ofNullable(listing);
    }

    @Override
    public Optional<ReplicaDigest> readDigest(RunMessage.DigestScope scope) {
        long checksumSum = 0;
        for (byte[] fromKey = new byte[0]; ; ) {
            var request = new PinnedDigestRequest(
                    plan.jobId(),
                    connection.createRequestId(),
                    JobProgress.NONE,
                    plan.checkpoint(),
                    shard,
                    plan.expiryLimit(),
                    fromKey,
                    scope);
            PinnedDigestResponse page = connection
                    .sendRequest(nodeName, request, PinnedDigestResponse.class)
                    .orElse(null);
            if (page == null || !page.isAvailable()) {
                return Optional.empty();
            }
            checksumSum += page.checksumSum();
            fromKey = page.nextKey();
            progressListener.accept(0);
            if (fromKey.length == 0) {
                return Optional.of(new ReplicaDigest(Long.toHexString(checksumSum), page.isUnverified()));
            }
        }
    }

    @Override
    public @Nullable RunPage readPage(long runId, int partIndex) {
        RunPage page = requestRuns(RunQuery.createForParts(shard, runId, partIndex))
                .map(PinnedRunResponse::page)
                .orElse(null);
        if (page == null || page.parts().isEmpty()) {
            return null;
        }
        progressListener.accept(page.countBytes());
        return page;
    }

    @Override
    public OptionalLong uploadRun(long runId, ObjectName name, DataKey key) throws IOException {
        for (long reportedBytes = 0; !Thread.currentThread().isInterrupted(); ) {
            var request = new RunUploadRequest(
                    plan.jobId(),
                    connection.createRequestId(),
                    JobProgress.NONE,
                    plan.checkpoint(),
                    shard,
                    runId,
                    name.bucket(),
                    name.key(),
                    key.bytes());
            RunUploadResponse response = connection
                    .sendRequest(nodeName, request, RunUploadResponse.class)
                    .orElse(null);
            if (response == null || response.state() == UploadState.UNAVAILABLE) {
                return OptionalLong.empty();
            } else if (response.state() == UploadState.FAILED) {
                throw new ObjectStoreException(nodeName + ": " + response.failure());
            }
            progressListener.accept(Math.max(0, response.readBytes() - reportedBytes));
            reportedBytes = response.readBytes();
            if (response.state() == UploadState.COMPLETE) {
                return OptionalLong.of(response.objectBytes());
            }
        }
        throw new InterruptedIOException("The upload of %s was interrupted".formatted(name));
    }

    private Optional<PinnedRunResponse> requestRuns(@Nullable RunQuery query) {
        var request = new PinnedRunRequest(
                plan.jobId(), connection.createRequestId(), JobProgress.NONE, plan.checkpoint(), shard, query);
        return connection
                .sendRequest(nodeName, request, PinnedRunResponse.class)
                .filter(response -> response.format() != null);
    }
}
