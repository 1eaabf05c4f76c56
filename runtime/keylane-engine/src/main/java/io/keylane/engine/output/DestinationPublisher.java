package io.keylane.engine.output;

import io.keylane.api.connector.RollingPolicy;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a worker's completed epochs from memory to its stream in one destination. Publications overlap only if the writer defers its
 * progress. Each epoch with output advances the progress, also if all its records belong to other destinations.
 *
 * <p>Thread ownership: the main loop.
 */
final class DestinationPublisher {
    /** A publication, and the epoch of its first record. */
    private record Publication(long byteCount, long firstEpoch) {}

    private static final int MAX_OVERLAPPING_PUBLICATIONS = 16;

    private final StreamHandle stream;
    private final StreamProgress startMarker;
    private final PublisherSettings settings;
    private final Runnable onProgress;
    private final OutputQueue queue;
    private final DeferredProgress progress;
    private final @Nullable RollingSchedule schedule;

    /** Those that are not yet visible, of which the writer has returned from the first {@code returnedCount}. */
    private final ArrayDeque<Publication> publications = new ArrayDeque<>();

    private int returnedCount;
    private boolean isRunning;
    private boolean isStopping;
    private boolean hasInputEnded;
    private long completedEpoch;
    private long unpublishedBytes;

    DestinationPublisher(
            EventLoop mainLoop,
            StreamHandle stream,
            StreamProgress startMarker,
            @Nullable RollingPolicy rollingPolicy,
            PublisherSettings settings,
            Runnable onProgress) {
        this.stream = stream;
        this.startMarker = startMarker;
        this.settings = settings;
        this.onProgress = onProgress;
        completedEpoch = startMarker.epoch() - 1;
        progress = new DeferredProgress(mainLoop, completedEpoch, stream::storeProgress, onProgress);
        schedule = rollingPolicy == null
                ? null
                : new RollingSchedule(mainLoop, rollingPolicy, this::publishCompletedEpochs);
        long maxBytes = rollingPolicy == null ? settings.maxTransactionBytes() : settings.maxUnpublishedBytes();
        queue = new OutputQueue(startMarker, () -> Math.min(maxBytes, stream.getMaxPublicationBytes()));
    }

    void storeStartMarker(Runnable onStored) {
        stream.startAttempt(startMarker, defersProgress -> {
            progress.beginPublication();
            progress.endPublication(defersProgress, false);
            onStored.run();
        });
    }

    void setRunning(boolean isNowRunning) {
        isRunning = isNowRunning;
        if (!isRunning && schedule != null) {
            schedule.cancelTimer();
        }
        publishCompletedEpochs();
    }

    void addEpoch(long epoch, List<byte[]> outboxes) {
        queue.addEpoch(epoch, outboxes);
        var output = new Transaction(
                outboxes.stream()
                        .map(outbox -> new Transaction.Slice(outbox, 0, outbox.length))
                        .toList(),
                startMarker);
        unpublishedBytes += output.getByteCount();
        if (schedule != null && output.getByteCount() > 0) {
            schedule.addEpoch(epoch, output);
        }
    }

    void completeCheckpoint(long epoch) {
        completedEpoch = Math.max(completedEpoch, epoch);
        publishCompletedEpochs();
    }

    void setStopping(boolean isNowStopping) {
        boolean releasesOutput = schedule != null && isNowStopping && !isStopping;
        isStopping = isNowStopping;
        progress.setStopping(isNowStopping);
        if (releasesOutput) {
            publishCompletedEpochs();
        }
    }

    void releaseEpochs(long epoch) {
        if (schedule != null) {
            schedule.requireRelease(epoch);
            publishCompletedEpochs();
        }
    }

    void endInput() {
        hasInputEnded = true;
    }

    boolean hasRollingPolicy() {
        return schedule != null;
    }

    long getVisibleEpoch() {
        return progress.getVisibleEpoch();
    }

    long getStoredEpoch() {
        return progress.getStoredEpoch();
    }

    /** Returns the size of the outboxes that this destination keeps in memory. */
    long getUnpublishedBytes() {
        return unpublishedBytes;
    }

    private void publishCompletedEpochs() {
        if (!isRunning) {
            return;
        }
        long throughEpoch = schedule == null
                ? completedEpoch
                : schedule.releaseEpochs(
                        completedEpoch,
                        isStopping
                                || hasInputEnded
                                || (publications.isEmpty() && unpublishedBytes >= settings.maxUnpublishedBytes() / 2));
        while (queue.getFirstEpoch() <= throughEpoch && canStartPublication()) {
            long firstEpoch = queue.getFirstEpoch();
            Transaction transaction = Objects.requireNonNull(queue.removeTransaction(throughEpoch));
            publications.addLast(new Publication(transaction.getByteCount(), firstEpoch));
            progress.beginPublication();
            stream.publishTransaction(transaction, this::handlePublicationResult);
        }
        long firstPendingEpoch = publications.isEmpty() ? queue.getFirstEpoch() : publications.getFirst().firstEpoch;
        progress.setVisibleEpoch(Math.min(completedEpoch, firstPendingEpoch - 1));
        onProgress.run();
    }

    /** At most one publication waits behind the running call, so that a slow writer receives merged epochs. */
    private boolean canStartPublication() {
        return publications.isEmpty()
                || (progress.isDeferred()
                        && publications.size() < MAX_OVERLAPPING_PUBLICATIONS
                        && publications.size() - returnedCount < 2
                        && publications.stream()
                                        .mapToLong(Publication::byteCount)
                                        .sum()
                                < settings.maxTransactionBytes());
    }

    private void handlePublicationResult(StreamHandle.PublicationResult result) {
        for (returnedCount++; returnedCount > result.pendingCount(); returnedCount--) {
            unpublishedBytes -= publications.removeFirst().byteCount;
        }
        progress.endPublication(result.defersProgress(), !publications.isEmpty());
        publishCompletedEpochs();
    }
}
