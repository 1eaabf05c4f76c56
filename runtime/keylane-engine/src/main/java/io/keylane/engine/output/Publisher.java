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
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one worker's output in one attempt, to one stream in each destination. Its steps are:
 *
 * <ol>
 *   <li>Open, and so fence, all streams of its share. Progress is read only afterwards, because that read may wait for
 *       the open transactions of other streams.
 *   <li>Claim the job's targets. Each worker does so, because its takeover may publish.
 *   <li>Finish each of these streams for the parent attempt, after any deferred output.
 *   <li>Commit a start marker to its own stream. A replaced worker that opens the stream later finds the marker and
 *       publishes nothing. The takeover is now complete.
 *   <li>Publish completed epochs from memory. Each destination proceeds by itself.
 * </ol>
 *
 * <p>An error ends the publisher, unless the job has several destinations and a {@link StreamReopening} can replace the failed writer.
 *
 * <p>Thread ownership: the main loop.
 */
public final class Publisher {
    /** Receives the publisher's events on the main loop. */
    public interface Listener {
        /** The takeover has completed, or the published epoch or the unpublished bytes may have changed. */
        void handlePublisherProgress();

        void handleFailure(Failure failure);

        /** {@link Publisher#findDeferralCause} has a result. */
        default void handleDeferral() {}
    }

    /** One stream of the worker's share in one destination. */
    private record Stream(Destination destination, DestinationTag tag, StreamHandle handle) {}

    private final Environment environment;
    private final ControlMessage.Assignment assignment;
    private final int workerIndex;
    private final List<Destination> destinations;
    private final PageReader pageReader;
    private final PublisherSettings settings;
    private final Listener listener;
    private final ClaimPolicy claimPolicy;
    private final DiscardedImports discardedImports;
    private final List<Stream> streams = new ArrayList<>();
    private final List<DestinationPublisher> publishers = new ArrayList<>();

    private final List<ControlMessage.Assignment> takeoverSteps;

    /** The takeovers whose progress has no conflict. They start each step together, so that a refusal changes no destination. */
    private final List<IntConsumer> checkedTakeovers = new ArrayList<>();

    private int unfinishedStepCount;
    private @Nullable Failure deferralCause;

    private int unopenedStreamCount;
    private int unfinishedStreamCount;
    private boolean isTakeoverComplete;

    private boolean isClosed;
    private long completedEpoch;

    /** The epochs with records after the published epoch. */
    private final ArrayDeque<Long> outputEpochs = new ArrayDeque<>();

    private long publishedOutputEpoch;

    /** {@code destinations} is empty for a job without sinks. The publisher closes {@code pageReader}. */
    public Publisher(
            Environment environment,
            String jobName,
            ControlMessage.Assignment assignment,
            int workerIndex,
            List<Destination> destinations,
            PageReader pageReader,
            PublisherSettings settings,
            Listener listener) {
        this.environment = environment;
        this.assignment = assignment;
        this.workerIndex = workerIndex;
        this.destinations = destinations;
        this.pageReader = pageReader;
        this.settings = settings;
        this.listener = listener;
        claimPolicy = new ClaimPolicy(
                jobName, settings.repeatedInstanceIds(), assignment.takeover().discardedInstanceIds());
        discardedImports = new DiscardedImports(assignment.takeover().discardedInstanceIds());
        takeoverSteps = TakeoverSequence.listSteps(assignment);
        completedEpoch = assignment.parent().epoch();
        for (int index = 0; index < destinations.size(); index++) {
            addDestination(destinations.get(index), new DestinationTag(index, destinations.size()));
        }
    }

    static int getStreamCount(ControlMessage.Assignment assignment) {
        return Math.max(assignment.workers().size(), assignment.takeover().streamCount());
    }

    public void start() {
        unopenedStreamCount = streams.size();
        unfinishedStreamCount = listStreamIndexes().size() * Math.max(1, destinations.size());
        if (destinations.isEmpty()) {
            listStreamIndexes().forEach(this::requireNoUnpublishedOutput);
        }
        for (Stream stream : streams) {
            stream.handle.openStream(stream.destination, assignment.jobInstanceId(), this::handleStreamOpened);
        }
    }

    /** The lane is about to stage {@code epoch}, which commits without a further acknowledgment. */
    public void recordStagedEpoch(long epoch) {
        publishers.forEach(publisher -> publisher.recordStagedEpoch(epoch));
    }

