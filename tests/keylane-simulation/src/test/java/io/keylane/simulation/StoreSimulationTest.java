package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.keylane.engine.model.Seeds;
import io.keylane.simulation.cluster.TestCluster;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The random runs with the production store: its flushes, merges, expiry, run copies and torn writes. */
class StoreSimulationTest {
    private static final int SEED_COUNT = 150;
    private static final int REPLAYED_SEED_COUNT = 10;

    @Test
    void keepsPromisesUnderRandomFaults() {
        Seeds.runSeeds(SEED_COUNT, RandomRun::runStoreSeed);
    }

    /** The seed that found known-3. It no longer reaches this scenario, which {@code ReclamationTest} constructs. */
    @Test
    void acceptsCopiedRunAfterWatermarkDecreaseAndRestart() {
        assertThatCode(() -> RandomRun.runStoreSeed(614011364)).doesNotThrowAnyException();
    }

    @Test
    void replaysEachSeedExactlyWithMergesAndRunCopies() {
        List<TestCluster> clusters = runSeeds();

        assertThat(listTraceHashes(clusters)).doesNotHaveDuplicates().isEqualTo(listTraceHashes(runSeeds()));
        for (String name : List.of("flushed.bytes", "compacted.bytes", "copied.bytes")) {
            double total = clusters.stream()
                    .flatMap(cluster -> cluster.getStorageNodes().stream())
                    .mapToDouble(host -> host.getStoreMeters()
                            .counter("keylane.store." + name)
                            .count())
                    .sum();

            assertThat(total).as(name).isPositive();
        }
    }

    private static List<TestCluster> runSeeds() {
        return LongStream.range(0, REPLAYED_SEED_COUNT)
                .parallel()
                .mapToObj(RandomRun::runStoreSeed)
                .toList();
    }

    private static List<Long> listTraceHashes(List<TestCluster> clusters) {
        return clusters.stream()
                .map(cluster -> cluster.getSimulation().getTraceHash())
                .toList();
    }
}
