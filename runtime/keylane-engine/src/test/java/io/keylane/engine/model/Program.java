package io.keylane.engine.model;

import static io.keylane.engine.model.Choices.chooseOne;

import io.keylane.api.function.TimeDomain;
import io.keylane.api.function.Timer;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The parameters of a random job.
 *
 * @param maxOperationCount per callback
 * @param timerStepMillis timer times are multiples of it, so that a larger value gives more collisions
 */
public record Program(
        long seed,
        List<String> operators,
        int maxOutOfOrdernessMillis,
        int maxOperationCount,
        int mapKeyCount,
        int maxPaddingLength,
        int ttlMillis,
        double timerProbability,
        int timerStepMillis,
        int timerHorizonMillis,
        double continueProbability,
        double throwProbability,
        Features features) {
    static final String CHAINED_OPERATOR = "chained";

    static final int FIRST_TIMER_PARTITION = 100;
    public static final String FIRST_OPERATOR = "first";

    public static Program createRandom(RandomGenerator random) {
        long seed = random.nextLong();
        return new Program(
                seed,
                chooseOne(random, List.of(FIRST_OPERATOR), List.of(FIRST_OPERATOR, "second")),
                chooseOne(random, 0, 10, 100),
                chooseOne(random, 1, 3, 6),
                chooseOne(random, 1, 3, 12),
                chooseOne(random, 0, 10, 300),
                chooseOne(random, 1, 40, 500),
                chooseOne(random, 0.0, 0.1, 0.3, 0.6),
                chooseOne(random, 1, 10, 100),
                chooseOne(random, 20, 200, 2000),
                chooseOne(random, 0.0, 0.2, 0.5),
                chooseOne(random, 0.0, 0.0, 0.05),
                Features.createRandom(new SplittableRandom(seed)));
    }

    /** Returns a program whose keys have more timers of one time than their queues accept. */
    public Program withTimerBatches(int batchSize) {
        return new Program(
                seed,
                List.of(FIRST_OPERATOR),
                maxOutOfOrdernessMillis,
                3,
                mapKeyCount,
                maxPaddingLength,
                ttlMillis,
                0.5,
                timerStepMillis,
                20,
                continueProbability,
                throwProbability,
                features.withTimerBatchSize(batchSize));
    }

    /** Returns a program that also reads and removes ranges of maps. */
    public Program withMapRanges() {
        return new Program(
                seed,
                operators,
                maxOutOfOrdernessMillis,
                maxOperationCount,
                mapKeyCount,
                maxPaddingLength,
                ttlMillis,
                timerProbability,
                timerStepMillis,
                timerHorizonMillis,
                continueProbability,
                throwProbability,
                features.withMapRanges());
    }

    /** Returns the key of {@code record} in {@code operator}, or nothing if the operator's filter drops it. */
    Optional<String> selectKey(String operator, InputRecord record) {
        if (operator.equals(FIRST_OPERATOR) || operator.equals(CHAINED_OPERATOR)) {
            return Optional.of(formatKey(record.keyIndex()));
        }
        return record.offset() % 3 == 0 ? Optional.empty() : Optional.of(formatKey(record.keyIndex() / 2));
    }

    /**
     * Returns the input of {@link #CHAINED_OPERATOR} that derives from an output of the first operator. The output of a
     * timer has a partition that stands for its key.
     */
    static InputRecord deriveRecord(Observation output) {
        int hash = output.text().hashCode() & Integer.MAX_VALUE;
        if (output.cause() instanceof InputRecord record) {
            return new InputRecord(record.partition(), record.offset(), record.eventTimeMillis() + hash % 7, (int)
                    ((hash + record.offset()) % 3));
        }
        int partition = FIRST_TIMER_PARTITION + (output.key().isEmpty() ? 0 : Integer.parseInt(output.key(), 2));
        Timer timer = (Timer) output.cause();
        return new InputRecord(
                partition, hash, timer.domain() == TimeDomain.EVENT_TIME ? timer.timeMillis() : 0, hash % 3);
    }

    /** Keys and map keys are prefixes of each other, and one is empty. */
    public static String formatKey(int index) {
        return index == 0 ? "" : Integer.toBinaryString(index);
    }
}
