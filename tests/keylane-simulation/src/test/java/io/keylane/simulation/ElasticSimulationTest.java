package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.model.Seeds;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ElasticSimulationTest {
    private static final int SEED_COUNT = 100;

    @Test
    void keepsPromisesUnderRandomFaults() {
        var recoveryCount = new AtomicInteger();
        Seeds.runSeeds(
                SEED_COUNT,
                seed -> recoveryCount.addAndGet(
                        RandomRun.runElasticSeed(seed).getChecker().getUnalignedRecoveryCount()));

        assertThat(recoveryCount).as("recoveries from unaligned checkpoints").hasPositiveValue();
    }

    @Test
    void keepsPromisesWithPulledSections() {
        Seeds.runSeeds(SEED_COUNT / 2, RandomRun::runPulledSeed);
    }

    @Test
    void returnsExactLookupsUnderRandomFaults() {
        Seeds.runSeeds(SEED_COUNT / 5, RandomRun::runExactLookupSeed);
    }

    @Test
    void listsAllVisibleOutputUnderRandomFaults() {
        Seeds.runSeeds(SEED_COUNT / 10, RandomRun::runListingSeed);
    }

    /** This seed starved the replay of the exchange logs. */
    @Test
    void completesReplayWithoutStarvation() {
        assertThat(RandomRun.runElasticSeed(1_010_393).getChecker().getUnalignedRecoveryCount())
                .as("recoveries from unaligned checkpoints")
                .isPositive();
    }
}