    /** Adds the outboxes of the next epoch in task order, before the worker acknowledges that epoch. */
    public void addEpoch(long epoch, List<byte[]> outboxes) {
        if (deferralCause == null) {
            publishers.forEach(publisher -> publisher.addEpoch(epoch, outboxes));
        }
        if (outboxes.stream().anyMatch(outbox -> outbox.length > 0)) {
            outputEpochs.addLast(epoch);
        }
    }

    public void completeCheckpoint(long epoch) {
        completedEpoch = Math.max(completedEpoch, epoch);
        publishers.forEach(publisher -> publisher.completeCheckpoint(epoch));
        reportProgressWithoutSinks();
    }

    public boolean isTakeoverComplete() {
        return isTakeoverComplete;
    }

    /** Returns the failure after which a command's attempt continues without publishing, or null. */
    public @Nullable Failure findDeferralCause() {
        return deferralCause;
    }

    /** Returns the epoch through which this attempt's output is visible, initially the parent's. Output that a rolling policy delays counts only if there is no other. */
    public long getVisibleEpoch() {
        return publishers.stream()
                .filter(publisher -> !publisher.hasRollingPolicy())
                .mapToLong(DestinationPublisher::getVisibleEpoch)
                .min()
                .orElseGet(this::getPublishedEpoch);
    }

    /** Returns the epoch through which the output is visible and its progress is stored, so that no takeover needs its outboxes. */
    public long getPublishedEpoch() {
        long epoch = isTakeoverComplete ? completedEpoch : assignment.parent().epoch();
        for (DestinationPublisher publisher : publishers) {
            epoch = Math.min(epoch, publisher.getStoredEpoch());
        }
        return epoch;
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
        publishers.forEach(publisher -> publisher.setStopping(isStopping));
    }

    /** Exempts the output through {@code epoch} from the rolling policies. */
    public void releaseEpochs(long epoch) {
        publishers.forEach(publisher -> publisher.releaseEpochs(epoch));
    }

    /** Declares that no rolling policy needs to wait for further output. */
    public void endInput() {
        publishers.forEach(DestinationPublisher::endInput);
    }

    /** The destinations share the outboxes in memory, so the slowest one determines their size. */
    public long getUnpublishedBytes() {
        long byteCount = 0;
        for (DestinationPublisher publisher : publishers) {
            byteCount = Math.max(byteCount, publisher.getUnpublishedBytes());
        }
        return byteCount;
    }

    /** Returns the failure after which a stream is being reopened, or an empty string. */
    public String describeOutage() {
        return publishers.stream()
                .map(DestinationPublisher::describeOutage)
                .filter(outage -> !outage.isEmpty())
                .findFirst()
                .orElse("");
    }

    public boolean isOverBudget() {
        return deferralCause == null && getUnpublishedBytes() > settings.maxUnpublishedBytes();
    }

    public void close() {
        closeStreams();
        pageReader.close();
    }

    private void closeStreams() {
        isClosed = true;
        publishers.forEach(DestinationPublisher::close);
        streams.forEach(stream -> stream.handle.close());
    }

    /** Returns this worker's share of the streams; the first is its own. */
    private List<Integer> listStreamIndexes() {
        int workerCount = assignment.workers().size();
        return IntStream.iterate(workerIndex, index -> index < getStreamCount(assignment), index -> index + workerCount)
                .boxed()
                .toList();
    }

    private void addDestination(Destination destination, DestinationTag tag) {
        var startMarker =
                new StreamProgress(assignment.attempt(), completedEpoch + 1, 0, getStreamCount(assignment), tag);
        for (int streamIndex : listStreamIndexes()) {
            StreamHandle handle = createHandle(streamIndex, tag);
            streams.add(new Stream(destination, tag, handle));
            if (streamIndex == workerIndex) {
                publishers.add(new DestinationPublisher(
                        environment.getMainLoop(),
                        handle,
                        startMarker,
                        destination.getRollingPolicy(),
                        settings,
                        permitsReopening()
                                ? new StreamReopening.Context(
                                        destination,
                                        assignment.jobInstanceId(),
                                        () -> createHandle(streamIndex, tag),
                                        this::reportFailure)
                                : null,
                        listener::handlePublisherProgress));
            }
        }
    }

    private boolean permitsReopening() {
        return destinations.size() > 1 && assignment.takeover().role() == ControlMessage.AttemptRole.WORKERS;
    }

