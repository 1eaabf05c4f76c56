package io.keylane.api.temporal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of conditions on one key's records. A match ends at the first record that completes it, and has the latest possible
 * records before that. The next match starts after it. Instances are immutable.
 *
 * <pre>{@code
 * SequencePattern.<Payment>builder(Duration.ofMinutes(10))
 *         .addSteps(3, payment -> payment.amount() < 200)
 *         .addStep(payment -> payment.amount() > 50_000)
 *         .build();
 * }</pre>
 */
public final class SequencePattern<T> {
    /** A key stores one partial match per step. */
    private static final int MAX_STEP_COUNT = 100;

    /** No record between the previous step's and this one's may satisfy {@code exclusion}. */
    record Step<T>(Predicate<? super T> condition, Predicate<T> exclusion) {}

    final List<Step<T>> steps;
    final Duration maxDuration;

    /** The steps that have an exclusion. */
    final BitSet exclusionIndexes;

    private SequencePattern(List<Step<T>> steps, BitSet exclusionIndexes, Duration maxDuration) {
        this.exclusionIndexes = exclusionIndexes;
        this.steps = steps;
        this.maxDuration = maxDuration;
    }

    /** The last record of a match is at most {@code maxDuration} after its first. */
    public static <T> Builder<T> builder(Duration maxDuration) {
        if (maxDuration.isNegative()) {
            throw new IllegalArgumentException("maxDuration=%s must not be negative".formatted(maxDuration));
        }
        return new Builder<>(maxDuration);
    }

    /** Returns whether {@code record} can extend or prevent a match. Any record may do so if a later version changes an exclusion. */
    public boolean dependsOnRecord(T record) {
        if (!exclusionIndexes.isEmpty()) {
            return true;
        }
        for (Step<T> step : steps) {
            if (step.condition.test(record)) {
                return true;
            }
        }
        return false;
    }

    /** Collects the steps in order. Predicates must not change their record. */
    public static final class Builder<T> {
        private final List<Step<T>> steps = new ArrayList<>();
        private final BitSet exclusionIndexes = new BitSet();
        private final Duration maxDuration;
        private @Nullable Predicate<T> exclusion;

        private Builder(Duration maxDuration) {
            this.maxDuration = maxDuration;
        }

        /** Requires a later record that satisfies {@code condition}. Other records may precede it. */
        public Builder<T> addStep(Predicate<? super T> condition) {
            return addSteps(1, condition);
        }

        public Builder<T> addSteps(int count, Predicate<? super T> condition) {
            if (count < 1 || count > MAX_STEP_COUNT - steps.size()) {
                throw new IllegalArgumentException(
                        "count=%d must be at least 1, and a pattern may have at most %d steps"
                                .formatted(count, MAX_STEP_COUNT));
            }
            for (int index = 0; index < count; index++) {
                steps.add(new Step<>(condition, Objects.requireNonNullElse(exclusion, record -> false)));
                exclusion = null;
            }
            return this;
        }

        /** Forbids such records between the previous step and the next one. {@code record -> true} makes the two consecutive. */
        public Builder<T> excludeRecords(Predicate<? super T> condition) {
            exclusion = exclusion == null ? condition::test : exclusion.or(condition);
            if (steps.isEmpty()) {
                throw new IllegalArgumentException("excludeRecords must follow a step");
            }
            exclusionIndexes.set(steps.size());
            return this;
        }

        public SequencePattern<T> build() {
            if (steps.isEmpty() || exclusion != null) {
                throw new IllegalArgumentException("A pattern must end with a step");
            }
            return new SequencePattern<>(List.copyOf(steps), (BitSet) exclusionIndexes.clone(), maxDuration);
        }
    }
}
