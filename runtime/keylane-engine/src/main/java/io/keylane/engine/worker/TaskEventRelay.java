package io.keylane.engine.worker;

import io.keylane.engine.exchange.Exchange;
import io.keylane.engine.replay.EffectCounts;
import io.keylane.engine.task.TaskCheckpoint;
import io.keylane.engine.task.TaskListener;
import io.keylane.protocol.Failure;
import io.keylane.protocol.message.ExchangeMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves the events of one task and exchange from the task's loop to the main loop, until the attempt is closed. */
final class TaskEventRelay implements TaskListener {
    /** A task with this much output per epoch, as for a hot key, limits the job. So the main loop compresses its outbox. */
    private static final int MIN_OFFLOADED_BYTES = 384 << 10;

    /** A larger outbox would delay the main loop's messages. */
    private static final int MAX_OFFLOADED_BYTES = 8 << 20;

    private static final byte[] NO_BYTES = {};

    private final TaskGroup group;
    private final Attempt attempt;
    private final int localIndex;
    private final int exchangeIndex;
    private final @Nullable EffectCounts effectCounts;
    private boolean hasRemoteOutput;

    TaskEventRelay(TaskGroup group, Attempt attempt, int localIndex, int exchangeIndex, boolean isLogged) {
        effectCounts = isLogged ? new EffectCounts() : null;
        this.group = group;
        this.attempt = attempt;
        this.localIndex = localIndex;
        this.exchangeIndex = exchangeIndex;
    }

    @Override
    public void emitOutput(
            long epoch, List<ExchangeMessage.RecordChunk> chunks, long watermark, long idleLimit, boolean closesEpoch) {
        if (closesEpoch && exchangeIndex == 0) {
            attempt.getPhases().recordStep(PhaseRecorder.Step.BARRIER_EMITTED, epoch);
        }
        List<ExchangeMessage.RecordChunk> ownedChunks = List.copyOf(chunks);
        byte[] counts = effectCounts != null && closesEpoch ? effectCounts.takeCounts() : NO_BYTES;
        if (counts.length > 0) {
            executeUnlessClosed(() -> getExchange().addEffectCounts(epoch, counts));
        }
        executeUnlessClosed(
                () -> getExchange().emitOutput(localIndex, epoch, ownedChunks, watermark, idleLimit, closesEpoch),
                closesEpoch);
    }

    @Override
    public void countSourceEffect(int encodedPartition, long offset) {
        if (effectCounts != null) {
            effectCounts.addEffect(encodedPartition, offset);
        }
    }

    @Override
    public void recordExchangeOutput(int senderIndex) {
        hasRemoteOutput |= senderIndex != attempt.getWorkerIndex();
    }

    @Override
    public void returnInputCredit(int flowIndex, int senderIndex, long byteCount) {
        executeUnlessClosed(
                () -> getExchange().returnInputCredit(localIndex, flowIndex, senderIndex, byteCount), false);
    }

    @Override
    public void setInputLimit(int flowIndex, long byteCount) {
        executeUnlessClosed(() -> getExchange().setInputLimit(localIndex, flowIndex, byteCount), false);
    }

    @Override
    public void setBufferLimit(int flowIndex, long byteCount) {
        executeUnlessClosed(() -> getExchange().setBufferLimit(localIndex, flowIndex, byteCount), false);
    }

    @Override
    public void acknowledgeEpoch(TaskCheckpoint checkpoint) {
        attempt.getPhases().recordStep(PhaseRecorder.Step.DRAINED, checkpoint.epoch());
        if (hasRemoteOutput && effectCounts != null) {
            hasRemoteOutput = false;
            executeUnlessClosed(() -> getExchange().recordRemoteOutput());
        }
        int outboxBytes = checkpoint.outbox().length;
        if (outboxBytes >= MIN_OFFLOADED_BYTES && outboxBytes <= MAX_OFFLOADED_BYTES) {
            executeUnlessClosed(() -> attempt.addTaskCheckpoint(localIndex, checkpoint.withStoredOutbox()));
        } else {
            TaskCheckpoint stored = checkpoint.withStoredOutbox();
            executeUnlessClosed(() -> attempt.addTaskCheckpoint(localIndex, stored));
        }
    }

    @Override
    public void requestCheckpoint() {
        executeUnlessClosed(attempt::requestTrigger);
    }

    @Override
    public void reportFailure(Failure newFailure) {
        executeUnlessClosed(() -> attempt.recordFailure(newFailure));
    }

    private Exchange getExchange() {
        return attempt.getExchange(exchangeIndex);
    }

    private void executeUnlessClosed(Runnable action) {
        executeUnlessClosed(action, true);
    }

    /** Chunks, watermarks and credit are not urgent, because the exchange batches them anyway. */
    private void executeUnlessClosed(Runnable action, boolean isUrgent) {
        group.executeOnMainLoop(
                () -> {
                    if (!attempt.isClosed()) {
                        action.run();
                    }
                },
                isUrgent);
    }
}
