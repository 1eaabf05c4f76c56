package io.keylane.engine.output;

import io.keylane.api.connector.Destination;
import io.keylane.protocol.Failure;
import io.keylane.protocol.runtime.EventLoop;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a stream's failed writer within its attempt, so that the job's other destinations continue. Its steps are:
 *
 * <ol>
 *   <li>Wait for a completed checkpoint. A replaced worker gets none, and so leaves its successor's writer alone.
 *   <li>Open, and so fence, the stream.
 *   <li>Wait for the completion of an epoch that the worker has acknowledged after that, or staged if it commits by its quorum. It proves that no successor preceded the fence,
 *       so no writer has had a record after that epoch.
 *   <li>Read the progress, publish the records through that epoch, and store a start marker, as a takeover does.
 * </ol>
 *
 * <p>A writer's failure repeats the steps. A fatal one, an unexpected progress or the absence of checkpoints ends the attempt, whose
 * successor decides by the stored outboxes whether the job can continue.
 *
 * <p>Thread ownership: the main loop.
 */
final class StreamReopening {
    /** What the reopenings of one stream need. {@code onAbandoned} ends the attempt. */
    record Context(
            Destination destination,
            String jobInstanceId,
            Supplier<StreamHandle> createHandle,
            Consumer<Failure> onAbandoned) {}

    interface Listener {
        /** The unstored output has become smaller. */
        void handleDiscardedOutput();

        /** All records before {@code marker} are visible, and it is stored. */
        void handleReopenedStream(StreamHandle stream, StreamProgress marker, boolean defersProgress);
    }

    private static final Logger LOG = LoggerFactory.getLogger(StreamReopening.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long CHECKPOINT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EventLoop loop;
    private final Context context;
    private final StreamProgress startMarker;
    private final UnstoredOutput output;
    private final long maxTransactionBytes;
    private final Listener listener;
    private Failure failure;
    private @Nullable StreamHandle stream;
    private EventLoop.@Nullable ScheduledAction timer;

    /** The step that follows the completion of an epoch after {@code proposedEpoch}. */
    private @Nullable LongConsumer nextStep;

    private long proposedEpoch;
    private boolean isStopping;

    StreamReopening(
            EventLoop loop,
            Context context,
            StreamProgress startMarker,
            UnstoredOutput output,
            long maxTransactionBytes,
            Failure failure,
            Listener listener) {
        this.loop = loop;
        this.context = context;
        this.startMarker = startMarker;
        this.output = output;
        this.maxTransactionBytes = maxTransactionBytes;
        this.failure = failure;
        this.listener = listener;
    }

    void start() {
        LOG.warn("The stream will be reopened, while the other destinations continue: {}", failure.message());
        timer = loop.schedule(RETRY_DELAY_NANOS, () -> awaitCheckpoint(epoch -> openStream()));
    }

    /** Receives the failures of the new writer. */
    void handleFailure(Failure newFailure) {
        failure = newFailure;
        if (failure.isFatal()) {
            abandonStream();
        } else {
            close();
            start();
        }
    }

    String getFailureMessage() {
        return failure.message();
    }

    void completeCheckpoint(long epoch) {
        LongConsumer step = nextStep;
        if (step != null && epoch > proposedEpoch) {
            cancelWait();
            step.accept(epoch);
        }
    }

    /** No checkpoint may follow a stop. */
    void setStopping(boolean isNowStopping) {
        isStopping = isNowStopping;
        if (isStopping && nextStep != null) {
            abandonStream();
        }
    }

    void close() {
        cancelWait();
        if (stream != null) {
            stream.close();
            stream = null;
        }
    }

    private void awaitCheckpoint(LongConsumer step) {
        nextStep = step;
        proposedEpoch = output.getLastProposedEpoch();
        timer = loop.schedule(isStopping ? 0 : CHECKPOINT_TIMEOUT_NANOS, this::abandonStream);
    }

    private void cancelWait() {
        nextStep = null;
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void openStream() {
        StreamHandle handle = context.createHandle.get();
        stream = handle;
        handle.openStream(
                context.destination,
                context.jobInstanceId,
                () -> awaitCheckpoint(epoch -> readProgress(handle, epoch)));
    }

    private void readProgress(StreamHandle handle, long throughEpoch) {
        long discardedEpoch = output.getLastDiscardedEpoch();
        handle.readProgress(
                context.destination,
                context.jobInstanceId,
                progress -> isReplayable(progress, discardedEpoch, throughEpoch),
                stored -> resumeFromProgress(
                        handle,
                        stored.filter(progress -> isReplayable(progress, discardedEpoch, throughEpoch)),
                        throughEpoch));
    }

    /** Any thread may call it. */
    private boolean isReplayable(StreamProgress progress, long discardedEpoch, long throughEpoch) {
        return progress.attempt() == startMarker.attempt()
                && progress.epoch() > discardedEpoch
                && progress.getLastPublishedEpoch() <= throughEpoch;
    }

    private void resumeFromProgress(StreamHandle handle, Optional<StreamProgress> progress, long throughEpoch) {
        progress.ifPresentOrElse(
                start -> publishRecords(
                        handle,
                        output.createQueue(start, () -> Math.min(maxTransactionBytes, handle.getMaxPublicationBytes())),
                        throughEpoch),
                this::abandonStream);
    }

    private void publishRecords(StreamHandle handle, OutputQueue queue, long throughEpoch) {
        Transaction transaction = queue.removeTransaction(throughEpoch);
        if (transaction == null) {
            StreamProgress marker = startMarker.withPosition(throughEpoch + 1, 0);
            handle.startAttempt(marker, defersProgress -> {
                LOG.info("Output stream {} continues after epoch={}", handle.getStreamIndex(), throughEpoch);
                listener.handleReopenedStream(handle, marker, defersProgress);
            });
            return;
        }
        handle.publishTransaction(transaction, result -> {
            if (!result.defersProgress()) {
                output.discardThrough(transaction.progress().epoch() - 1);
                listener.handleDiscardedOutput();
            }
            publishRecords(handle, queue, throughEpoch);
        });
    }

    private void abandonStream() {
        close();
        context.onAbandoned.accept(new Failure(false, failure.message(), "", -1, -1));
    }
}
