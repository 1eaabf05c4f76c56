package io.keylane.protocol;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Lets storage reclaim entries only up to a watermark that later input has confirmed, so that an operator can still lower
 * a wrong one. The {@code candidate} is confirmed when the watermark has advanced by as much as the largest step that led
 * to it, and after a jump also in {@link #ADVANCE_COUNT_AFTER_JUMP} further epochs. After a record that is far ahead, it
 * does neither.
 *
 * @param limit the confirmed watermark
 * @param confirmingWatermark what the watermark must reach to confirm {@code candidate}
 * @param watermark the job's highest watermark
 * @param remainingAdvanceCount the further epochs in which the watermark must advance to confirm {@code candidate}
 * @param maxStepMillis the largest advance since {@code candidate}, up to {@link #MAX_DELAY}
 * @param origin null once the first watermark needs no confirmation
 */
public record ReclaimProgress(
        long limit,
        long candidate,
        long confirmingWatermark,
        long watermark,
        int remainingAdvanceCount,
        long maxStepMillis,
        @Nullable ReclaimOrigin origin) {
    public static final ReclaimProgress INITIAL = startAt(Long.MIN_VALUE);

    /** For existing state without a valid watermark. The first step from it is a jump of {@link #MAX_DELAY}. */
    public static final ReclaimProgress UNCONFIRMED =
            new ReclaimProgress(Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE + 1, 0, 0, null);

    private static final int ADVANCE_COUNT_AFTER_JUMP = 16;
    private static final long MIN_JUMP_MILLIS = Duration.ofMinutes(1).toMillis();

    /** The longest wait for a confirmation, in event time and in processing time. */
    public static final Duration MAX_DELAY = Duration.ofDays(1);

    static ReclaimProgress startAt(long limit) {
        return new ReclaimProgress(limit, limit, limit, limit, 0, 0, null);
    }

    public ReclaimProgress withOrigin(@Nullable ReclaimOrigin newOrigin) {
        return new ReclaimProgress(
                limit, candidate, confirmingWatermark, watermark, remainingAdvanceCount, maxStepMillis, newOrigin);
    }

    /** Returns the watermark up to which storage may reclaim. It falls when an entry shows that the first watermark was a jump. */
    public long getEffectiveLimit() {
        return origin == null || origin.isConfirmedBy(limit) ? limit : Math.min(limit, origin.earliestTime());
    }

    /** Returns the progress before an added operator's first watermark. */
    ReclaimProgress dropConfirmedOrigin() {
        return origin != null && origin.isConfirmedBy(limit) ? withOrigin(null) : this;
    }

    /** Returns the progress after an epoch in which the job's watermark was {@code newWatermark}. */
    public ReclaimProgress advanceTo(long newWatermark) {
        if (newWatermark <= watermark) {
            return this;
        }
        // The difference may exceed Long.MAX_VALUE.
        long stepMillis = watermark == Long.MIN_VALUE
                ? 0
                : (long) Math.min((double) MAX_DELAY.toMillis(), (double) newWatermark - (double) watermark);
        var advanced = new ReclaimProgress(
                limit,
                candidate,
                confirmingWatermark,
                newWatermark,
                Math.max(0, remainingAdvanceCount - 1),
                Math.max(maxStepMillis, stepMillis),
                origin);
        return advanced.remainingAdvanceCount == 0 && newWatermark >= confirmingWatermark
                ? advanced.confirmCandidate()
                : advanced;
    }

    /** Makes {@code candidate} the limit, and the current watermark the next candidate. */
    public ReclaimProgress confirmCandidate() {
        return new ReclaimProgress(
                candidate,
                watermark,
                watermark + maxStepMillis,
                watermark,
                maxStepMillis >= MIN_JUMP_MILLIS ? ADVANCE_COUNT_AFTER_JUMP : 0,
                0,
                origin);
    }

    /** Returns the progress after all watermarks were lowered to {@code maxWatermark}. */
    public ReclaimProgress lowerTo(long maxWatermark) {
        return limit == Long.MIN_VALUE ? UNCONFIRMED : startAt(Math.min(getEffectiveLimit(), maxWatermark));
    }

    /** Returns the further of two tasks' progress. Both follow the same watermark, so either is valid for the job. Their origins differ. */
    public static @Nullable ReclaimProgress selectLater(
            @Nullable ReclaimProgress left, @Nullable ReclaimProgress right) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        boolean isLeftLater = left.limit == right.limit ? left.watermark > right.watermark : left.limit > right.limit;
        return (isLeftLater ? left : right).withOrigin(ReclaimOrigin.mergeOrigins(left.origin, right.origin));
    }
}
