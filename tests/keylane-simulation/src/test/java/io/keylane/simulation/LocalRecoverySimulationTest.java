package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.model.Seeds;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalRecoverySimulationTest {
    private static final int SEED_COUNT = 60;

    @Test
    void keepsPromisesUnderRandomFaults() {
        var moveCount = new AtomicInteger();

        Seeds.runSeeds(
                SEED_COUNT,
                seed -> moveCount.addAndGet(
                        RandomRun.runLocalRecoverySeed(seed).getChecker().getMoveCount()));

        assertThat(moveCount).as("moves of a lane").hasPositiveValue();
    }

    /** These seeds run a record between one session's cleanup timer and another's firing timer of the same time. */
    @ParameterizedTest
    @ValueSource(longs = {2009235, 2014994})
    void firesSessionOnceForRecordBetweenTimersOfOneTime(long seed) {
        RandomRun.runLocalRecoverySeed(seed);
    }

    /** These seeds request a stop during a replay that fails for a transient cause. */
    @ParameterizedTest
    @ValueSource(longs = {2002575, 2004859, 2006948, 2011402, 2013140, 2013848, 2014877, 2020587, 2020753})
    void finishesReplayAfterTransientFailure(long seed) {
        RandomRun.runLocalRecoverySeed(seed);
    }

    @Test
    void keepsPromisesInAutoMode() {
        Seeds.runSeeds(SEED_COUNT / 2, RandomRun::runAutoModeSeed);
    }
}
