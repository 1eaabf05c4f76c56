package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.finishImport;
import static io.keylane.store.StoreFixtures.importEntries;
import static io.keylane.store.StoreFixtures.scanPages;
import static io.keylane.store.StoreFixtures.scanShard;
import static io.keylane.store.StoreFixtures.scanSnapshot;
import static io.keylane.store.StoreFixtures.toBytes;
import static io.keylane.store.StoreFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.store.ReadBatch;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StateStore;
import io.keylane.store.testing.MemoryStateStore;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs random operations against the store and against {@link MemoryStateStore}. */
class LsmModelTest {
    private static final int SHARD_COUNT = 4;
    private static final int STEP_COUNT = 2500;

    private record SnapshotPair(ShardSnapshot actual, ShardSnapshot expected) {}

    private final MemoryStateStore model = new MemoryStateStore();
    private final Deque<SnapshotPair> snapshots = new ArrayDeque<>();
    private final MeterRegistry meters = new SimpleMeterRegistry();
    private SplittableRandom random;
    private RandomEntries entries;
    private StateStore store;

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("store.seeds", 10));
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void agreesWithModelAndFreesAllSpace(long seed) {
        random = new SplittableRandom(seed);
        entries = new RandomEntries(random);
        store = LsmStateStore.open(new SimulatedStoreDisk(), (64 << 10) << (2 * (seed % 5)), meters);
        for (int epoch = 1; epoch <= STEP_COUNT; epoch++) {
            runStep(random.nextInt(SHARD_COUNT), epoch);
        }
        while (!snapshots.isEmpty()) {
            checkOldestSnapshot();
        }
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            assertThat(scanShard(store, shard)).isEqualTo(scanShard(model, shard));
            store.deleteShard(shard);
        }
        waitUntil(() -> meters.get("keylane.store.disk.used.bytes").gauge().value() == 0);
        assertThat(meters.get("keylane.store.metadata.bytes").gauge().value()).isZero();
        assertThat(meters.get("keylane.store.memtable.bytes").gauge().value()).isZero();
    }

    private void runStep(int shard, int epoch) {
        byte[] segment = entries.drawSegment(epoch);
        int choice = random.nextInt(1000);
        for (StateStore target : List.of(store, model)) {
            if (choice < 2) {
                target.deleteShard(shard);
                importEntries(target, shard, segment);
                finishImport(target, Map.of((long) shard, createPosition(epoch)));
            } else {
                target.applySegment(shard, createPosition(epoch), segment);
            }
        }
        if (choice >= 990) {
            store.requestFlush();
        } else if (choice >= 980) {
            snapshots.add(new SnapshotPair(store.openSnapshot(shard), model.openSnapshot(shard)));
        } else if (choice >= 970 && !snapshots.isEmpty()) {
            checkOldestSnapshot();
        } else if (choice >= 920) {
            checkScan(shard);
        }
        checkReads(1 + random.nextInt(70));
    }

    private void checkReads(int keyCount) {
        long[] shards = random.longs(keyCount, 0, SHARD_COUNT + 1).toArray();
        int[] offsets = new int[keyCount];
        int[] lengths = new int[keyCount];
        ByteWriter keys = new ByteWriter();
        for (int index = 0; index < keyCount; index++) {
            offsets[index] = keys.getSize();
            keys.writeBytes(toBytes(entries.drawKey()));
            lengths[index] = keys.getSize() - offsets[index];
        }
        ReadBatch batch = new ReadBatch(keyCount, shards, keys.toByteArray(), offsets, lengths);
        assertThat(readLiveCells(store, batch)).isEqualTo(readLiveCells(model, batch));
    }

    private static byte[] readLiveCells(StateStore source, ReadBatch batch) {
        ByteWriter cells = new ByteWriter();
        source.readCells(batch, cells);
        ByteReader reader = new ByteReader(cells.toByteArray());
        ByteWriter liveCells = new ByteWriter();
        EntryCursor cell = new EntryCursor();
        for (long shard : batch.shards()) {
            cell.readCell(reader);
            if (cell.isLive(source.getPosition(shard).watermark())) {
                liveCells.writeBytes(reader.getArray(), cell.getCellOffset(), cell.getCellLength());
            } else {
                Entries.writeAbsentCell(liveCells);
            }
        }
        return liveCells.toByteArray();
    }

    private void checkScan(int shard) {
        String fromKey = entries.drawKey();
        String toKey = entries.drawKey();
        int pageSize = 1 + random.nextInt(200);
        Function<StateStore, Map<String, String>> scan = source -> scanPages(
                (range, page) -> source.scanEntries(shard, range, page),
                fromKey,
                toKey,
                pageSize,
                source.getPosition(shard));
        assertThat(scan.apply(store)).isEqualTo(scan.apply(model));
        if (Arrays.compareUnsigned(toBytes(fromKey), toBytes(toKey)) < 0) {
            checkTailScans(store, shard, toBytes(fromKey), toBytes(toKey), pageSize);
            checkTailScans(model, shard, toBytes(fromKey), toBytes(toKey), pageSize);
        }
    }

    /** The pages from the end of a range must make up its forward scan. */
    private static void checkTailScans(StateStore source, int shard, byte[] fromKey, byte[] toKey, int pageSize) {
        byte[] entryBytes = {};
        byte[] pageEnd = toKey;
        for (boolean isLast = false; !isLast; ) {
            ByteWriter page = new ByteWriter();
            isLast = source.scanEntries(
                    shard, new ScanRange(fromKey, pageEnd, pageSize, Integer.MAX_VALUE, cellBytes -> true, true), page);
            entryBytes = StorageKeys.concatenate(page.toByteArray(), entryBytes);
            int entryCount = 0;
            for (int offset = 0; offset < page.getSize(); offset = Entries.findEntryEnd(entryBytes, offset)) {
                entryCount++;
            }
            assertThat(entryCount).isBetween(isLast ? 0 : pageSize, pageSize);
            if (!isLast) {
                int keyOffset = Entries.getKeyOffset(entryBytes, 0);
                pageEnd = Arrays.copyOfRange(entryBytes, keyOffset, keyOffset + Entries.getKeyLength(entryBytes, 0));
            }
        }
        ByteWriter expected = new ByteWriter();
        source.scanEntries(shard, new ScanRange(fromKey, toKey, Integer.MAX_VALUE, Integer.MAX_VALUE), expected);
        assertThat(entryBytes).isEqualTo(expected.toByteArray());
    }

    private void checkOldestSnapshot() {
        SnapshotPair pair = snapshots.remove();
        try (ShardSnapshot actual = pair.actual()) {
            assertThat(actual.getPosition()).isEqualTo(pair.expected().getPosition());
            assertThat(scanSnapshot(actual)).isEqualTo(scanSnapshot(pair.expected()));
        }
    }
}
