package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.finishImport;
import static io.keylane.store.StoreFixtures.scanShard;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.store.ShardPosition;
import io.keylane.store.StateStore;
import io.keylane.store.testing.MemoryStateStore;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Stops the disk at a random operation, drops unsynced writes, and reopens the store. */
class LsmCrashTest {
    private static final int SHARD_COUNT = 3;
    private static final int CRASH_COUNT = 6;
    private static final long CACHE_BYTES = 256 << 10;

    private record AppliedSegment(int shard, ShardPosition position, byte[] entries) {}

    private final List<AppliedSegment> history = new ArrayList<>();
    private long epoch;

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.keylane.store.lsm.LsmModelTest#generateSeeds")
    void reopensWithExactStateOfPositionAtOrAfterDurablePosition(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SimulatedStoreDisk disk = new SimulatedStoreDisk();
        List<ShardPosition> durablePositions = Collections.nCopies(SHARD_COUNT, ShardPosition.INITIAL);
        for (int crash = 0; crash < CRASH_COUNT; crash++) {
            try (StateStore store = LsmStateStore.open(disk, CACHE_BYTES, new SimpleMeterRegistry())) {
                checkRecoveredState(store, durablePositions);
                disk.failAfter(random.nextInt(600));
                assertThatThrownBy(() -> writeUntilFailure(store, random))
                        .hasMessageContaining("Injected disk failure");
                durablePositions = IntStream.range(0, SHARD_COUNT)
                        .mapToObj(store::getDurablePosition)
                        .toList();
            }
            disk = disk.copyAfterPowerLoss(random);
        }
        assertThat(durablePositions).isNotEqualTo(Collections.nCopies(SHARD_COUNT, ShardPosition.INITIAL));
    }

    private void writeUntilFailure(StateStore store, SplittableRandom random) {
        RandomEntries entries = new RandomEntries(random);
        while (true) {
            epoch++;
            var segment =
                    new AppliedSegment(random.nextInt(SHARD_COUNT), createPosition(epoch), entries.drawSegment(epoch));
            history.add(segment);
            store.applySegment(segment.shard(), segment.position(), segment.entries());
            if (random.nextInt(10) == 0) {
                store.requestFlush();
            } else if (random.nextInt(20) == 0) {
                // Waits for a commit, which also covers the other shards' flushes and compactions so far.
                finishImport(store, Map.of(SHARD_COUNT + epoch, createPosition(1)));
            }
        }
    }

    private void checkRecoveredState(StateStore store, List<ShardPosition> durablePositions) {
        history.removeIf(segment -> segment.position()
                .checkpoint()
                .isAfter(store.getPosition(segment.shard()).checkpoint()));
        MemoryStateStore model = new MemoryStateStore();
        history.forEach(segment -> model.applySegment(segment.shard(), segment.position(), segment.entries()));
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            assertThat(store.getPosition(shard)).isEqualTo(model.getPosition(shard));
            assertThat(store.getPosition(shard).checkpoint())
                    .isGreaterThanOrEqualTo(durablePositions.get(shard).checkpoint());
            assertThat(scanShard(store, shard)).isEqualTo(scanShard(model, shard));
        }
    }
}