    private StreamHandle createHandle(int streamIndex, DestinationTag tag) {
        return new StreamHandle(environment, streamIndex, discardedImports, failure -> {
            if (streamIndex != workerIndex || !publishers.get(tag.index()).tryReopenStream(failure)) {
                reportFailure(failure);
            }
        });
    }

    /** A job whose sinks were removed must not drop what its earlier version has committed. */
    private void requireNoUnpublishedOutput(int streamIndex) {
        String message = ("The job has no sink, but output stream %d may have unpublished output up to checkpoint %s."
                        + " Run the job with its sinks and stop it before removing them.")
                .formatted(streamIndex, assignment.parent());
        new StreamTakeover(
                        assignment,
                        streamIndex,
                        DestinationTag.SINGLE,
                        discardedImports,
                        pageReader,
                        settings::maxTransactionBytes,
                        (transaction, onCommitted) -> reportConflict(message),
                        this::handleStreamFinished)
                .resumeFromPublishedEpoch();
    }

    private void handleStreamOpened() {
        if (--unopenedStreamCount == 0) {
            streams.forEach(this::readProgress);
        }
    }

    private void readProgress(Stream stream) {
        StreamHandle handle = stream.handle;
        var takeover = new TakeoverSequence(
                takeoverSteps,
                handle.getStreamIndex(),
                stream.tag,
                stepIndex -> new StreamTakeover(
                        takeoverSteps.get(stepIndex),
                        handle.getStreamIndex(),
                        stream.tag,
                        discardedImports,
                        pageReader,
                        () -> Math.min(settings.maxTransactionBytes(), handle.getMaxPublicationBytes()),
                        (transaction, onVisible) -> handle.publishTransaction(transaction, unused -> onVisible.run()),
                        () -> handleTakeoverStepFinished(stream, stepIndex)));
        if (stream.equals(streams.get(0))) {
            // No takeover starts before this stream's progress is read, which follows the claims.
            handle.claimTargets(destinations, assignment.jobInstanceId(), claimPolicy, takeover::findRetirement);
        }
        handle.readProgress(stream.destination, assignment.jobInstanceId(), takeover::isReplayable, stored -> {
            String conflict = takeover.findStoredConflict(stored);
            if (conflict != null) {
                reportConflict(conflict);
                return;
            }
            checkedTakeovers.add(stepIndex -> takeover.resumeStep(stepIndex, stored, this::reportConflict));
            if (checkedTakeovers.size() == streams.size()) {
                startTakeoverStep(0);
            }
        });
    }

    private void startTakeoverStep(int stepIndex) {
        unfinishedStepCount = streams.size();
        checkedTakeovers.forEach(takeover -> takeover.accept(stepIndex));
    }

    private void handleTakeoverStepFinished(Stream stream, int stepIndex) {
        if (stepIndex == takeoverSteps.size() - 1) {
            handleParentOutputPublished(stream);
        } else if (--unfinishedStepCount == 0) {
            startTakeoverStep(stepIndex + 1);
        }
    }

    private void handleParentOutputPublished(Stream stream) {
        if (stream.handle.getStreamIndex() == workerIndex) {
            publishers.get(stream.tag.index()).storeStartMarker(this::handleStreamFinished);
        } else {
            stream.handle.finishStream(() -> {
                stream.handle.close();
                handleStreamFinished();
            });
        }
    }

    private void handleStreamFinished() {
        if (--unfinishedStreamCount == 0) {
            isTakeoverComplete = true;
            if (!isClosed) {
                publishers.forEach(DestinationPublisher::start);
            }
            reportProgressWithoutSinks();
        }
    }

    private void reportProgressWithoutSinks() {
        if (publishers.isEmpty() && isTakeoverComplete && !isClosed) {
            listener.handlePublisherProgress();
        }
    }

    private void reportConflict(String message) {
        reportFailure(new Failure(true, message, "", -1, -1));
    }

    private void reportFailure(Failure failure) {
        if (failure.isFatal() && assignment.takeover().role() == ControlMessage.AttemptRole.DEFERRING_COMMAND) {
            // The replay shares the page reader.
            closeStreams();
            deferralCause = deferralCause == null ? failure : deferralCause;
            listener.handleDeferral();
        } else {
            close();
            listener.handleFailure(failure);
        }
    }
}
