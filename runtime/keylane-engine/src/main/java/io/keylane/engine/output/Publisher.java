package io.keylane.engine.output;

import io.keylane.api.connector.Destination;
import io.keylane.protocol.Failure;
import io.keylane.protocol.StreamPosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.runtime.Environment;
import io.keylane.stateclient.PageReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one worker's output in one attempt. Its steps are:
 *
 * <ol>
 *   <li>Open, and so fence, all streams of its share. Progress is read only afterwards, because that read may wait for
 *       the open transactions of other streams.
 *   <li>If it is the first worker, claim the job's targets for all: no checkpoint completes before each takeover has.
 *   <li>Finish each of these streams for the parent attempt.
 *   <li>Commit a start marker to its own stream. A replaced worker that opens the stream later finds the marker and
 *       publishes nothing. The takeover is now complete.
 *   <li>Publish completed epochs from memory. Publications overlap only if the writer defers its progress.
 * </ol>
 *
 * <p>Any error ends the publisher. A stream is never reopened within an attempt, because that could fence a successor.
 *
 * <p>Thread ownership: the main loop.
 */
public final class Publisher {
    /** Receives the publisher's events on the main loop. */
    public interface Listener {
        /** The takeover has completed, or the published epoch or the unpublished bytes may have changed. */
        void handlePublisherProgress();

        void handleFailure(Failure failure);
    }

    /** A publication, and the epoch of its first record. */
    private record Publication(long byteCount, long firstEpoch) {}

    private static final int MAX_OVERLAPPING_PUBLICATIONS = 16;

    private final Environment environment;
    private final ControlMessage.Assignment assignment;
    private final int workerIndex;
    private final @Nullable Destination destination;
    private final PageReader pageReader;
    private final PublisherSettings settings;
    private final Listener listener;
    private final ClaimPolicy claimPolicy;
    private final StreamProgress startMarker;
    private final OutputQueue queue;
    private final DeferredProgress progress;

    /** The streams of this worker's share; the first is its own. Empty for a job without sinks. */
    private final List<StreamHandle> streams = new ArrayList<>();

    /** Those that are not yet visible, of which the writer has returned from the first {@code returnedCount}. */
    private final ArrayDeque<Publication> publications = new ArrayDeque<>();

    private int returnedCount;
    private int unopenedStreamCount;
    private int unfinishedStreamCount;
    private boolean isTakeoverComplete;

    private boolean isClosed;
    private long completedEpoch;

    private long unpublishedBytes;

    /** The epochs with records after the published epoch. */
    private final ArrayDeque<Long> outputEpochs = new ArrayDeque<>();

    private long publishedOutputEpoch;

    /** {@code destination} is null for a job without sinks. The publisher closes {@code pageReader}. */
    public Publisher(
            Environment environment,
            String jobName,
            ControlMessage.Assignment assignment,
            int workerIndex,
            @Nullable Destination destination,
            PageReader pageReader,
            PublisherSettings settings,
            Listener listener) {
        this.environment = environment;
        this.assignment = assignment;
        this.workerIndex = workerIndex;
        this.destination = destination;
        this.pageReader = pageReader;
        this.settings = settings;
        this.listener = listener;
        claimPolicy = new ClaimPolicy(
                jobName, settings.repeatedInstanceIds(), assignment.takeover().discardedInstanceIds());
        completedEpoch = assignment.parent().epoch();
        progress = new DeferredProgress(
                environment.getMainLoop(),
                completedEpoch,
                (isFinal, onStored) -> streams.get(0).storeProgress(isFinal, onStored),
                listener::handlePublisherProgress);
        startMarker = new StreamProgress(assignment.attempt(), completedEpoch + 1, 0, getStreamCount(assignment));
        queue = new OutputQueue(startMarker, () -> getMaxTransactionBytes(streams.get(0)));
    }

    static int getStreamCount(ControlMessage.Assignment assignment) {
        return Math.max(assignment.workers().size(), assignment.takeover().streamCount());
    }

    public void start() {
        int workerCount = assignment.workers().size();
        int streamCount = getStreamCount(assignment);
        int[] streamIndexes = IntStream.iterate(workerIndex, index -> index < streamCount, index -> index + workerCount)
                .toArray();
        unopenedStreamCount = streamIndexes.length;
        unfinishedStreamCount = streamIndexes.length;
        for (int streamIndex : streamIndexes) {
            if (destination == null) {
                requireNoUnpublishedOutput(streamIndex);
            } else {
                StreamHandle stream = new StreamHandle(environment, streamIndex, this::reportFailure);
                streams.add(stream);
                stream.openStream(destination, assignment.jobInstanceId(), this::handleStreamOpened);
            }
        }
    }

