package io.keylane.engine.output;

import io.keylane.api.connector.RollingPolicy;
import io.keylane.protocol.Failure;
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
final class DestinationPublisher implements StreamReopening.Listener {
    /** A publication, and the epoch of its first record. */
    private record Publication(long byteCount, long firstEpoch) {}

    /** A slow partition delays the others only after this many epochs, or after {@code maxTransactionBytes}. */
    private static final int MAX_OVERLAPPING_PUBLICATIONS = 256;

    private final EventLoop mainLoop;
    private final StreamProgress startMarker;
    private final PublisherSettings settings;
    private final Runnable onProgress;
    private final @Nullable RollingSchedule schedule;
    private final long maxPublicationBytes;
    private final UnstoredOutput unstoredOutput;

    /** Null if a writer's failure ends the attempt. */
    private final StreamReopening.@Nullable Context reopeningContext;

    private StreamHandle stream;
    private OutputQueue queue;
    private DeferredProgress progress;

    /** While it is set, {@code stream} is closed, and {@code queue} and {@code progress} do not advance. */
    private @Nullable StreamReopening reopening;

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
            StreamReopening.@Nullable Context reopeningContext,
            Runnable onProgress) {
        this.mainLoop = mainLoop;
        this.reopeningContext = reopeningContext;
        this.stream = stream;
        this.startMarker = startMarker;
        this.settings = settings;
        this.onProgress = onProgress;
        completedEpoch = startMarker.epoch() - 1;
        progress = new DeferredProgress(mainLoop, completedEpoch, stream::storeProgress, onProgress);
        schedule = rollingPolicy == null
                ? null
                : new RollingSchedule(mainLoop, rollingPolicy, this::publishCompletedEpochs);
        maxPublicationBytes = rollingPolicy == null ? settings.maxTransactionBytes() : settings.maxUnpublishedBytes();
        unstoredOutput = new UnstoredOutput(completedEpoch);
        queue = new OutputQueue(startMarker, this::getMaxPublicationBytes);
    }

    void storeStartMarker(Runnable onStored) {
        stream.startAttempt(startMarker, defersProgress -> {
            recordMarker(defersProgress);
            onStored.run();
        });
    }

    void start() {
        isRunning = true;
        publishCompletedEpochs();
    }

    void close() {
        isRunning = false;
        stream.close();
        if (schedule != null) {
            schedule.cancelTimer();
        }
        if (reopening != null) {
            reopening.close();
            reopening = null;
        }
    }

    /** Starts to replace the writer that has had {@code failure}. Returns false if only a new attempt can. */
    boolean tryReopenStream(Failure failure) {
        if (reopening != null) {
            reopening.handleFailure(failure);
            return true;
        }
        if (reopeningContext == null
                || failure.isFatal()
                || !isRunning
                || isStopping
                || unstoredOutput.getLastDiscardedEpoch() > progress.getStoredEpoch()) {
            return false;
        }
        close();
        publications.clear();
        returnedCount = 0;
        queue = new OutputQueue(startMarker, this::getMaxPublicationBytes);
        reopening = new StreamReopening(
                mainLoop, reopeningContext, startMarker, unstoredOutput, maxPublicationBytes, failure, this);
        reopening.start();
        return true;
    }

    @Override
    public void handleDiscardedOutput() {
        onProgress.run();
    }

    @Override
    public void handleReopenedStream(StreamHandle newStream, StreamProgress marker, boolean defersProgress) {
        reopening = null;
        stream = newStream;
        unstoredOutput.discardThrough(marker.epoch() - 1);
        unpublishedBytes = unstoredOutput.getByteCount();
        queue = unstoredOutput.createQueue(marker, this::getMaxPublicationBytes);
        progress = new DeferredProgress(mainLoop, marker.epoch() - 1, stream::storeProgress, onProgress);
        recordMarker(defersProgress);
        progress.setStopping(isStopping);
        start();
    }

    /** Returns the failure after which the stream is being reopened, or an empty string. */
    String describeOutage() {
        return reopening == null ? "" : reopening.getFailureMessage();
    }

    void recordStagedEpoch(long epoch) {
        unstoredOutput.raiseProposedEpoch(epoch);
    }

    void addEpoch(long epoch, List<byte[]> outboxes) {
        if (reopening == null) {
            queue.addEpoch(epoch, outboxes);
        }
        var output = new Transaction(
                outboxes.stream()
                        .map(outbox -> new Transaction.Slice(outbox, 0, outbox.length))
                        .toList(),
                startMarker);
        unpublishedBytes += output.getByteCount();
        if (reopeningContext != null) {
            unstoredOutput.addEpoch(epoch, outboxes, output.getByteCount());
        }
        if (schedule != null && output.getByteCount() > 0) {
            schedule.addEpoch(epoch, output);
        }
    }

    void completeCheckpoint(long epoch) {
        completedEpoch = Math.max(completedEpoch, epoch);
        if (reopening != null) {
            reopening.completeCheckpoint(epoch);
        }
        publishCompletedEpochs();
    }

    void setStopping(boolean isNowStopping) {
        boolean releasesOutput = schedule != null && isNowStopping && !isStopping;
        isStopping = isNowStopping;
        progress.setStopping(isNowStopping);
        if (reopening != null) {
            reopening.setStopping(isNowStopping);
        }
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
        return reopening == null ? unpublishedBytes : unstoredOutput.getByteCount();
    }

    private long getMaxPublicationBytes() {
        return Math.min(maxPublicationBytes, stream.getMaxPublicationBytes());
    }

    private void recordMarker(boolean defersProgress) {
        progress.beginPublication();
        progress.endPublication(defersProgress, false);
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
        // Visible output is outside the budget, so it has a limit of its own.
        boolean exceedsLimit = unstoredOutput.getByteCount() - unpublishedBytes > settings.maxUnpublishedBytes() / 2;
        unstoredOutput.discardThrough(exceedsLimit ? progress.getVisibleEpoch() : progress.getStoredEpoch());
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
