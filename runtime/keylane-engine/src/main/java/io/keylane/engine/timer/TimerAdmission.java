package io.keylane.engine.timer;

import java.util.function.BooleanSupplier;

/**
 * Limits the timers that become due. Timers that records set raise the quota, so that firing keeps pace. Other timers
 * raise that of the next epoch, so that a burst of periodic timers cannot pay for itself.
 */
public final class TimerAdmission implements TimerService.DueTimerHandler {
    /** Sources that are this many epochs behind have no latency that the quota could protect. */
    private static final int BACKLOG_EPOCH_COUNT = 10;

    private static final int BACKLOG_QUOTA_FACTOR = 16;

    /** Passes a due timer to the executor. */
    public interface Dispatcher {
        /** Returns false if the timer belongs to another stage. */
        boolean dispatchTimer(int shard, byte[] timerKey);
    }

    private final TimerExecutor executor;
    private final Dispatcher dispatcher;
    private final int maxPerEpoch;
    private final int maxPerRound;
    private final BooleanSupplier hasBudget;
    private final TimerLookahead lead;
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
            TimerExecutor executor,
            Dispatcher dispatcher,
            int maxPerEpoch,
            int maxPerRound,
            BooleanSupplier hasBudget) {
        this.executor = executor;
        this.dispatcher = dispatcher;
        this.maxPerEpoch = maxPerEpoch;
        this.maxPerRound = maxPerRound;
        this.hasBudget = hasBudget;
        lead = new TimerLookahead(executor, maxPerEpoch);
    }

    public void beginRound() {
        lead.adaptLead();
        roundCount = 0;
        hasRefusedTimer = false;
    }

    /** {@code otherTimerCount} is the total of processing-time timers, and of event-time timers that timers have set. */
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
