package io.keylane.engine.task;

import io.keylane.engine.exchange.ExchangeReceiver;
import io.keylane.engine.keyed.OperatorException;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.message.ExchangeMessage;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lifecycle and the input of one task. It schedules {@link TaskRounds} while there is work, and fails on an exception.
 *
 * <p>Thread ownership: the task's loop, except for the constructor.
 */
public final class Task implements TaskInput, ExchangeReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(Task.class);

    private final TaskContext context;
    private final TaskComponents parts;
    private final TaskRounds rounds;
    private boolean isRunning;
    private boolean isClosed;
    private boolean isRoundScheduled;
    private long completedEpoch;

    public Task(TaskContext context) {
        this.context = context;
        parts = new TaskComponents(context, this::scheduleRound);
        rounds = new TaskRounds(parts);
        completedEpoch = context.assignment().parent().epoch();
    }

    @Override
    public void start() {
        isRunning = !isClosed;
        runGuarded(() -> {
            parts.input.connectGraph();
            parts.meters.registerMeters(parts);
            parts.functions.openFunctions();
            parts.timers.startLoading();
            parts.input.openSources(this::scheduleRound);
            scheduleRound();
        });
    }

    @Override
    public void triggerCheckpoint(long epoch) {
        runGuarded(() -> {
            while (parts.input.getSourceEpoch() <= epoch) {
                parts.drainBudget.recordTrigger(parts.loop.getNanos());
                parts.input.emitBarrier();
            }
        });
    }

    @Override
    public ExchangeReceiver getReceiver(int exchangeIndex) {
        return this;
    }

    @Override
    public void receiveChunk(int senderIndex, ExchangeMessage.RecordChunk chunk) {

        parts.input.getExchangeInput().addChunk(senderIndex, chunk);
        scheduleRound();
    }

    @Override
    public void receiveWatermark(long watermark) {
        long arrivalNanos = parts.loop.getNanos();
        parts.input.getExchangeInput().addWatermark(() -> parts.timers.applyWatermark(watermark, arrivalNanos));
        scheduleRound();
    }

    @Override
    public void receiveProposedWatermark(long watermark) {
        parts.input.proposeWatermark(watermark);
        scheduleRound();
    }

    @Override
    public void raiseSourceWatermarks(Map<String, Long> watermarks) {
        parts.input.raiseSourceWatermarks(watermarks);
    }

    @Override
    public void releaseWatermarks(long appliedEpoch) {
        parts.input.releaseWatermarks(appliedEpoch);
        scheduleRound();
    }

    @Override
    public void receiveBarrier(long epoch) {
        parts.drainBudget.recordAlignment(parts.loop.getNanos());
        parts.input.getExchangeInput().addBarrier(() -> applyBarrier(epoch));
        scheduleRound();
    }

    @Override
    public void completeCheckpoint(long epoch) {
        if (isRunning && epoch > completedEpoch) {
            completedEpoch = epoch;

            parts.state.completeCheckpoint(epoch);
            parts.flows.completeCheckpoint(epoch);
            parts.overloads.completeCheckpoint(
                    epoch, parts.input.getSourceEpoch(), parts.state.epochs.getIncompleteBytes());
            if (rounds.isWaitingForBudget()) {
                scheduleRound();
            }
        }
    }

    @Override
    public void grantOutputCredit(int flowIndex, long byteCount) {
        parts.input.grantCredit(flowIndex, byteCount);
        parts.outputEdge.grantCredit(byteCount);
        if (parts.input.mayHaveSourceRecords() || parts.timers.hasRefusedTimer()) {
            scheduleRound();
        }
    }

    @Override
    public void setUsableBuffer(int flowIndex, long byteCount) {
        parts.flows.getFlow(flowIndex).setUsableBuffer(byteCount);
        if (parts.input.mayHaveSourceRecords()) {
            scheduleRound();
        }
    }

    /** See {@link ChainedOutput#recordJobOutput}. */
    public void recordJobOutput(long inputBytes, long outputBytes) {
        parts.outputEdge.recordJobOutput(inputBytes, outputBytes);
    }

    /** Returns the input of this fragment of a chained job whose output would use {@code outputCreditBytes}. */
    public long computeInputCredit(long outputCreditBytes) {
        return parts.outputEdge.computeInputCredit(outputCreditBytes);
    }

    @Override
    public void setPaused(boolean paused) {
        parts.budgets.setPaused(paused);
        scheduleRound();
    }

    @Override
    public void setReplaying(boolean isReplaying) {
        parts.budgets.setReplaying(isReplaying);
        scheduleRound();
    }

    @Override
    public void setResumedFlows(BitSet flowIndexes) {
        parts.budgets.setResumedFlows(flowIndexes);
        scheduleRound();
    }

    @Override
    public long getRecordCount(int keyGroup) {
        return parts.input.getRecordCount(keyGroup);
    }

    @Override
    public SourceState getSourceState() {
        return parts.input.getSourceState();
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
            parts.executor.close();
            parts.state.collections.getScanBudget().releasePermit();
            parts.services.getCalls().close();
            parts.services.getBroadcasts().close();
            parts.functions.closeFunctions();
            parts.meters.removeMeters();
            try {
                parts.input.closeSources();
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
            LOG.warn(
                    "Task failed in attempt={}",
                    context.assignment().attempt(),
                    RedactedException.redactException(exception));
            close();
            context.environment().caches().discardCaches();
            parts.listener.reportFailure(OperatorException.describeFailure(exception));
        }
    }

    private void applyBarrier(long epoch) {
        parts.state.epochs.closeEpoch(epoch);
        parts.overloads.recordBarrier(epoch);
        // Timers come in rare bursts, which have a deadline. So their limit does not shrink while it is unused.
        for (int flowIndex = 0; flowIndex < parts.flows.getSourceFlowCount(); flowIndex++) {
            parts.flows.getFlow(flowIndex).getController().finishEpoch(parts.isChained);
        }
        parts.timers.beginEpoch();
        parts.executor.releaseHeldRecords();
    }
}
