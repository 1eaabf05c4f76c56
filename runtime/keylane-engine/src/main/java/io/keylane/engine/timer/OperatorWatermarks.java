package io.keylane.engine.timer;

import io.keylane.api.graph.Operation;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.ReclaimOrigin;
import io.keylane.protocol.ReclaimProgress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The watermarks of one task's operators at the attempt's parent checkpoint, and the task's expiry limit. An operator's
 * effective watermark is the later of its restored one and the timer cursor. The fragments of a task share one instance.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class OperatorWatermarks {
    private final int taskIndex;
    private final int[] keyGroupOwners;
    private final long[] keyGroupWatermarks;
    private final EventTimeState restored;
    private final Map<String, Long> lowestRestoredWatermarks = new HashMap<>();
    private long expiryLimit;

    /** Unlike {@code expiryLimit}, it does not start at the highest watermark of any partition. */
    private long inputWatermark = Long.MIN_VALUE;

    private LongConsumer inputListener = watermark -> {};
    private ReclaimProgress reclaimProgress;
    private boolean hasStagedEpoch;
    private long candidateNanos;
    /** When the first epoch with a watermark was staged, or the one before it. */
    private long firstEpochNanos;

    /** Whether the job or an added operator has had no watermark in any attempt. */
    private final boolean isNewInput;

    public OperatorWatermarks(int taskIndex, int[] keyGroupOwners, long[] keyGroupWatermarks, EventTimeState restored) {
        this.taskIndex = taskIndex;
        this.keyGroupOwners = keyGroupOwners;
        this.keyGroupWatermarks = keyGroupWatermarks;
        this.restored = restored;
        expiryLimit = restored.expiryLimit();
        reclaimProgress = Objects.requireNonNullElse(
                restored.reclaimProgress(),
                ReclaimProgress.INITIAL.advanceTo(
                        Arrays.stream(keyGroupWatermarks).min().orElseThrow()));
        isNewInput = Arrays.stream(keyGroupWatermarks).min().orElseThrow() == Long.MIN_VALUE;
        if (isNewInput) {
            extendOrigin(ReclaimOrigin.INITIAL);
        }
    }

    private void extendOrigin(ReclaimOrigin origin) {
        reclaimProgress = reclaimProgress.withOrigin(ReclaimOrigin.mergeOrigins(reclaimProgress.origin(), origin));
    }

    /** Notes that an entry with a TTL and the event time {@code timeMillis} is written. */
    public void recordEntryTime(long timeMillis) {
        ReclaimOrigin origin = reclaimProgress.origin();
        if (origin != null && timeMillis < origin.earliestTime()) {
            extendOrigin(new ReclaimOrigin(Long.MIN_VALUE, timeMillis));
        }
    }

    /** Returns the restored watermarks of {@code operator} by key group. */
    public long[] getRestoredWatermarks(String operator, EventTimeState.Kind kind) {
        long[] watermarks = new long[keyGroupWatermarks.length];
        Arrays.setAll(
                watermarks,
                keyGroup -> kind == EventTimeState.Kind.EFFECTIVE
                        ? restored.getEffectiveWatermark(operator, keyGroup, keyGroupWatermarks)
                        : restored.getWatermark(operator, kind, keyGroup));
        return watermarks;
    }

    /** Returns the highest watermark that records have caused. Only the end of bounded input moves the cursor beyond it. */
    public long getExpiryLimit() {
        return expiryLimit;
    }

    public void raiseExpiryLimit(long watermark) {
        if (inputWatermark == Long.MIN_VALUE && isReclaimOrigin(watermark)) {
            reclaimProgress = ReclaimProgress.INITIAL.advanceTo(watermark).withOrigin(reclaimProgress.origin());
        }
        if (isNewInput && inputWatermark == Long.MIN_VALUE && watermark != Long.MIN_VALUE) {
            extendOrigin(new ReclaimOrigin(watermark, Long.MAX_VALUE));
        }
        expiryLimit = Math.max(expiryLimit, watermark);
        inputWatermark = Math.max(inputWatermark, watermark);
        inputListener.accept(inputWatermark);
    }

    /** {@code listener} receives the watermark of the job's sources. */
    public void addInputListener(LongConsumer listener) {
        inputListener = inputListener.andThen(listener);
    }

    /**
     * Returns whether steps are measured from {@code firstWatermark}: in a new job, and if an added operator starts behind
     * the confirmed watermark. An unconfirmed jump of the other operators then occurs again as a step.
     */
    private boolean isReclaimOrigin(long firstWatermark) {
        return firstWatermark != Long.MIN_VALUE
                && (reclaimProgress.watermark() == Long.MIN_VALUE
                        || (firstWatermark < reclaimProgress.limit() && isNewInput));
    }

    public ReclaimProgress getReclaimProgress() {
        return reclaimProgress;
    }

    /** Returns the highest watermark at which storage may reclaim entries with the epoch that is being staged. */
    public long advanceReclaimLimit(long nowNanos) {
        long candidate = reclaimProgress.candidate();
        reclaimProgress = reclaimProgress.advanceTo(inputWatermark);
        if (!hasStagedEpoch || inputWatermark == Long.MIN_VALUE) {
            firstEpochNanos = nowNanos;
        } else if (reclaimProgress.origin() != null
                && nowNanos - firstEpochNanos >= ReclaimProgress.MAX_DELAY.toNanos()) {
            reclaimProgress = reclaimProgress.withOrigin(null);
        }
        if (!hasStagedEpoch || reclaimProgress.candidate() != candidate) {
            hasStagedEpoch = true;
            candidateNanos = nowNanos;
        } else if (nowNanos - candidateNanos >= ReclaimProgress.MAX_DELAY.toNanos()) {
            reclaimProgress = reclaimProgress.confirmCandidate();
            candidateNanos = nowNanos;
        }
        return reclaimProgress.getEffectiveLimit();
    }

    /**
     * Returns what a checkpoint stores for {@code operators} if their timers are at {@code cursor}.
     *
     * @param isLastFragment whether the cursor is stored anyway, as the task's watermark
     */
    public List<EpochSummary.TaskWatermark> describeWatermarks(
            List<Operation.Process<?, ?, ?>> operators, TimerCursor cursor, boolean isLastFragment) {
        List<EpochSummary.TaskWatermark> watermarks = new ArrayList<>();
        for (Operation.Process<?, ?, ?> operator : operators) {
            String name = operator.name();
            long restoredWatermark = lowestRestoredWatermarks.computeIfAbsent(name, this::findLowestRestoredWatermark);
            if (!isLastFragment) {
                watermarks.add(new EpochSummary.TaskWatermark(
                        name,
                        EventTimeState.Kind.EFFECTIVE,
                        taskIndex,
                        Math.max(restoredWatermark, cursor.watermark())));
            }
            long cleanupWatermark =
                    operator.function().getCleanupWatermark(Math.max(restoredWatermark, cursor.getLatestDueTime()));
            if (cleanupWatermark != Long.MIN_VALUE) {
                watermarks.add(
                        new EpochSummary.TaskWatermark(name, EventTimeState.Kind.CLEANUP, taskIndex, cleanupWatermark));
            }
        }
        return watermarks;
    }

    private long findLowestRestoredWatermark(String operator) {
        long[] watermarks = getRestoredWatermarks(operator, EventTimeState.Kind.EFFECTIVE);
        return IntStream.range(0, watermarks.length)
                .filter(keyGroup -> keyGroupOwners[keyGroup] == taskIndex)
                .mapToLong(keyGroup -> watermarks[keyGroup])
                .min()
                .orElseThrow();
    }
}
