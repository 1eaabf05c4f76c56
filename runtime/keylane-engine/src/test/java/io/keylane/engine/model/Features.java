package io.keylane.engine.model;

import static io.keylane.engine.model.Choices.chooseOne;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The optional parts of a random job. Each seed enables its own subset.
 *
 * @param collectionProbability that an operation uses a page, a list, an aggregate or clearing
 * @param hasChainedOperator whether the operator {@link Program#CHAINED_OPERATOR} consumes the first one's output
 * @param idleTimeoutMillis 0 if partitions never become idle
 * @param timerBatchSize the timers of one time that some records set at once
 * @param hasMapRanges whether operations also read and remove ranges of maps
 */
public record Features(
        double collectionProbability,
        double processingTimerProbability,
        double callProbability,
        boolean hasTwoInputs,
        boolean hasChainedOperator,
        int idleTimeoutMillis,
        @Nullable WindowProgram window,
        int timerBatchSize,
        boolean hasMapRanges) {
    public static final Features NONE = new Features(0, 0, 0, false, false, 0, null, 1, false);

    static Features createRandom(RandomGenerator random) {
        return new Features(
                chooseOne(random, 0.0, 0.3, 0.9),
                chooseOne(random, 0.0, 0.0, 0.3),
                chooseOne(random, 0.0, 0.0, 0.2),
                random.nextBoolean(),
                random.nextInt(3) == 0,
                chooseOne(random, 0, 0, 0, 20, 200),
                random.nextInt(3) == 0 ? WindowProgram.createRandom(random) : null,
                1,
                false);
    }

    /** Returns whether any keyed operator consumes the output of another. */
    public boolean isChained() {
        return hasChainedOperator || (window != null && window.hasConsumer());
    }

    Features withTimerBatchSize(int batchSize) {
        return copyWith(batchSize, hasMapRanges);
    }

    Features withMapRanges() {
        return copyWith(timerBatchSize, true);
    }

    private Features copyWith(int batchSize, boolean usesMapRanges) {
        return new Features(
                collectionProbability,
                processingTimerProbability,
                callProbability,
                hasTwoInputs,
                hasChainedOperator,
                idleTimeoutMillis,
                window,
                batchSize,
                usesMapRanges);
    }
}
