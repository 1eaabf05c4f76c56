package io.keylane.engine.flow;

import java.util.ArrayDeque;

/**
 * The thread time that a task's unfinished input may need. An epoch also waits for storage, so the budget adapts until
 * epochs drain in the target time. Its lower bound keeps reads in flight where storage alone is slower than that.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class DrainBudget {
    // Multiples of targetNanos.
    private static final double MIN_FACTOR = 0.7;
    private static final double MAX_FACTOR = 1.5;
    private static final double ADAPTATION_TIME_FACTOR = 6;
    private static final long OVERDUE_FACTOR = 20;

    /** The estimate of the shortest alignment approaches a longer one over this many epochs. */
    private static final int ALIGNMENT_EPOCH_COUNT = 32;

    private final long targetNanos;
    private final ArrayDeque<Long> triggerTimes = new ArrayDeque<>();
    private final ArrayDeque<Long> barrierTimes = new ArrayDeque<>();
    private double factor = 1;
    private long alignmentNanos;
    private long lastDrainNanos;
    private boolean wasLastDrainOverdue;

    public DrainBudget(long targetNanos, long nowNanos) {
        this.targetNanos = targetNanos;
        lastDrainNanos = nowNanos;
    }

    long getTargetNanos() {
        return targetNanos;
    }

    /** Records also wait for the alignment of barriers. Its shortest time grows with the cluster, and is no queue delay. */
    double getBudgetNanos() {
        return factor * targetNanos + Math.min(targetNanos, alignmentNanos);
    }

    /** Returns whether the last epoch, or one that is draining, has taken many times the target. */
    boolean isOverdue(long nowNanos) {
        return wasLastDrainOverdue || isOldestEpochOverdue(nowNanos);
    }

    /** Each epoch is triggered, aligned and drained, in this order. */
    public void recordTrigger(long nowNanos) {
        triggerTimes.addLast(nowNanos);
    }

    public void recordAlignment(long nowNanos) {
        long elapsedNanos = nowNanos - triggerTimes.removeFirst();
        alignmentNanos =
                Math.min(elapsedNanos, alignmentNanos + (elapsedNanos - alignmentNanos) / ALIGNMENT_EPOCH_COUNT);
        barrierTimes.addLast(nowNanos);
    }

    public void recordDrain(long nowNanos) {
        wasLastDrainOverdue = isOldestEpochOverdue(nowNanos);
        long drainNanos = Math.max(targetNanos / 2, nowNanos - barrierTimes.removeFirst());
        double weight = Math.min(1, (nowNanos - lastDrainNanos) / (ADAPTATION_TIME_FACTOR * targetNanos));
        lastDrainNanos = nowNanos;
        factor *= Math.pow((double) targetNanos / drainNanos, weight);
        factor = Math.max(MIN_FACTOR, Math.min(MAX_FACTOR, factor));
    }

    private boolean isOldestEpochOverdue(long nowNanos) {
        return !barrierTimes.isEmpty() && nowNanos - barrierTimes.getFirst() > OVERDUE_FACTOR * targetNanos;
    }
}
