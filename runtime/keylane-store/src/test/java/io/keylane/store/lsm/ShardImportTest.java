package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.copyParts;
import static io.keylane.store.StoreFixtures.copyShard;
import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.flushShard;
import static io.keylane.store.StoreFixtures.openImport;
import static io.keylane.store.StoreFixtures.scanShard;
import static io.keylane.store.StoreFixtures.scanSnapshot;
import static io.keylane.store.StoreFixtures.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.ShardImport;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StoreFixtures;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.disk.StoreDisk;
import io.keylane.store.lsm.compaction.CompactionPolicy;
import io.keylane.store.run.EarlierRunFormat;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardImportTest {
    private static final int LARGE_KEY_COUNT = 20_000;
    private static final long LARGE_RUN_BYTES = 2_000_000;

    private ReplicaStore source = openReplica(new SimulatedStoreDisk());
    private ReplicaStore target = openReplica(new SimulatedStoreDisk());
    private long epoch;

    private static ReplicaStore openReplica(SimulatedStoreDisk disk) {
        return ReplicaStore.open(disk, 512 << 20, ReplicaStore.HASH_SEED, Role.INDEPENDENT);
    }

    /** Waits for a commit, and then cuts the power. */
    private static ReplicaStore restartReplica(ReplicaStore replica) {
        replica.store().finishImports(List.of());
        SimulatedStoreDisk disk = replica.disk().copyAfterPowerLoss(new SplittableRandom(1));
        replica.close();
        return openReplica(disk);
    }

    @AfterEach
    void closeStores() {
        source.close();
        target.close();
    }

    private void addRun(int keyCount, ReplicaStore... replicas) {
        Segment segment = new Segment();
        epoch++;
        IntStream.range(0, keyCount).forEach(number -> segment.put("key-" + epoch + "-" + number, "v".repeat(100)));
        for (ReplicaStore replica : replicas) {
            // A shard that is read merges at the size ratio.
            IntStream.range(0, keyCount / 4).forEach(number -> StoreFixtures.readValue(replica.store(), 0, "absent"));
            replica.store().applySegment(0, createPosition(epoch), segment.encode());
            flushShard(replica.store(), 0);
        }
    }

    /** Returns the copied bytes. */
    private long copyAndVerify() {
        long byteCount = copyShard(source.store(), 0, target.store(), 0);
        target = restartReplica(target);
        assertThat(target.store().getPosition(0)).isEqualTo(createPosition(epoch));
        assertThat(scanShard(target.store(), 0).equals(scanShard(source.store(), 0)))
                .isTrue();
        assertThat(target.store().listImports()).isEmpty();
        return byteCount;
    }

    private long copyHalfAndRestart() {
        long byteCount;
        try (ShardSnapshot snapshot = source.store().openSnapshot(0)) {
            byteCount =
                    copyParts(snapshot, openImport(target.store(), 0, snapshot), LARGE_RUN_BYTES * (2 * epoch - 1) / 2);
        }
        source = restartReplica(source);
        target = restartReplica(target);
        assertThat(target.store().listShards()).isEmpty();
        assertThat(target.store().listImports()).containsExactly(0);
        return byteCount;
    }

    @Test
    void resumesWithinRunAfterBothSidesRestart() {
        addRun(LARGE_KEY_COUNT, source);
        addRun(LARGE_KEY_COUNT, source);
        long wholeBytes = copyShard(source.store(), 0, source.store(), 1);

        assertThat(copyHalfAndRestart() + copyAndVerify()).isEqualTo(wholeBytes);
    }

    @Test
    void reportsCopiedFractionWithinRun() {
        addRun(LARGE_KEY_COUNT, source);
        addRun(LARGE_KEY_COUNT, source);
        long wholeBytes = copyShard(source.store(), 0, source.store(), 1);

        try (ShardSnapshot snapshot = source.store().openSnapshot(0)) {
            var shardImport = openImport(target.store(), 0, snapshot);
            assertThat(shardImport.getCopiedFraction()).isZero();
            double fraction = (double) copyParts(snapshot, shardImport, wholeBytes * 3 / 4) / (double) wholeBytes;
            assertThat(shardImport.getCopiedFraction())
                    .isBetween(fraction - 0.1, fraction + 0.1)
                    .isLessThan(1);
        }
    }

    @Test
    void copiesPartialRunAgainIfItIsDamaged() {
        addRun(LARGE_KEY_COUNT, source);
        copyHalfAndRestart();
        target.disk().writeData(LARGE_RUN_BYTES / 4, new byte[8192], 0, 8192);

        assertThat(copyAndVerify()).isGreaterThan(LARGE_RUN_BYTES);
    }

    @Test
    void freesDiscardedImport() {
        addRun(LARGE_KEY_COUNT, source);
        addRun(LARGE_KEY_COUNT, source);
        copyHalfAndRestart();
        target.store().discardImports(List.of(0L));
        target.store().finishImports(List.of());

        waitUntil(() -> target.getMeter("disk.used.bytes") == 0);
        assertThat(target.store().listImports()).isEmpty();
    }

    @Test
    void copiesOnlyRunsAfterCommonBoundary() {
        addRun(LARGE_KEY_COUNT, source, target);
        // The source's run has no tombstone for this key, so the target must drop its own run.
        epoch++;
        for (ReplicaStore replica : List.of(source, target)) {
            replica.store()
                    .applySegment(
                            0,
                            createPosition(epoch),
                            new Segment().put("deleted", "value").encode());
        }
        flushShard(target.store(), 0);
        source.store()
                .applySegment(
                        0,
                        createPosition(++epoch),
                        new Segment().delete("deleted").encode());
        addRun(100, source);

        assertThat(copyAndVerify()).isLessThan(LARGE_RUN_BYTES / 100);
    }

    @Test
    void copiesNothingOfIdleShard() {
        addRun(LARGE_KEY_COUNT, source);
        copyAndVerify();
        addRun(0, source);

        assertThat(copyAndVerify()).isZero();
    }

    @Test
    void finishesCopyOfRunsThatSourceHasMerged() {
        addRun(LARGE_KEY_COUNT, source);
        try (ShardSnapshot snapshot = source.store().openSnapshot(0)) {
            ShardImport shardImport = openImport(target.store(), 0, snapshot);
            copyParts(snapshot, shardImport, 1);
            IntStream.range(0, CompactionPolicy.getSizeRatio(0)).forEach(index -> addRun(LARGE_KEY_COUNT, source));
            waitUntil(() -> source.getMeter("compacted.bytes") > 0);
            addRun(LARGE_KEY_COUNT, source);
            addRun(LARGE_KEY_COUNT, source);
            copyParts(snapshot, shardImport, Long.MAX_VALUE);
            target.store().finishImports(List.of(shardImport));

            assertThat(scanShard(target.store(), 0).equals(scanSnapshot(snapshot)))
                    .isTrue();
        }
    }

    @Test
    void keepsBoundaryOfAbsentReplicaUntilBarrierIsRemoved() {
        IntStream.range(0, CompactionPolicy.getSizeRatio(0) - 1).forEach(index -> addRun(100, source, target));
        source.getExchange().setMergeBarriers(Map.of(0L, epoch));
        addRun(100, source);
        addRun(100, source);

        assertThat(copyAndVerify()).isLessThan(3 * 100 * 100);
        assertThat(source.getMeter("compacted.bytes")).isZero();
        source.getExchange().setMergeBarriers(Map.of());
        waitUntil(() -> source.getMeter("compacted.bytes") > 0);
    }

    @Test
    void repeatsRestoreWhoseMergeHasWrittenWrongValueWithValidChecksum() {
        addRun(10, source);
        AtomicInteger tableCount = new AtomicInteger();
        SimulatedStoreDisk disk = new SimulatedStoreDisk();
        InvocationHandler handler = (proxy, method, arguments) -> {
            if (method.getName().equals("writeData")) {
                byte[] bytes = (byte[]) arguments[1];
                int offset = (int) arguments[2];
                int index = new String(bytes, offset, (int) arguments[3], ISO_8859_1).indexOf("v".repeat(100));
                // The first table is the copy, and the second the output of the merge.
                if (index >= 0 && tableCount.incrementAndGet() == 2) {
                    addCrcPolynomial(bytes, offset + index);
                }
            }
            return method.invoke(disk, arguments);
        };
        var faultyDisk = (StoreDisk)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {StoreDisk.class}, handler);

        try (LsmStateStore store = LsmStateStore.open(faultyDisk, 512 << 20, new SimpleMeterRegistry());
                ShardSnapshot snapshot = source.store().openSnapshot(0)) {
            ShardImport restore = store.openRestore(0, createPosition(1), snapshot.listRuns());
            copyParts(EarlierRunFormat.convertSnapshot(snapshot), restore, Long.MAX_VALUE);
            store.finishImports(List.of(restore));

            assertThat(scanShard(store, 0)).isEqualTo(scanShard(source.store(), 0));
            assertThat(tableCount).hasValue(4);
        }
    }

    /** Changes five bytes, and keeps the CRC-32C of any range that contains them. */
    private static void addCrcPolynomial(byte[] bytes, int offset) {
        long polynomial = 0x1_05EC_76F1L;
        for (int index = 0; index < 5; index++) {
            bytes[offset + index] = (byte) (bytes[offset + index] ^ (polynomial >>> (Byte.SIZE * index)));
        }
    }

    @Test
    void refusesPartWithWrongValueAndValidChecksum() {
        addRun(10, source);
        try (ShardSnapshot snapshot = source.store().openSnapshot(0)) {
            ShardImport shardImport = openImport(target.store(), 0, snapshot);
            RunQuery query = shardImport.createQueries().get(0);
            RunPage page = snapshot.readRun(query, Long.MAX_VALUE);
            byte[] table = page.parts().get(1);
            addCrcPolynomial(table, new String(table, ISO_8859_1).indexOf("v".repeat(100)));

            assertThatThrownBy(() -> shardImport.acceptPage(query, page)).hasMessageContaining("wrong content hash");
        }
        copyAndVerify();
    }

    @Test
    void copiesAndReopensRunsOfEarlierFormat() {
        addRun(100, source);
        try (ShardSnapshot snapshot = source.store().openSnapshot(0)) {
            ShardImport shardImport = openImport(target.store(), 0, snapshot);
            copyParts(EarlierRunFormat.convertSnapshot(snapshot), shardImport, Long.MAX_VALUE);
            target.store().finishImports(List.of(shardImport));
        }
        assertThat(copyAndVerify()).isZero();
        try (ShardSnapshot snapshot = target.store().openSnapshot(0)) {
            assertThat(snapshot.listRuns()).singleElement().matches(run -> run.contentHash() == run.runId());
        }
    }

    @ParameterizedTest(name = "hasEarlierFormat={0}")
    @ValueSource(booleans = {false, true})
    void rewritesRestoredRunsOfAnotherHashSeedOnlyIfTheyDoNotRecordIt(boolean hasEarlierFormat) {
        source.close();
        source = ReplicaStore.open(new SimulatedStoreDisk(), 512 << 20, ReplicaStore.HASH_SEED + 1, Role.INDEPENDENT);
        addRun(LARGE_KEY_COUNT, source);
        source.store()
                .applySegment(
                        0,
                        createPosition(++epoch),
                        new Segment().delete("key-1-0").encode());
        try (ShardSnapshot snapshot = source.store().openSnapshot(0)) {
            ShardImport restore = target.store().openRestore(0, createPosition(1), snapshot.listRuns());
            copyParts(
                    hasEarlierFormat ? EarlierRunFormat.convertSnapshot(snapshot) : snapshot, restore, Long.MAX_VALUE);
            target.store().finishImports(List.of(restore));
        }

        assertThat(StoreFixtures.readValue(target.store(), 0, "key-1-0")).isNull();
        assertThat(IntStream.range(1, 1000))
                .allMatch(number -> StoreFixtures.readValue(target.store(), 0, "key-1-" + number) != null);
        assertThat(target.getMeter("compacted.bytes") > 0).isEqualTo(hasEarlierFormat);
        waitUntil(() -> target.getMeter("runs") == (hasEarlierFormat ? 1 : 2));
    }

    @Test
    void findsKeysThroughRibbonFiltersOfAnotherHashSeed() {
        source.close();
        source = ReplicaStore.open(new SimulatedStoreDisk(), 128 << 10, ReplicaStore.HASH_SEED + 1, Role.INDEPENDENT);
        addRun(LARGE_KEY_COUNT, source);
        source.store().purgeShards(List.of(0L)).join();
        try (ShardSnapshot snapshot = source.store().openSnapshot(0)) {
            ShardImport restore = target.store().openRestore(0, createPosition(1), snapshot.listRuns());
            copyParts(snapshot, restore, Long.MAX_VALUE);
            target.store().finishImports(List.of(restore));
        }
        target = restartReplica(target);
        waitUntil(() -> target.getMeter("off.heap.bytes") > 0 && target.getMeter("filter.bytes") > LARGE_KEY_COUNT);

        assertThat(IntStream.range(0, 1000))
                .allMatch(number -> StoreFixtures.readValue(target.store(), 0, "key-1-" + number) != null);
    }
}
