package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.scanShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.store.ShardImport;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StoreFixtures;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.testing.MemoryStateStore;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard under steady expiry, in which each epoch adds keys, overwrites one and deletes one. */
final class TimePartitionTest {
    private static final int TTL_EPOCH_COUNT = 100;
    private static final int KEYS_PER_EPOCH = 50;
    private static final String VALUE = "v".repeat(1000);

    private final ManualRuntime runtime = new ManualRuntime();
    private final SplittableRandom random = new SplittableRandom(1);
    private final SimulatedStoreDisk disk = new SimulatedStoreDisk();
    private final MemoryStateStore model = new MemoryStateStore();
    private LsmStateStore store = openStore(disk, 7);
    private int epoch;

    @BeforeEach
    void fillRetentionPeriod() {
        while (epoch < TTL_EPOCH_COUNT + 10) {
            applyEpoch();
        }
    }

    @Test
    void holdsFewExpiredBytesAfterPurge() {
        purgeShard();

        assertThat(listRunSizes()).allMatch(byteCount -> byteCount < computeLiveBytes() * 0.35);
        verifySpaceForThreeRetentionPeriods();
    }

    @Test
    void holdsFewExpiredBytesAfterRestoreWithAnotherHashSeed() {
        LsmStateStore target = openStore(new SimulatedStoreDisk(), 8);
        try (ShardSnapshot snapshot = store.openSnapshot(0)) {
            ShardImport restore = target.openRestore(0, snapshot.getPosition(), snapshot.listRuns());
            StoreFixtures.copyParts(snapshot, restore, Long.MAX_VALUE);
            target.finishImports(List.of(restore));
        }
        store = target;

        verifySpaceForThreeRetentionPeriods();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void holdsFewExpiredBytesAfterImportOfRunsThatEachCoverAllTimes(int runCount) {
        store = openStore(new SimulatedStoreDisk(), 8);
        model.deleteShard(0);
        for (int run = 0; run < runCount; run++) {
            Segment segment = new Segment();
            for (int number = run; number < TTL_EPOCH_COUNT * KEYS_PER_EPOCH; number += runCount) {
                segment.put(formatKey(number), VALUE, epoch + 1L + number / KEYS_PER_EPOCH);
            }
            var position = new ShardPosition(new CheckpointId(1, run + 1), Long.MIN_VALUE);
            model.applySegment(0, position, segment.encode());
            store.applySegment(0, position, segment.encode());
            assertThat(listRunSizes()).hasSize(run + 1);
        }

        verifySpaceForThreeRetentionPeriods();
    }

    @Test
    void removesEachDeletedAndExpiredKeyFromAllPartitions() {
        purgeShard();
        runtime.runUntil(store.overwriteFreeSpace()::isDone);

        byte[] fileBytes = new byte[(int) disk.getDataBytes()];
        disk.readData(0, fileBytes, 0, fileBytes.length);
        assertThat(Pattern.compile("<\\d+>")
                        .matcher(new String(fileBytes, StandardCharsets.ISO_8859_1))
                        .results()
                        .map(MatchResult::group))
                .containsExactlyInAnyOrderElementsOf(scanShard(model, 0).keySet().stream()
                        .map(key -> key.substring(key.indexOf('<')))
                        .toList());
    }

    @Test
    void keepsEntriesAndRevivesNoKeyOnOutdatedReplicaAtAnyStepOfPurge() {
        store.finishImports(List.of());
        SimulatedStoreDisk outdatedDisk = disk.copyAfterPowerLoss(random);
        IntStream.range(0, 10).forEach(count -> applyEpoch());
        CompletableFuture<Boolean> purge = store.purgeShards(List.of(0L));
        int stepCount = 0;

        for (; !purge.isDone(); stepCount++) {
            List<Long> previousSizes = listRunSizes();
            runtime.runUntil(() -> purge.isDone() || !listRunSizes().equals(previousSizes));
            LsmStateStore outdated = openStore(outdatedDisk.copyAfterPowerLoss(random), 7, new ManualRuntime());
            StoreFixtures.copyShard(store, 0, outdated, 0);

            assertThat(scanShard(store, 0)).isEqualTo(scanShard(model, 0));
            assertThat(scanShard(outdated, 0)).isEqualTo(scanShard(model, 0));
        }
        assertThat(stepCount).isGreaterThan(3);
    }

    private LsmStateStore openStore(SimulatedStoreDisk storeDisk, long hashSeed) {
        return openStore(storeDisk, hashSeed, runtime);
    }

    private static LsmStateStore openStore(SimulatedStoreDisk storeDisk, long hashSeed, ManualRuntime storeRuntime) {
        return LsmStateStore.open(
                storeDisk,
                new StoreMemory(512 << 20, 1 << 20),
                hashSeed,
                StoreSizes.DEFAULT,
                storeRuntime,
                new SimpleMeterRegistry());
    }

    /** Prefix compression leaves the second occurrence of {@code number} intact. */
    private static String formatKey(int number) {
        return "%06d<%d>".formatted(number, number);
    }

    private void applyEpoch() {
        epoch++;
        Segment segment = new Segment();
        int firstNumber = (TTL_EPOCH_COUNT + epoch) * KEYS_PER_EPOCH;
        segment.delete(formatKey(firstNumber - random.nextInt(1, TTL_EPOCH_COUNT * KEYS_PER_EPOCH)));
        segment.put(
                formatKey(firstNumber - random.nextInt(1, TTL_EPOCH_COUNT * KEYS_PER_EPOCH)),
                VALUE + epoch,
                (long) epoch + TTL_EPOCH_COUNT);
        for (int number = firstNumber; number < firstNumber + KEYS_PER_EPOCH; number++) {
            segment.put(formatKey(number), VALUE, (long) epoch + TTL_EPOCH_COUNT);
        }
        model.applySegment(0, createPosition(epoch), segment.encode());
        store.applySegment(0, createPosition(epoch), segment.encode());
        store.requestFlush();
        runtime.runFor(Duration.ofSeconds(1));
    }

    private void purgeShard() {
        runtime.runUntil(store.purgeShards(List.of(0L))::isDone);
    }

    private List<Long> listRunSizes() {
        try (ShardSnapshot snapshot = store.openSnapshot(0)) {
            return snapshot.listRuns().stream().map(RunSummary::byteCount).toList();
        }
    }

    private static long computeLiveBytes() {
        return (long) TTL_EPOCH_COUNT * KEYS_PER_EPOCH * VALUE.length();
    }

    private void verifySpaceForThreeRetentionPeriods() {
        for (int count = 0; count < 3 * TTL_EPOCH_COUNT; count++) {
            applyEpoch();
            assertThat(listRunSizes().stream().mapToDouble(Long::doubleValue).sum() / computeLiveBytes())
                    .as("stored bytes per live byte at epoch=%d", epoch)
                    .isLessThan(1.35);
        }
        assertThat(scanShard(store, 0)).isEqualTo(scanShard(model, 0));
    }
}
