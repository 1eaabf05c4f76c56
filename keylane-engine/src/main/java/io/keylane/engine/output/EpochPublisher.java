package io.keylane.engine.output;

import io.keylane.protocol.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the epochs of the running attempt from memory, one transaction at a time. If nothing else is to be done, it
 * prepares the transaction of the next epoch while that checkpoint completes. An open transaction holds back the readers
 * of its partitions, so a prepared one is aborted after a timeout, and published from its start later.
 *
 * <p>Invariant: a transaction is committed only after the checkpoint of its last epoch has completed.
 *
 * <p>Thread ownership: the main loop.
 */
final class EpochPublisher {
    private final EventLoop loop;
    private final PublisherSettings settings;
    private final OutputQueue queue;
    private final Runnable onProgress;

    /** Null until the takeover is complete, and for a job without sinks. */
    private @Nullable StreamHandle stream;

    /** Has left the queue, and waits for the checkpoint of {@code preparedEpoch}. */
    private @Nullable Transaction preparedTransaction;

    private long preparedEpoch;
    private EventLoop.@Nullable ScheduledAction abortTimer;
    private boolean isRunning;
    private boolean isStreamBusy;
    private long completedEpoch;
    private long publishedEpoch;
    private long unpublishedBytes;

    EpochPublisher(EventLoop loop, PublisherSettings settings, StreamProgress start, Runnable onProgress) {
        this.loop = loop;
        this.settings = settings;
        this.onProgress = onProgress;
        queue = new OutputQueue(start, settings.maxTransactionBytes());
        completedEpoch = start.epoch() - 1;
        publishedEpoch = completedEpoch;
    }

    void start(@Nullable StreamHandle ownStream) {
        stream = ownStream;
        isRunning = true;
        advanceStream();
    }

    void addEpoch(long epoch, List<byte[]> outboxes) {
        queue.addEpoch(epoch, outboxes);
        unpublishedBytes += outboxes.stream().mapToLong(outbox -> outbox.length).sum();
        advanceStream();
    }

    void completeCheckpoint(long epoch) {
        completedEpoch = Math.max(completedEpoch, epoch);
        advanceStream();
    }

    long getPublishedEpoch() {
        return publishedEpoch;
    }

    long getUnpublishedBytes() {
        return unpublishedBytes;
    }

    void close() {
        isRunning = false;
        cancelAbort();
    }

    private void advanceStream() {
        if (!isRunning || isStreamBusy) {
            return;
        }
        long firstEpoch = preparedTransaction == null ? queue.getFirstEpoch() : preparedEpoch;
        publishedEpoch = Math.min(completedEpoch, firstEpoch - 1);
        if (stream != null && firstEpoch <= completedEpoch) {
            publishTransaction(stream);
        } else if (stream != null && preparedTransaction == null) {
            prepareTransaction(stream, firstEpoch);
        }
        onProgress.run();
    }

    private void publishTransaction(StreamHandle target) {
        Transaction transaction = preparedTransaction != null
                ? preparedTransaction
                : Objects.requireNonNull(queue.removeTransaction(completedEpoch));
        preparedTransaction = null;
        cancelAbort();
        isStreamBusy = true;
        target.publishTransaction(transaction, () -> {
            unpublishedBytes -= transaction.getByteCount();
            handleStreamIdle();
        });
    }

    private void prepareTransaction(StreamHandle target, long epoch) {
        Transaction transaction = epoch == Long.MAX_VALUE ? null : queue.removeTransaction(epoch);
        if (transaction != null) {
            preparedTransaction = transaction;
            preparedEpoch = epoch;
            isStreamBusy = true;
            target.prepareTransaction(transaction, () -> {
                abortTimer = loop.schedule(settings.prepareTimeoutNanos(), () -> abortTransaction(target));
                handleStreamIdle();
            });
        }
    }

    private void abortTransaction(StreamHandle target) {
        isStreamBusy = true;
        target.abortTransaction(this::handleStreamIdle);
    }

    private void handleStreamIdle() {
        isStreamBusy = false;
        advanceStream();
    }

    private void cancelAbort() {
        if (abortTimer != null) {
            abortTimer.cancel();
            abortTimer = null;
        }
    }
}
