package io.keylane.engine.task;

import io.keylane.engine.exchange.ExchangeReceiver;
import io.keylane.engine.keyed.OperatorException;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.message.ExchangeMessage;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lifecycle and the input of one task. It schedules {@link TaskRounds} while there is work, and fails on an exception.
 *
 * <p>Thread ownership: the task's loop, except for the constructor.
 */
public final class Task implements TaskInput, ExchangeReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(Task.class);

    private final TaskComponents parts;
    private final TaskRounds rounds;
    private boolean isRunning;
    private boolean isClosed;
    private boolean isRoundScheduled;
    private long completedEpoch;

    public Task(TaskContext context) {
        parts = new TaskComponents(context, this::scheduleRound);
        rounds = new TaskRounds(parts);
        completedEpoch = context.assignment().parent().epoch();
    }

    @Override
    public void start() {
        isRunning = !isClosed;
        runGuarded(() -> {
            parts.pipeline.connectGraph();
            parts.meters.registerMeters(parts);
            parts.timers.startLoading();
            parts.processingTimers.startLoading(parts.limits.stateCacheBytes() / 8);
            parts.idlePartitions.start(this::scheduleRound);
            parts.polling.openReaders(this::scheduleRound);
            scheduleRound();
        });
    }

    @Override
    public void triggerCheckpoint(long epoch) {
        runGuarded(() -> {
            while (parts.sources.getEpoch().getNumber() <= epoch) {
                parts.drainBudget.recordTrigger(parts.loop.getNanos());
                parts.polling.emitOutput(true);
                parts.sources.switchEpoch(
                        parts.epochs.getEpoch(parts.sources.getEpoch().getNumber() + 1));
            }
        });
    }

    @Override
    public ExchangeReceiver getReceiver(int exchangeIndex) {
        return this;
    }

    @Override
    public void receiveChunk(int senderIndex, ExchangeMessage.RecordChunk chunk) {

        parts.inputs.addChunk(senderIndex, chunk);
        scheduleRound();
    }

    @Override
    public void receiveWatermark(long watermark) {
        long arrivalNanos = parts.loop.getNanos();
        parts.inputs.addWatermark(() -> applyWatermark(watermark, arrivalNanos));
        scheduleRound();
    }

    @Override
    public void receiveProposedWatermark(long watermark) {
        parts.sources.proposeWatermark(watermark);
        scheduleRound();
    }

    @Override
    public void receiveBarrier(long epoch) {
        parts.drainBudget.recordAlignment(parts.loop.getNanos());
        parts.inputs.addBarrier(() -> applyBarrier(epoch));
        scheduleRound();
    }

    @Override
    public void completeCheckpoint(long epoch) {
        if (isRunning && epoch > completedEpoch) {
            completedEpoch = epoch;

            parts.cache.completeCheckpoint(epoch);
            parts.timers.completeCheckpoint(new CheckpointId(parts.attempt, epoch));
            parts.services.getCollections().completeCheckpoint(new CheckpointId(parts.attempt, epoch));
            parts.epochs.completeCheckpoint(epoch);
            parts.flows.completeCheckpoint(epoch);
            parts.overloads.completeCheckpoint(
                    epoch, parts.sources.getEpoch().getNumber(), parts.epochs.getIncompleteBytes());
            if (rounds.isWaitingForBudget()) {
                scheduleRound();
            }
        }
    }

    @Override
    public void grantOutputCredit(int flowIndex, long byteCount) {
        parts.polling.grantCredit(flowIndex, byteCount);
        if (parts.chainedOutput != null) {
            parts.chainedOutput.grantCredit(byteCount);
        }
        if (parts.polling.mayHaveRecords() || parts.timerAdmission.hasRefusedTimer()) {
            scheduleRound();
        }
    }

    @Override
    public void setUsableBuffer(int flowIndex, long byteCount) {
        parts.flows.getFlow(flowIndex).setUsableBuffer(byteCount);
        if (parts.polling.mayHaveRecords()) {
            scheduleRound();
        }
    }

    /** See {@link ChainedOutput#recordJobOutput}. */
    public void recordJobOutput(long inputBytes, long outputBytes) {
        if (parts.chainedOutput != null) {
            parts.chainedOutput.recordJobOutput(inputBytes, outputBytes);
        }
    }

    /** Returns the input of this fragment of a chained job whose output would use {@code outputCreditBytes}. */
    public long computeInputCredit(long outputCreditBytes) {
        return parts.chainedOutput == null
                ? outputCreditBytes
                : parts.chainedOutput.computeInputCredit(outputCreditBytes);
    }

    @Override
    public void setPaused(boolean paused) {
        parts.budgets.setPaused(paused);
        scheduleRound();
    }

    @Override
    public long getRecordCount(int keyGroup) {
        return parts.router.getRecordCount(keyGroup);
    }

    @Override
    public long getTotalLoad() {
        return parts.sources.getRecordCount() / 2 + parts.executor.getFinishedRecordCount();
    }

    @Override
    public List<KeyReport> getKeyReports() {
        return parts.keyMonitor.getReports();
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            isRunning = false;
            parts.client.close();
            parts.overloads.close();
            parts.services.getCollections().getScanBudget().releasePermit();
            parts.services.getCalls().close();
            parts.idlePartitions.close();
            parts.meters.removeMeters();
            try {
                parts.sources.closeReaders();
            } catch (RuntimeException exception) {
                LOG.warn("Closing a source reader failed", RedactedException.redactException(exception));
            }
        }
    }

    private void scheduleRound() {
        if (isRunning && !isRoundScheduled) {
            isRoundScheduled = true;
            long requestNanos = parts.loop.getNanos();
            parts.loop.execute(() -> runGuarded(() -> {
                boolean hasMoreWork = rounds.runRound(requestNanos);
                isRoundScheduled = false;
                if (hasMoreWork) {
                    scheduleRound();
                }
            }));
        }
    }

    private void runGuarded(Runnable action) {
        if (!isRunning) {
            return;
        }
        try {
            action.run();
        } catch (Throwable exception) {
            LOG.warn("Task failed in attempt={}", parts.attempt, RedactedException.redactException(exception));
            close();
            parts.retainedCaches.discardCaches();
            parts.listener.reportFailure(OperatorException.describeFailure(exception));
        }
    }

    private void applyWatermark(long encodedWatermark, long arrivalNanos) {
        long watermark = WatermarkEncoding.decodeWatermark(encodedWatermark);
        parts.watermarks.raiseExpiryLimit(WatermarkEncoding.decodeExpiryLimit(encodedWatermark));
        parts.processingTimers.raiseInputWatermark(watermark);
        parts.timers.advanceCursor(parts.timerAdmission);
        parts.watermarkLatency.addWatermark(watermark, arrivalNanos);
        parts.watermarkLatency.recordProgress(parts.timers.getCursor().watermark(), parts.loop.getNanos());
    }

    private void applyBarrier(long epoch) {
        parts.epochs.closeEpoch(epoch);
        parts.overloads.recordBarrier(epoch);
        // Timers come in rare bursts, which have a deadline. So their limit does not shrink while it is unused.
        for (int flowIndex = 0; flowIndex < parts.flows.getSourceFlowCount(); flowIndex++) {
            parts.flows.getFlow(flowIndex).getController().finishEpoch(parts.isChained);
        }
        parts.timerAdmission.beginEpoch();
        parts.executor.releaseHeldRecords();
    }
}
