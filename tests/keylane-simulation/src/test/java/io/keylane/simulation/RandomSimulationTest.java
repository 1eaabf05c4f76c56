package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.model.Seeds;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RandomSimulationTest {
    private static final int SEED_COUNT = 1000;
    private static final int LOG_LOSS_SEED_COUNT = 200;
    private static final int STALLED_DISK_SEED_COUNT = 100;
    private static final int EXTENDED_SEED_COUNT = 60;
    private static final int REPLAYED_SEED_COUNT = 30;

    @Test
    void keepsPromisesUnderRandomFaults() {
        Seeds.runSeeds(SEED_COUNT, RandomRun::runSeed);
    }

    @Test
    void keepsPromisesWhenCoordinatorsLoseLogEntries() {
        Seeds.runSeeds(LOG_LOSS_SEED_COUNT, RandomRun::runLogLossSeed);
    }

    @Test
    void keepsPromisesWithStalledDisksAndSplitSegments() {
        Seeds.runSeeds(STALLED_DISK_SEED_COUNT, RandomRun::runStalledDiskSeed);
    }

    @Test
    void keepsPromisesWithMapRangesErasureSearchesAndReplayTools() {
        Seeds.runSeeds(EXTENDED_SEED_COUNT, RandomRun::runExtendedSeed);
    }

    @Test
    void replaysEachSeedExactly() {
        long[] traceHashes = computeTraceHashes();

        assertThat(traceHashes).doesNotHaveDuplicates().isEqualTo(computeTraceHashes());
    }

    private static long[] computeTraceHashes() {
        return LongStream.range(0, REPLAYED_SEED_COUNT)
                .parallel()
                .map(RandomRun::runSeed)
                .toArray();
    }
}
