package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.testsupport.KnownIssue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The value of each record is its index in the order of writing. */
class RecordMergerTest {
    private static final int PARTITION_COUNT = 3;

    private RecordMerger merger;
    private int indexedCount;

    private final List<List<ConsumerRecord<byte[], byte[]>>> logs = IntStream.range(0, PARTITION_COUNT)
            .<List<ConsumerRecord<byte[], byte[]>>>mapToObj(partition -> new ArrayList<>())
            .toList();
    private final int[] addedCounts = new int[PARTITION_COUNT];
    private final List<ConsumerRecord<byte[], byte[]>> polled = new ArrayList<>();
    private int writtenCount;
    private long clockMillis = 10_000_000;

    /** A window holds about 40 records, and the index about 370 before it needs a file. */
    @BeforeEach
    void createMerger(@TempDir Path directory) {
        merger = new RecordMerger(new long[PARTITION_COUNT], List.of(2), PARTITION_COUNT * 16_000, 50_000, directory);
    }

    @AfterEach
    void closeMerger() {
        merger.close();
    }

    static LongStream generateSeeds() {
        return LongStream.range(0, 50);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void restoresOrderOfWritingUnderRandomFetchesAndSamples(long seed) {
        var random = new Random(seed);
        long[] sample = new long[PARTITION_COUNT];
        int sampledCount = 0;
        for (int step = 0; step < 5000; step++) {
            int partition = random.nextInt(PARTITION_COUNT);
            int action = random.nextInt(10);
            if (action < 5) {
                appendRecord(partition, null, step);
            } else if (action < 8) {
                // The partitions of one sample are read at different times.
                sample[sampledCount] = logs.get(sampledCount).size();
                if (++sampledCount == PARTITION_COUNT) {
                    addSample(sample.clone());
                    sampledCount = 0;
                }
            } else if (partition > 0 || step % 1000 < 500) {
                addRecords(partition);
                pollRecords();
            }
        }
        drainLogs();

        assertThat(polled).map(RecordMergerTest::getIndex).hasSize(writtenCount).isSorted();
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void keepsOrderOfKeysAmongMisdatedRecordsOfOtherKeys(long seed) {
        var random = new Random(seed);
        for (int step = 0; step < 2000; step++) {
            int partition = random.nextInt(step < 1000 ? 2 : PARTITION_COUNT);
            if (random.nextInt(10) == 0) {
                appendRecord(partition, "misdated-" + step, 1_000_000 + (random.nextBoolean() ? 600_000 : -600_000));
            } else {
                appendRecord(partition, "card-" + random.nextInt(50), 1_000_000 + step);
            }
        }
        drainLogs();

        assertKeyOrder();
    }

    /** All timestamps are correct, but merchants' records wait in their producers' buffers. No sample completes meanwhile. */
    @ParameterizedTest
    @MethodSource("generateSeeds")
    void keepsOrderOfAcknowledgedKeysAmongConcurrentWritesOfOtherKeys(long seed) {
        var random = new Random(seed);
        int maxDelayMillis = 1 + random.nextInt(1000);
        takeSample();
        for (int step = 1000; step < 3000; step++) {
            int partition = random.nextInt(PARTITION_COUNT);
            if (random.nextBoolean()) {
                appendRecord(partition, "merchant-" + random.nextInt(10), step - random.nextInt(maxDelayMillis));
            } else {
                appendRecord(partition, "card-" + random.nextInt(100), step);
            }
        }
        drainLogs();

        assertKeyOrder("card-");
    }

    @Test
    void keepsOrderOfAcknowledgedKeyInBacklogCycleWithConcurrentKey() {
        appendRecord(1, "merchant", 1003);
        appendRecord(1, "card", 1000);
        appendRecord(0, "card", 1100);
        appendRecord(0, "merchant", 1002);
        drainLogs();

        assertKeyOrder("card");
    }

    @KnownIssue("The logs equal those of keepsOrderOfCorrectlyDatedKeyInCycleWithMisdatedKey.")
    @Test
    void failsToKeepOrderOfKeyInBacklogCycleAfterLongOutage() {
        appendRecord(1, "merchant", 1001);
        appendRecord(1, findKey(0, 1), 1002);
        appendRecord(0, findKey(0, 1), 30_000);
        appendRecord(0, "merchant", 1000);
        drainLogs();

        assertThat(polled).hasSize(writtenCount);
        assertThatExceptionOfType(AssertionError.class).isThrownBy(() -> assertKeyOrder("key-"));
    }

    @Test
    void waitsForRecordsBelowEndOffsetOfNextSample() {
        appendRecord(0, "card", 1);
        appendRecord(2, "card", 2);
        addSample(new long[] {0, 0, 1});
        addRecords(2);
        assertThat(merger.pollRecord()).isNull();
        takeSample();
        takeSample();
        assertThat(merger.pollRecord()).isNull();

        drainLogs();
        assertKeyOrder();
    }

    @Test
    void prefersSamplesToTimestamps() {
        appendRecord(2, "card", 9000);
        takeSample();
        takeSample();
        appendRecord(0, "card", 1000);
        drainLogs();

        assertKeyOrder();
    }

    @Test
    void pollsFutureRecordBeforeRecordsOfLaterSamples() {
        appendRecord(2, "future", 1_800_000);
        for (int timestamp = 0; timestamp < 10; timestamp++) {
            takeSample();
            appendRecord(0, "card", timestamp);
        }
        drainLogs();

        assertThat(polled.subList(0, 2)).map(RecordMergerTest::getIndex).contains(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void readsPastFutureRecordToEarlierRecordOfKey(int backlogCount) {
        appendRecord(0, "future", 30_000);
        IntStream.range(0, backlogCount).forEach(index -> appendRecord(0, "other", index));
        appendRecord(0, "card", 1000);
        appendRecord(2, "card", 1001);
        drainLogs();

        assertKeyOrder();
    }

    /** A broker's pause lets the key's second record pass older ones in another producer's buffer. All timestamps are correct. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "during the merge with any partitioner, true, 1, false",
        "backlog of an added partition with any partitioner, false, 2, false",
        "backlog of a former partition with a default partitioner, false, 1, true"
    })
    void keepsOrderOfKeyThatIsAheadOfDelayedRecords(
            String description, boolean isDuringMerge, int partition, boolean hasDefaultPartitioner) {
        if (isDuringMerge) {
            takeSample();
        }
        appendKeyAheadOfDelayedRecords(partition, hasDefaultPartitioner);
        drainLogs();

        assertKeyOrder();
    }

    @Test
    void keepsOrderOfKeyAheadOfDelayedRecordsInBacklogOfOtherPartitioner() {
        appendKeyAheadOfDelayedRecords(1, false);
        drainLogs();

        assertKeyOrder();
    }

    @ParameterizedTest(name = "futureMillis={0} sampleMillis={1}")
    @CsvSource({"30000, 2000", "600000, 10000000"})
    void readsPastProvablyFutureRecordThatWasWrittenDuringMerge(long futureMillis, long sampleMillis) {
        clockMillis = sampleMillis;
        takeSample();
        appendRecord(2, "future", futureMillis);
        IntStream.range(0, 500).forEach(index -> appendRecord(2, "other", index));
        appendRecord(2, "card", 1000);
        appendRecord(0, "card", 1001);
        drainLogs();

        assertKeyOrder();
    }

    @Test
    void readsPastTrustedFutureRecordToVisibleEarlierRecordOfKey() {
        takeSample();
        appendRecord(1, "future", 3000);
        appendRecord(1, "card", 1000);
        appendRecord(2, "card", 1001);
        IntStream.range(0, 500).forEach(index -> appendRecord(0, "other", 1002 + index));
        drainLogs();

        assertKeyOrder();
    }

    /** All timestamps are correct. The leader of the added partition was paused from 0 to 4200. */
    @Test
    void keepsOrderBehindDelayedRecordsOfKeyThatBothCountsWrite() {
        takeSample();
        appendRecord(0, "shared", 10);
        IntStream.range(0, 500).forEach(index -> appendRecord(0, "other", 20 + 5L * index));
        appendRecord(0, "card", 3000);
        appendRecord(2, "card", 4200);
        appendRecord(2, "shared", 5);
        drainLogs();

        assertKeyOrder("card");
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 100, 500, 5000})
    void keepsOrderOfKeyBehindRunOfFutureRecords(int futureCount) {
        mergeKeyBehindFutureRecords(futureCount);

        assertKeyOrder();
    }

    /** Each step moves a card. The clocks of other keys are wrong for long runs, and no sample orders the first half. */
    @ParameterizedTest
    @MethodSource("generateSeeds")
    void keepsOrderOfKeysAmongRunsOfMisdatedRecords(long seed) {
        var random = new Random(seed);
        for (int step = 0; step < 1000; step++) {
            int partition = random.nextInt(PARTITION_COUNT);
            if (random.nextInt(40) == 0) {
                long skewMillis = (random.nextBoolean() ? 1L : -1L) << random.nextInt(20);
                for (int count = random.nextInt(200); count > 0; count--) {
                    appendRecord(partition, "misdated-" + writtenCount, 1_000_000 + step + skewMillis);
                }
            }
            appendRecord(partition, "card-" + random.nextInt(200), 1_000_000 + step);
            if (step > 500 && random.nextInt(100) == 0) {
                takeSample();
            }
        }
        drainLogs();

        assertKeyOrder();
    }

    /** All timestamps are correct. Each pause of a partition is followed by the merchants' records that were sent during it. */
    @ParameterizedTest
    @MethodSource("generateSeeds")
    void keepsOrderOfAcknowledgedKeysAfterPausesWithSharedKeys(long seed) {
        var random = new Random(seed);
        for (long timeMillis = 20_000; timeMillis < 40_000; timeMillis += 10) {
            int partition = random.nextInt(PARTITION_COUNT);
            appendRecord(partition, "card-" + random.nextInt(200), timeMillis);
            for (int count = random.nextInt(100) == 0 ? random.nextInt(200) : 0; count > 0; count--) {
                appendRecord(partition, "merchant-" + random.nextInt(50), timeMillis - 20L * count);
            }
        }
        drainLogs();

        assertKeyOrder("card-");
    }

    @Test
    void indexesNoRecordOfBacklogWithAscendingTimestamps() {
        IntStream.range(0, 3000).forEach(index -> appendRecord(index % PARTITION_COUNT, "card-" + index % 7, index));
        drainLogs();

        assertKeyOrder();
        assertThat(indexedCount).isZero();
    }

    /** The card's first record is later by its timestamp and beyond its window, and another key pulls the second one forward. */
    @Test
    void prefersSamplesToTimestampsBeyondWindow() {
        appendRecord(2, "merchant", 20);
        IntStream.range(0, 200).forEach(index -> appendRecord(0, "other", 5000 + index));
        appendRecord(0, "card", 9000);
        addSample(new long[] {201, 0, 0});
        appendRecord(1, "card", 1000);
        appendRecord(1, "merchant", 10);
        addSample(new long[] {201, 0, 1});
        drainLogs();

        assertKeyOrder("card");
    }

    @KnownIssue("The order of appending overrides timestamps, although here they have the order of sending.")
    @Test
    void failsToKeepOrderOfSendingWhenRetryReachesFormerPartitionLate() {
        appendRecord(0, "card", 1000);
        appendRecord(2, "card", 9000);
        addSample(new long[] {0, 0, 1});
        addSample(new long[] {0, 0, 1});
        drainLogs();

        assertThat(polled).hasSize(writtenCount);
        assertThatExceptionOfType(AssertionError.class).isThrownBy(this::assertKeyOrder);
    }

    @Test
    void staysWithinCapacityWithLargeRecordInEachPartition() {
        int valueBytes = 40_000;
        for (int offset = 0; offset < 2; offset++) {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                logs.get(partition)
                        .add(new ConsumerRecord<>(
                                "input",
                                partition,
                                offset,
                                offset,
                                TimestampType.CREATE_TIME,
                                0,
                                valueBytes,
                                null,
                                new byte[valueBytes],
                                new RecordHeaders(),
                                Optional.empty()));
            }
            drainLogs();
        }

        assertThat(polled).map(record -> record.partition()).containsExactly(0, 1, 2, 0, 1, 2);
        assertThat(polled)
                .map(record -> record.value() != null)
                .containsExactly(true, false, false, true, false, false);
    }

    @Test
    void keepsOrderOfCorrectlyDatedKeyInCycleWithMisdatedKey() {
        appendRecord(0, "misdated", 30_000);
        appendRecord(0, "card", 1000);
        appendRecord(1, "card", 1001);
        appendRecord(1, "misdated", 1002);
        drainLogs();

        assertKeyOrder();
    }

    @Test
    void ordersEqualTimestampsByFormerAndPresentPartition() {
        // The default partitioner selects partition 1 of 2, and partition 0 of 3.
        String key = IntStream.range(0, 1000)
                .mapToObj(index -> "card-" + index)
                .filter(name -> RecordPartitioner.hashKey(name.getBytes(UTF_8), 2) == 1
                        && RecordPartitioner.hashKey(name.getBytes(UTF_8), 3) == 0
                        && !KeyPlacement.isDefaultPartition(name.getBytes(UTF_8), 1, 3))
                .findFirst()
                .orElseThrow();
        appendRecord(1, key, 5);
        appendRecord(0, key, 5);
        drainLogs();

        assertKeyOrder();
    }

    @KnownIssue("Without a sample between two records, only timestamps order them.")
    @ParameterizedTest(name = "{0}")
    @CsvSource({"reversed timestamps, 0, 2, 999", "equal timestamps and a producer with the former count, 2, 0, 1000"})
    void failsToKeepOrderOfMovedKeyWithoutUsableTimestamps(
            String description, int firstPartition, int secondPartition, long secondTimestamp) {
        String key = IntStream.range(0, 1000)
                .mapToObj(index -> "card-" + index)
                .filter(name -> RecordPartitioner.hashKey(name.getBytes(UTF_8), 2) == 0
                        && RecordPartitioner.hashKey(name.getBytes(UTF_8), 3) == 2)
                .findFirst()
                .orElseThrow();
        appendRecord(firstPartition, key, 1000);
        appendRecord(secondPartition, key, secondTimestamp);
        drainLogs();

        assertThat(polled).hasSize(writtenCount);
        assertThatExceptionOfType(AssertionError.class).as(description).isThrownBy(this::assertKeyOrder);
    }

    @Test
    void waitsNoLongerForOffsetsThatNewLeaderHasDropped() {
        appendRecord(0, "card", 1);
        addSample(new long[] {1, 7, 0});
        drainLogs();

        assertThat(polled).hasSize(1);
    }

    @Test
    void passesSampleOnlyAfterItsRecordsWerePolled() {
        appendRecord(1, "card", 1);
        long sampleIndex = takeSample();
        addRecords(1);
        assertThat(merger.hasPassedSample(sampleIndex)).isFalse();

        drainLogs();
        assertThat(merger.hasPassedSample(sampleIndex)).isTrue();
        takeSample();
        assertThat(merger.getRetainedSampleCount()).isEqualTo(1);
    }

    private void appendKeyAheadOfDelayedRecords(int partition, boolean hasDefaultPartitioner) {
        String key = findKey(0, partition);
        String firstOtherKey = hasDefaultPartitioner ? findKey(0, 0) : findKey(1, 1) + "-custom";
        IntStream.range(0, 500)
                .forEach(index ->
                        appendRecord(0, hasDefaultPartitioner ? firstOtherKey : firstOtherKey + index, 5L * index));
        appendRecord(0, key, 3000);
        appendRecord(partition, key, 4200);
        String delayedKey = findKey(1, partition);
        IntStream.range(0, 500).forEach(index -> appendRecord(partition, delayedKey, 5L * index));
    }

    private void mergeKeyBehindFutureRecords(int futureCount) {
        IntStream.range(0, futureCount).forEach(index -> appendRecord(0, "future-" + index, 30_000));
        IntStream.range(0, 100).forEach(index -> appendRecord(0, "other", index));
        appendRecord(0, "card", 1000);
        appendRecord(2, "card", 1001);
        drainLogs();
    }

    private void appendRecord(int partition, String key, long timestamp) {
        logs.get(partition)
                .add(new ConsumerRecord<>(
                        "input",
                        partition,
                        logs.get(partition).size(),
                        timestamp,
                        TimestampType.CREATE_TIME,
                        0,
                        0,
                        key == null ? null : key.getBytes(UTF_8),
                        Integer.toString(writtenCount++).getBytes(UTF_8),
                        new RecordHeaders(),
                        Optional.empty()));
    }

    private long addSample(long[] endOffsets) {
        return merger.addSample(endOffsets, clockMillis);
    }

    private static String findKey(int formerPartition, int presentPartition) {
        return IntStream.range(0, 1000)
                .mapToObj(index -> "key-" + index)
                .filter(name -> RecordPartitioner.hashKey(name.getBytes(UTF_8), 2) == formerPartition
                        && RecordPartitioner.hashKey(name.getBytes(UTF_8), 3) == presentPartition
                        && (formerPartition == presentPartition
                                || !KeyPlacement.isDefaultPartition(name.getBytes(UTF_8), presentPartition, 2)))
                .findFirst()
                .orElseThrow();
    }

    private long takeSample() {
        return addSample(logs.stream().mapToLong(List::size).toArray());
    }

    private void addRecords(int partition) {
        while (addedCounts[partition] < logs.get(partition).size()
                && !merger.isFull(partition)
                && merger.tryAddRecord(logs.get(partition).get(addedCounts[partition]))) {
            addedCounts[partition]++;
        }
    }

    /** Returns whether there was any record or scan. */
    private boolean pollRecords() {
        int formerCount = polled.size();
        for (var record = merger.pollRecord(); record != null; record = merger.pollRecord()) {
            polled.add(record);
        }
        BacklogIndex.ScanRequest request = merger.getScanRequest();
        for (int partition = 0; request != null && partition < PARTITION_COUNT; partition++) {
            for (long offset = request.startOffsets()[partition]; offset < request.endOffsets()[partition]; offset++) {
                merger.getBacklogIndex()
                        .addRecord(request.pass(), logs.get(partition).get((int) offset));
                indexedCount += request.pass() == BacklogIndex.Pass.KEYS ? 1 : 0;
            }
        }
        return polled.size() > formerCount || request != null;
    }

    private void drainLogs() {
        takeSample();
        takeSample();
        do {
            IntStream.range(0, PARTITION_COUNT).forEach(this::addRecords);
        } while (pollRecords());
    }

    private void assertKeyOrder() {
        assertKeyOrder("");
    }

    private void assertKeyOrder(String keyPrefix) {
        assertThat(polled).hasSize(writtenCount);
        Map<String, Integer> lastIndexes = new HashMap<>();
        for (var record : polled) {
            String key = new String(record.key(), UTF_8);
            if (key.startsWith(keyPrefix)) {
                assertThat(getIndex(record)).as(key).isGreaterThan(lastIndexes.getOrDefault(key, -1));
                lastIndexes.put(key, getIndex(record));
            }
        }
    }

    private static int getIndex(ConsumerRecord<byte[], byte[]> record) {
        return Integer.parseInt(new String(record.value(), UTF_8));
    }
}
