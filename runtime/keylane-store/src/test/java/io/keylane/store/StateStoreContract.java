package io.keylane.store;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.flushShard;
import static io.keylane.store.StoreFixtures.readValue;
import static io.keylane.store.StoreFixtures.scanPages;
import static io.keylane.store.StoreFixtures.scanShard;
import static io.keylane.store.StoreFixtures.scanSnapshot;
import static io.keylane.store.StoreFixtures.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.store.StoreFixtures.Segment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every {@link StateStore} must do. */
public abstract class StateStoreContract {
    private static final long SHARD = (7L << 32) + 3;

    @TempDir
    Path directory;

    private StateStore store;

    /** Opens the store with what is durable in {@code storeDirectory}. */
    protected abstract StateStore openStore(Path storeDirectory);

    @BeforeEach
    void createStore() {
        store = openStore(directory.resolve("store"));
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    private void reopenStore() {
        closeStore();
        createStore();
    }

    private void applySegment(long epoch, Segment segment, boolean isFlushed) {
        store.applySegment(SHARD, createPosition(epoch), segment.encode());
        if (isFlushed) {
            flushShard(store, SHARD);
        }
    }

    private void applyAtWatermark(long epoch, long watermark, Segment segment) {
        store.applySegment(SHARD, new ShardPosition(new CheckpointId(1, epoch), watermark), segment.encode());
    }

    /** Bit {@code n} of {@code flushMask} flushes after epoch {@code n + 1}. */
    @ParameterizedTest(name = "flushMask={0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void keepsReclaimedEntriesDeletedAfterWatermarkDecreases(int flushMask) {
        List<Runnable> epochs = List.of(
                () -> applyAtWatermark(1, 0, new Segment().put("old", "1", 100).put("kept", "1", 101)),
                () -> applyAtWatermark(2, 100, new Segment().put("late", "2", 50)),
                () -> applyAtWatermark(3, 10, new Segment().put("new", "3", 50)));
        for (int index = 0; index < epochs.size(); index++) {
            epochs.get(index).run();
            if ((flushMask >> index & 1) != 0) {
                flushShard(store, SHARD);
            }
        }

        assertReclaimedEntriesAbsent(store, SHARD);

        flushShard(store, SHARD);
        reopenStore();
        assertReclaimedEntriesAbsent(store, SHARD);
        assertThat(store.purgeShards(List.of(SHARD)).join()).isTrue();
        assertReclaimedEntriesAbsent(store, SHARD);
    }

    private static void assertReclaimedEntriesAbsent(StateStore store, long shard) {
        assertThat(scanShard(store, shard)).isEqualTo(Map.of("kept", "1", "new", "3"));
        assertThat(Stream.of("old", "late", "kept", "new").map(key -> readValue(store, shard, key)))
                .containsExactly(null, null, "1", "3");
    }

    @Test
    void appliesPartsOfSegmentInOrderAndAllOrNone() {
        applySegment(1, new Segment().put("a", "1").put("b", "1"), true);
        applySegment(2, new Segment().put("c", "2"), false);
        List<byte[]> parts = List.of(
                new Segment().put("a", "3").put("d", "3").put("e", "3").encode(),
                new Segment().delete("b").delete("d").put("e", "4").encode());

        assertThatThrownBy(() -> store.applySegmentParts(SHARD, createPosition(3), consumer -> IntStream.range(0, 3)
                        .mapToObj(parts::get)
                        .forEach(consumer)))
                .isInstanceOf(IndexOutOfBoundsException.class);
        assertThat(store.getPosition(SHARD)).isEqualTo(createPosition(2));
        assertThat(scanShard(store, SHARD)).isEqualTo(Map.of("a", "1", "b", "1", "c", "2"));

        store.applySegmentParts(SHARD, createPosition(3), parts::forEach);
        applySegment(4, new Segment().put("f", "4"), true);
        reopenStore();
        assertThat(scanShard(store, SHARD)).isEqualTo(Map.of("a", "3", "c", "2", "e", "4", "f", "4"));
    }

    @Test
    void keepsCopyUnverifiedAfterRestartUntilItIsVerified() {
        applySegment(1, new Segment().put("a", "1"), true);
        try (ShardSnapshot snapshot = store.openSnapshot(SHARD)) {
            ShardImport shardImport = StoreFixtures.openImport(store, 2, snapshot);
            StoreFixtures.copyParts(snapshot, shardImport, Long.MAX_VALUE);
            shardImport.markUnverified();
            store.finishImports(List.of(shardImport));
        }
        reopenStore();
        assertThat(store.isUnverified(2)).isTrue();
        assertThat(store.isUnverified(SHARD)).isFalse();

        store.markVerified(2);
        store.deleteShard(SHARD);
        reopenStore();
        assertThat(store.isUnverified(2)).isFalse();
    }

    @Test
    void keepsDivergentShardDamagedUntilItIsDeleted() {
        applySegment(1, new Segment().put("a", "1"), true);
        store.markDivergent(SHARD);
        reopenStore();
        assertThat(store.isDamaged(SHARD)).isTrue();

        store.deleteShard(SHARD);
        reopenStore();
        assertThat(store.isDamaged(SHARD)).isFalse();
    }

    @Test
    void startsEmpty() {
        assertThat(store.listShards()).isEmpty();
        assertThat(store.getPosition(0)).isEqualTo(ShardPosition.INITIAL);
        assertThat(store.getDurablePosition(0)).isEqualTo(ShardPosition.INITIAL);
        assertThat(readValue(store, 0, "a")).isNull();
        assertThat(scanShard(store, 0)).isEmpty();
        try (ShardSnapshot snapshot = store.openSnapshot(0)) {
            assertThat(scanSnapshot(snapshot)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsLastWriteOfEachKey(boolean isFlushed) {
        applySegment(
                1,
                new Segment()
                        .put("a", "1")
                        .put("b", "2")
                        .put("c", "3")
                        .put("a", "4")
                        .put("", "5"),
                isFlushed);
        applySegment(2, new Segment().delete("b").put("c", "").delete("d").put("\u00ff", "6", 9), isFlushed);
        store.applySegment(
                SHARD + 1,
                createPosition(1),
                new Segment().put("b", "other shard").encode());

        assertThat(readValue(store, SHARD, "a")).isEqualTo("4");
        assertThat(readValue(store, SHARD, "b")).isNull();
        assertThat(readValue(store, SHARD, "c")).isEmpty();
        assertThat(scanShard(store, SHARD)).isEqualTo(Map.of("", "5", "a", "4", "c", "", "\u00ff", "6"));
        assertThat(store.listShards()).containsExactly(SHARD, SHARD + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void limitsScanToRangeAndPageSize(boolean isFlushed) {
        applySegment(
                1, new Segment().put("a", "1").put("b", "2").put("b\0", "3").put("c", "4"), isFlushed);

        assertThat(scanPages((range, page) -> store.scanEntries(SHARD, range, page), "b", "c", 1, createPosition(1)))
                .isEqualTo(Map.of("b", "2", "b\0", "3"));
        ByteWriter page = new ByteWriter();
        assertThat(store.scanEntries(SHARD, new ScanRange(toBytes(""), toBytes(""), 10, 1), page))
                .isFalse();
        assertThat(page.toByteArray()).isEqualTo(new Segment().put("a", "1").encode());
        assertThat(store.scanEntries(SHARD, new ScanRange(toBytes("c"), toBytes(""), 1, 1), page))
                .isTrue();
    }

    @Test
    void keepsDurablePositionAndEntriesAfterReopen() {
        applySegment(1, new Segment().put("a", "1"), true);
        applySegment(2, new Segment(), true);
        reopenStore();

        assertThat(store.getPosition(SHARD)).isEqualTo(createPosition(2));
        assertThat(store.getDurablePosition(SHARD)).isEqualTo(createPosition(2));
        assertThat(scanShard(store, SHARD)).isEqualTo(Map.of("a", "1"));
    }

    @Test
    void doesNotResurrectValueThatExpiredValueReplaced() {
        applySegment(1, new Segment().put("a", "old"), true);
        applySegment(2, new Segment().put("a", "new", 3), true);
        applySegment(3, new Segment(), true);

        assertThat(readValue(store, SHARD, "a")).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isolatesSnapshotFromWritesExpiryAndDeletion(boolean isFlushed) {
        applySegment(1, new Segment().put("a", "1").put("b", "2", 2), isFlushed);
        try (ShardSnapshot snapshot = store.openSnapshot(SHARD)) {
            applySegment(2, new Segment().delete("a").put("c", "3"), isFlushed);
            assertThat(scanSnapshot(snapshot)).isEqualTo(Map.of("a", "1", "b", "2"));
            store.deleteShard(SHARD);

            assertThat(snapshot.getPosition()).isEqualTo(createPosition(1));
            assertThat(scanSnapshot(snapshot)).isEqualTo(Map.of("a", "1", "b", "2"));
        }
    }

    @Test
    void deletesShardDurably() {
        applySegment(1, new Segment().put("a", "1"), true);
        store.deleteShard(SHARD);
        assertThat(store.getDurablePosition(SHARD)).isEqualTo(ShardPosition.INITIAL);
        reopenStore();

        assertThat(store.listShards()).isEmpty();
        assertThat(scanShard(store, SHARD)).isEmpty();
    }

    @Test
    void keepsFinishedImportAndHidesUnfinishedImport() {
        store.applySegment(
                8, createPosition(5), new Segment().put("b", "1").put("a", "3").encode());
        store.applySegment(9, createPosition(6), new byte[0]);
        try (ShardSnapshot snapshot = store.openSnapshot(8)) {
            StoreFixtures.copyParts(snapshot, StoreFixtures.openImport(store, 2, snapshot), Long.MAX_VALUE);
        }
        StoreFixtures.copyShard(store, 8, store, 1);
        StoreFixtures.copyShard(store, 9, store, 3);
        store.deleteShards(List.of(8L, 9L));
        assertThat(store.getDurablePosition(1)).isEqualTo(createPosition(5));
        reopenStore();

        assertThat(store.listShards()).containsExactly(1, 3);
        assertThat(scanShard(store, 1)).isEqualTo(Map.of("a", "3", "b", "1"));
        assertThat(scanShard(store, 2)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesLargestKeyAndValue(boolean isFlushed) {
        String key = "k".repeat(33 << 10);
        String value = "v".repeat(16 << 20);
        applySegment(1, new Segment().put("a", "1").put(key, value).put(key + "x", "2"), isFlushed);

        assertThat(value.equals(readValue(store, SHARD, key))).isTrue();
        assertThat(readValue(store, SHARD, key + "x")).isEqualTo("2");
        assertThat(scanShard(store, SHARD).size()).isEqualTo(3);
    }

    @Test
    void endsBatchReadAtByteLimitAndContinues() {
        int keyCount = 100;
        byte[] keyBytes = new byte[keyCount];
        int[] keyOffsets = new int[keyCount];
        int[] keyLengths = new int[keyCount];
        long[] shards = new long[keyCount];
        Segment segment = new Segment();
        for (int index = 0; index < keyCount; index++) {
            keyBytes[index] = (byte) index;
            keyOffsets[index] = index;
            segment.put(Character.toString(index), Character.toString(index).repeat(1000));
        }
        Arrays.fill(keyLengths, 1);
        Arrays.fill(shards, SHARD);
        store.applySegment(SHARD, createPosition(1), segment.encode());
        ReadBatch batch = new ReadBatch(keyCount, shards, keyBytes, keyOffsets, keyLengths);
        ByteWriter expectedCells = new ByteWriter();
        store.readCells(batch, expectedCells);

        ByteWriter cells = new ByteWriter();
        assertThat(store.readCells(batch, 0, 1, cells)).isEqualTo(1);
        assertThat(store.readCells(batch, 1, 40_000, cells)).isEqualTo(41);
        assertThat(store.readCells(batch, 41, 1 << 20, cells)).isEqualTo(keyCount);
        assertThat(cells.toByteArray()).isEqualTo(expectedCells.toByteArray());
    }
}
