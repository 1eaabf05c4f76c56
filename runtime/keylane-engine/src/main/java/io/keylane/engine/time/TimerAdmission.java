package io.keylane.engine.time;

import io.keylane.engine.keyed.FunctionServices;
import io.keylane.engine.keyed.KeyedExecutor;
import io.keylane.engine.keyed.TimerDispatcher;
import io.keylane.engine.timer.TimerService;
import java.util.function.BooleanSupplier;

/**
 * Limits the timers that become due. Timers that records set raise the quota, so that firing keeps pace. Other timers
 * raise that of the next epoch, so that a burst of periodic timers cannot pay for itself.
 */
public final class TimerAdmission implements TimerService.DueTimerHandler {
    /** Sources that are this many epochs behind have no latency that the quota could protect. */
    private static final int BACKLOG_EPOCH_COUNT = 10;

    private static final int BACKLOG_QUOTA_FACTOR = 16;

    private final KeyedExecutor executor;
    private final TimerDispatcher dispatcher;
    private final int maxPerEpoch;
    private final int maxPerRound;
    private final BooleanSupplier hasBudget;
    private final CursorLead lead;
    private long dueCountAtEpochStart;
    private boolean wasHeldInEpoch;
    private long epochCount;
    private long setCountAtEpochStart;
    private long otherCountAtEpochStart;
    private long carriedCount;
    private int roundCount;
    private boolean hasRefusedTimer;
    private boolean hasQuota = true;
    private boolean hasBacklog;
    private long sourceCountAtEpochStart;

    public TimerAdmission(
            KeyedExecutor executor,
            TimerDispatcher dispatcher,
            int maxPerEpoch,
            int maxPerRound,
            BooleanSupplier hasBudget) {
        this.executor = executor;
        this.dispatcher = dispatcher;
        this.maxPerEpoch = maxPerEpoch;
        this.maxPerRound = maxPerRound;
        this.hasBudget = hasBudget;
        lead = new CursorLead(executor, maxPerEpoch);
    }

    public void beginRound() {
        lead.adaptLead();
        roundCount = 0;
        hasRefusedTimer = false;
    }

    /** {@code otherTimerCount} is the total of {@link FunctionServices#getOtherTimerCount}. */
    public void beginEpoch(long otherTimerCount) {
        carriedCount = otherTimerCount - otherCountAtEpochStart;
        otherCountAtEpochStart = otherTimerCount;
        if (!wasHeldInEpoch) {
            lead.shrinkLead();
        }
        wasHeldInEpoch = false;
        epochCount = 0;
        dueCountAtEpochStart = executor.getDueTimersSet();
        setCountAtEpochStart = executor.getTimersSetByRecords();
    }

    /** Must be called once per epoch, with the sources' unread records and the total that they have read. */
    public void observeSources(long lag, long sourceRecordCount) {
        hasBacklog = lag / BACKLOG_EPOCH_COUNT > Math.max(maxPerEpoch, sourceRecordCount - sourceCountAtEpochStart);
        sourceCountAtEpochStart = sourceRecordCount;
    }

    /** The quota keeps timers from delaying the output of records. After the end of the input, only the budgets apply. */
    void removeQuota() {
        hasQuota = false;
    }

    public int getRoundCount() {
        return roundCount;
    }

    public boolean hasRefusedTimer() {
        return hasRefusedTimer;
    }

    @Override
    public long getHorizonMillis() {
        return lead.getHorizonMillis();
    }

    @Override
    public void handleHorizon() {
        lead.recordHold();
        wasHeldInEpoch = true;
        hasRefusedTimer = true;
    }

    @Override
    public boolean canAcceptTimer() {
        long firedCount = epochCount + executor.getDueTimersSet() - dueCountAtEpochStart;
        long baseQuota = hasBacklog ? (long) BACKLOG_QUOTA_FACTOR * maxPerEpoch : maxPerEpoch;
        long quota = baseQuota + carriedCount + executor.getTimersSetByRecords() - setCountAtEpochStart;
        boolean canAccept = (firedCount < quota || !hasQuota) && roundCount < maxPerRound && hasBudget.getAsBoolean();
        hasRefusedTimer |= !canAccept;
        return canAccept;
    }

    @Override
    public void acceptTimer(int shard, byte[] timerKey) {
        roundCount++;
        epochCount += dispatcher.dispatchTimer(shard, timerKey) ? 1 : 0;
    }
}
