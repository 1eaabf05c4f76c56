package io.keylane.simulation.cluster;

import static io.keylane.engine.model.Choices.chooseOne;

import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The settings of the production store in a simulated cluster, scaled to shards of about a kilobyte.
 *
 * @param maxStepDelay precedes each step of a flush, merge or commit
 * @param splitsRuns whether a starting node rewrites shards with {@link SplitRuns}
 */
public record StoreConfiguration(
        StoreMemory memory, long hashSeed, StoreSizes sizes, Duration maxStepDelay, boolean splitsRuns) {
    public static StoreConfiguration createRandom(RandomGenerator random) {
        return new StoreConfiguration(
                new StoreMemory(
                        chooseOne(random, 64 << 10, 256 << 10, 4 << 20), chooseOne(random, 2 << 10, 8 << 10, 64 << 10)),
                random.nextLong(),
                new StoreSizes(
                        chooseOne(random, 1, 64),
                        chooseOne(random, 100, 400, 4000),
                        chooseOne(random, 3, 1000),
                        chooseOne(random, 1200, 2000, 4000),
                        chooseOne(random, 16, 64, 16 << 10),
                        chooseOne(random, 200, 1000, 1 << 20),
                        chooseOne(random, 0.0, 0.01, 12.0),
                        chooseOne(random, 0.0, 0.0, 1.0),
                        chooseOne(random, 2, 16, 1000),
                        chooseOne(random, 2, 3),
                        Duration.ofMillis(chooseOne(random, 10, 50, 250)).toNanos()),
                Duration.ofMillis(chooseOne(random, 0, 1, 10)),
                random.nextBoolean());
    }
}
