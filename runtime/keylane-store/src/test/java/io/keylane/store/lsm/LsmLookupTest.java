package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.flushShard;
import static io.keylane.store.StoreFixtures.toBytes;
import static io.keylane.store.StoreFixtures.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.ReadBatch;
import io.keylane.store.StateStore;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.disk.FileStoreDisk;
import io.keylane.store.disk.StoreDisk;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups in large batches, and the filters that they use. */
class LsmLookupTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private MeterRegistry meters;
    private StateStore store;

    private void openStore(StoreDisk disk, long cacheBytes) {
        meters = new SimpleMeterRegistry();
        store = LsmStateStore.open(disk, cacheBytes, meters);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    /** Returns null for an absent key. */
    private List<String> readValues(long shard, List<String> keys, int maxBytes) {
        long[] shards = new long[keys.size()];
        Arrays.fill(shards, shard);
        int[] lengths = keys.stream().mapToInt(String::length).toArray();
        int[] offsets = new int[keys.size()];
        for (int index = 1; index < offsets.length; index++) {
            offsets[index] = offsets[index - 1] + lengths[index - 1];
        }
        ReadBatch batch = new ReadBatch(keys.size(), shards, toBytes(String.join("", keys)), offsets, lengths);
        ByteWriter cells = new ByteWriter();
        for (int start = 0; start < keys.size(); ) {
            start = store.readCells(batch, start, maxBytes, cells);
        }
        List<String> values = new ArrayList<>();
        EntryCursor cell = new EntryCursor();
        for (ByteReader reader = new ByteReader(cells.toByteArray()); reader.getRemainingBytes() > 0; ) {
            cell.readCell(reader);
            values.add(
                    cell.isPresent()
                            ? new String(cells.getArray(), cell.getValueOffset(), cell.getValueLength(), ISO_8859_1)
                            : null);
        }
        return values;
    }

    private static List<String> createKeys(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
    }

    private void writeRun(long shard, int epoch, List<String> keys) {
        Segment segment = new Segment();
        keys.forEach(key -> segment.put(key, "v"));
        store.applySegment(shard, createPosition(epoch), segment.encode());
        flushShard(store, shard);
    }

    private double countDiskReads(long shard, List<String> keys) {
        double initialCount = meters.counter("keylane.store.disk.reads").count();
        readValues(shard, keys, Integer.MAX_VALUE);
        return meters.counter("keylane.store.disk.reads").count() - initialCount;
    }

    /** Keys have one of 20 first bytes. Half of them differ only after a prefix that is longer than an index word. */
    private String drawKey() {
        int number = random.nextInt(600);
        return number == 0
                ? ""
                : (char) random.nextInt(20) + (number % 2 == 0 ? "" : number % 3 + "-a-long-prefix-") + number;
    }

    @ParameterizedTest
    @ValueSource(ints = {256 << 10, 64 << 20})
    void readsNewestValuesOfBatchFromMemtablesAndRuns(int cacheBytes, @TempDir Path directory) {
        openStore(new FileStoreDisk(directory), cacheBytes);
        Map<String, String> expectedValues = new HashMap<>();
        for (int epoch = 1; epoch <= 6; epoch++) {
            Segment segment = new Segment();
            for (int index = 0; index < 3000; index++) {
                String key = drawKey();
                if (random.nextInt(5) == 0) {
                    segment.delete(key);
                    expectedValues.remove(key);
                } else {
                    String value = (epoch + key).repeat(index % 500 == 0 ? 10_000 : 5);
                    segment.put(key, value);
                    expectedValues.put(key, value);
                }
            }
            store.applySegment(0, createPosition(epoch), segment.encode());
            List<String> keys =
                    IntStream.range(0, 3000).mapToObj(index -> drawKey()).toList();
            for (int maxBytes : new int[] {10_000, Integer.MAX_VALUE}) {
                assertThat(readValues(0, keys, maxBytes))
                        .isEqualTo(keys.stream().map(expectedValues::get).toList());
            }
            flushShard(store, 0);
        }
    }

    @Test
    void findsEveryKeyOfStateWithSeveralSectionsAfterReopen() {
        SimulatedStoreDisk disk = new SimulatedStoreDisk();
        openStore(disk, 64 << 20);
        List<String> keys = new ArrayList<>(createKeys("\2", 300_000));
        keys.addAll(List.of("\1", "\3"));
        writeRun(0, 1, keys);
        store.close();
        openStore(disk, 64 << 20);

        waitUntil(() -> meters.get("keylane.store.filter.bytes").gauge().value() >= 2 * keys.size());
        assertThat(readValues(0, keys, Integer.MAX_VALUE)).containsOnly("v");
        List<String> absentKeys = keys.stream().map(key -> key + "-").toList();
        assertThat(countDiskReads(0, absentKeys)).isLessThan(0.01 * keys.size());

        store.deleteShard(0);
        assertThat(meters.get("keylane.store.disk.used.bytes").gauge().value()).isZero();
    }

    @Test
    void needsFewReadsWithCompactRunsAndSeesWritesToCachedKeys(@TempDir Path directory) {
        openStore(new FileStoreDisk(directory), 256 << 10);
        List<String> keys = createKeys("\1", 100_000);
        Segment segment = new Segment();
        String value = "v".repeat(100);
        keys.forEach(key -> segment.put(key, value));
        store.applySegment(0, createPosition(1), segment.encode());
        store.purgeShards(List.of(0L)).join();
        store.close();
        openStore(new FileStoreDisk(directory), 256 << 10);
        List<String> absentKeys =
                keys.stream().limit(20_000).map(key -> key + "-").toList();
        // One bucket of the cache holds this many, so they fit whatever their hashes.
        List<String> hotKeys = keys.subList(0, 7);

        waitUntil(() -> countDiskReads(0, absentKeys) < 100);
        waitUntil(() -> countDiskReads(0, hotKeys) == 0);
        writeRun(0, 2, hotKeys);
        assertThat(readValues(0, hotKeys, Integer.MAX_VALUE)).containsOnly("v");
        store.purgeShards(List.of(0L)).join();
        assertThat(readValues(0, keys.subList(100, keys.size()), Integer.MAX_VALUE))
                .containsOnly(value);

        store.deleteShard(0);
        assertThat(readValues(0, hotKeys, Integer.MAX_VALUE)).containsOnlyNulls();
        waitUntil(() -> meters.get("keylane.store.off.heap.bytes").gauge().value()
                == meters.get("keylane.store.entry.cache.bytes").gauge().value());
    }

    @Test
    void cachesUnreadKeysOfFrequentRangeAndFollowsItsChange() {
        ManualRuntime runtime = openManualStore(new StoreMemory(256 << 10, 1 << 20));
        List<String> keys = createKeys("\1", 20_000).stream().sorted().toList();
        // The values are too large for the entry cache, which would otherwise take the repeated reads.
        Segment segment = new Segment();
        keys.forEach(key -> segment.put(key, key + " ".repeat(600)));
        store.applySegment(0, createPosition(1), segment.encode());
        runtime.runUntil(store.purgeShards(List.of(0L))::isDone);

        for (int start = 2000; start < keys.size(); start += 4000) {
            List<String> range = new ArrayList<>(keys.subList(start, start + 400));
            Collections.shuffle(range, new Random(start));
            for (int offset = 0; offset < 300; offset += 60) {
                for (int repeat = 0; repeat < 40; repeat++) {
                    readValues(0, range.subList(offset, offset + 60), Integer.MAX_VALUE);
                }
                runtime.runFor(Duration.ofSeconds(2));
            }

            List<String> unreadKeys = range.subList(300, 400);
            assertThat(countDiskReads(0, unreadKeys)).as("start=%d", start).isZero();
            assertThat(readValues(0, unreadKeys, 1000))
                    .isEqualTo(unreadKeys.stream()
                            .map(key -> key + " ".repeat(600))
                            .toList());
        }
        store.deleteShard(0);
        assertThat(meters.get("keylane.store.off.heap.bytes").gauge().value())
                .isEqualTo(meters.get("keylane.store.entry.cache.bytes").gauge().value());
    }

    @Test
    void loadsFiltersWithinQuarterOfSecondWhenReadsMoveToAnotherShard() {
        ManualRuntime runtime = openManualStore(new StoreMemory(256 << 10, 96 << 10));
        List<String> keys = createKeys("\1", 60_000);
        Segment segment = new Segment();
        keys.forEach(key -> segment.put(key, " ".repeat(60)));
        IntStream.range(0, 2).forEach(shard -> store.applySegment(shard, createPosition(1), segment.encode()));
        runtime.runUntil(store.purgeShards(List.of(0L, 1L))::isDone);
        List<String> absentKeys = keys.stream().map(key -> key + "-").toList();
        for (int second = 0; second < 5; second++) {
            readValues(0, absentKeys, Integer.MAX_VALUE);
            runtime.runFor(Duration.ofSeconds(1));
        }

        assertThat(countDiskReads(1, absentKeys.subList(0, 500))).isGreaterThan(400);
        for (int step = 0; step < 2; step++) {
            readValues(1, absentKeys.subList(0, 500), Integer.MAX_VALUE);
            runtime.runFor(Duration.ofMillis(100));
        }

        assertThat(countDiskReads(1, absentKeys)).isLessThan(0.1 * keys.size());
    }

    private ManualRuntime openManualStore(StoreMemory memory) {
        ManualRuntime runtime = new ManualRuntime();
        meters = new SimpleMeterRegistry();
        store = LsmStateStore.open(new SimulatedStoreDisk(), memory, 1, StoreSizes.DEFAULT, runtime, meters);
        return runtime;
    }

    @Test
    void loadsOtherFiltersOfBatchWithDamagedOne() {
        SimulatedStoreDisk disk = new SimulatedStoreDisk();
        openStore(disk, 64 << 20);
        List<String> keys = createKeys("\1", 10_000);
        IntStream.range(0, 3).forEach(shard -> writeRun(shard, 1, keys));
        double filterBytes = meters.get("keylane.store.filter.bytes").gauge().value();
        store.close();
        // The file ends with the filter of the last shard, and less than a page of padding.
        disk.flipBit(disk.getDataBytes() - 5000, 0);
        openStore(disk, 64 << 20);

        waitUntil(() -> meters.get("keylane.store.filter.bytes").gauge().value() == filterBytes / 3 * 2);
        List<String> absentKeys = keys.stream().map(key -> key + "-").toList();
        assertThat(countDiskReads(0, absentKeys)).isLessThan(200);
        assertThat(countDiskReads(2, absentKeys)).isGreaterThanOrEqualTo(keys.size());
        assertThat(readValues(2, keys, Integer.MAX_VALUE)).containsOnly("v");
    }

    @Test
    void givesFilterMemoryToShardWithOneLookupPerSecond() {
        ManualRuntime runtime = openManualStore(new StoreMemory(256 << 10, 0));
        // One whole filter takes more than the quarter of the heap budget that idle filters may have.
        List<String> keys = createKeys("\1", 50_000);
        Segment segment = new Segment();
        keys.forEach(key -> segment.put(key, "v"));
        IntStream.range(0, 3).forEach(shard -> store.applySegment(shard, createPosition(1), segment.encode()));
        List<String> absentKeys = keys.stream().map(key -> key + "-").toList();

        for (String key : absentKeys.subList(0, 1000)) {
            readValues(2, List.of(key), Integer.MAX_VALUE);
            runtime.runFor(Duration.ofSeconds(1));
        }

        assertThat(countDiskReads(2, absentKeys)).isLessThan(0.01 * keys.size());
        assertThat(countDiskReads(1, absentKeys)).isGreaterThan(0.2 * keys.size());
    }

    @Test
    void movesFilterMemoryToShardAndStateWhoseAbsentKeysAreRead() {
        // The budget for filters has 3 bits per key, which would give a false positive rate above 25%.
        openStore(new SimulatedStoreDisk(), 256 << 10);
        List<String> keys = new ArrayList<>(createKeys("\1", 20_000));
        keys.addAll(createKeys("\2", 20_000));
        IntStream.range(0, 8).forEach(shard -> writeRun(shard, 1, keys));

        List<String> absentKeys = keys.stream().map(key -> key + "-").toList();
        waitUntil(() -> countDiskReads(7, absentKeys.subList(0, 20_000)) < 200);
        waitUntil(() -> countDiskReads(3, absentKeys.subList(20_000, 40_000)) < 200);
        assertThat(meters.get("keylane.store.filter.bytes").gauge().value()).isLessThanOrEqualTo(128 << 10);
    }
}
