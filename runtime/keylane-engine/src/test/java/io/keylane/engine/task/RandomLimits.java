package io.keylane.engine.task;

import static io.keylane.engine.model.Choices.chooseOne;

import java.util.random.RandomGenerator;

/** Draws task budgets, from one byte to more than a test can fill. */
public final class RandomLimits {
    private RandomLimits() {}

    public static TaskLimits createLimits(RandomGenerator random) {
        return new TaskLimits(
                chooseOne(random, 1, 4_000, 30_000, 1 << 24),
                chooseOne(random, 1, 3_000, 1 << 24),
                chooseOne(random, 1, 5_000, 1 << 24, 1 << 24),
                chooseOne(random, 1, 200, 1 << 24),
                chooseOne(random, 20, 100, 200_000),
                chooseOne(random, 0, 100_000, 2_000_000),
                chooseOne(random, 0, 1_000_000, 15_000_000),
                chooseOne(random, 1_000_000, 100_000_000),
                random.nextInt(16) > 0,
                1);
    }
}