    /** Adds the outboxes of the next epoch in task order, before the worker acknowledges that epoch. */
    public void addEpoch(long epoch, List<byte[]> outboxes) {
        queue.addEpoch(epoch, outboxes);
        long byteCount = outboxes.stream().mapToLong(outbox -> outbox.length).sum();
        unpublishedBytes += byteCount;
        if (byteCount > 0) {
            outputEpochs.addLast(epoch);
        }
    }

    public void completeCheckpoint(long epoch) {
        completedEpoch = Math.max(completedEpoch, epoch);
        publishCompletedEpochs();
    }

    public boolean isTakeoverComplete() {
        return isTakeoverComplete;
    }

    /** Returns the epoch through which this attempt's output is visible; initially the parent's epoch. */
    public long getVisibleEpoch() {
        return progress.getVisibleEpoch();
    }

    /** Returns the epoch through which the output is visible and its progress is stored, so that no takeover needs its outboxes. */
    public long getPublishedEpoch() {
        return progress.getStoredEpoch();
    }

    public StreamPosition getStreamPosition() {
        while (!outputEpochs.isEmpty() && outputEpochs.getFirst() <= getPublishedEpoch()) {
            publishedOutputEpoch = outputEpochs.removeFirst();
        }
        return new StreamPosition(
                publishedOutputEpoch, outputEpochs.isEmpty() ? publishedOutputEpoch : outputEpochs.getLast());
    }

    /** Must precede the completion of a stop's last checkpoint. */
    public void setStopping(boolean isStopping) {
        progress.setStopping(isStopping);
    }

    public long getUnpublishedBytes() {
        return unpublishedBytes;
    }

    public boolean isOverBudget() {
        return unpublishedBytes > settings.maxUnpublishedBytes();
    }

    public void close() {
        isClosed = true;
        streams.forEach(StreamHandle::close);
        pageReader.close();
    }

    /** A job whose sinks were removed must not drop what its earlier version has committed. */
    private void requireNoUnpublishedOutput(int streamIndex) {
        String message = ("The job has no sink, but output stream %d may have unpublished output up to checkpoint %s."
                        + " Run the job with its sinks and stop it before removing them.")
                .formatted(streamIndex, assignment.parent());
        new StreamTakeover(
                        assignment,
                        streamIndex,
                        pageReader,
                        settings::maxTransactionBytes,
                        (transaction, onCommitted) -> reportConflict(message),
                        this::handleStreamFinished)
                .resumeFromPublishedEpoch();
    }

    private void handleStreamOpened() {
        if (--unopenedStreamCount > 0) {
            return;
        }
        for (StreamHandle stream : streams) {
            var takeover = new StreamTakeover(
                    assignment,
                    stream.getStreamIndex(),
                    pageReader,
                    () -> getMaxTransactionBytes(stream),
                    (transaction, onVisible) -> stream.publishTransaction(transaction, unused -> onVisible.run()),
                    () -> handleParentOutputPublished(stream));
            if (stream.getStreamIndex() == 0) {
                stream.claimTargets(
                        Objects.requireNonNull(destination),
                        assignment.jobInstanceId(),
                        claimPolicy,
                        takeover::findRetirement);
            }
            stream.readProgress(
                    Objects.requireNonNull(destination),
                    assignment.jobInstanceId(),
                    takeover::isReplayable,
                    stored -> takeover.resumeFromProgress(stored, this::reportConflict));
        }
    }

    private long getMaxTransactionBytes(StreamHandle stream) {
        return Math.min(settings.maxTransactionBytes(), stream.getMaxPublicationBytes());
    }

    private void handleParentOutputPublished(StreamHandle stream) {
        if (stream.getStreamIndex() == workerIndex) {
            stream.startAttempt(startMarker, defersProgress -> {
                progress.beginPublication();
                progress.endPublication(defersProgress, false);
                handleStreamFinished();
            });
        } else {
            stream.finishStream(() -> {
                stream.close();
                handleStreamFinished();
            });
        }
    }

    private void handleStreamFinished() {
        if (--unfinishedStreamCount == 0) {
            isTakeoverComplete = true;
            publishCompletedEpochs();
        }
    }

    private void publishCompletedEpochs() {
        if (!isTakeoverComplete || isClosed) {
            return;
        }
        while (queue.getFirstEpoch() <= completedEpoch && canStartPublication()) {
            long firstEpoch = queue.getFirstEpoch();
            Transaction transaction = Objects.requireNonNull(queue.removeTransaction(completedEpoch));
            publications.addLast(new Publication(transaction.getByteCount(), firstEpoch));
            progress.beginPublication();
            streams.get(0).publishTransaction(transaction, this::handlePublicationResult);
        }
        progress.setVisibleEpoch(publications.isEmpty() ? completedEpoch : publications.getFirst().firstEpoch - 1);
        listener.handlePublisherProgress();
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

    private void reportConflict(String message) {
        reportFailure(new Failure(true, message, "", -1, -1));
    }

    private void reportFailure(Failure failure) {
        close();
        listener.handleFailure(failure);
    }
}
