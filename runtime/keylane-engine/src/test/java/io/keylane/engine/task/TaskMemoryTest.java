package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.Output;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.MapState;
import io.keylane.api.state.StateFuture;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.ReplayMarks;
import io.keylane.engine.task.TaskScenario.Event;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import io.keylane.protocol.Failure;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the records of a task read and write stays within the worker's heap, or fails with the record's offset. */
class TaskMemoryTest {
    private static final MapState<Integer, byte[]> MAP =
            MapState.declare("map", Serializers.INTEGER, Serializers.BYTES);
    private static final SideOutput<DeadLetter> DEAD = new SideOutput<>("dead");
    private static final int MEBIBYTE = 1 << 20;
    private static final long LARGE_HEAP_BYTES = 4096L * MEBIBYTE;

    private int markerCount;
    private int bufferedCount;
    private boolean isReadSkipped;

    @ParameterizedTest
    @ValueSource(strings = {"read", "clear"})
    void holdsEntriesOfFewCollectionsInBurst(String command) {
        int keyCount = 100;
        int entryCount = 1000;
        int pageEntryCount = 20;
        TaskScenario scenario = startScenario(
                new TaskLimits(MEBIBYTE, 256 << 10, 1 << 24, 1 << 24, 1000, 0, 0),
                new TaskTiming(1_000_000, 1_000_000, 0, 0, 20_000_000, 3, pageEntryCount),
                new EffectBudget(Long.MAX_VALUE, 1, LARGE_HEAP_BYTES));
        IntStream.range(0, keyCount).forEach(key -> scenario.sendEvent("key " + key, 0, "put " + entryCount + " 1"));
        scenario.commitInput();
        scenario.cluster.startAttempt(1);
        IntStream.range(0, 5000).forEach(key -> scenario.sendEvent("empty " + key, 0, "clear"));
        scenario.commitInput();
        FakeStateClient client = scenario.cluster.getHosts().get(0).client;
        long oldRequestCount = client.getRequestCount();

        for (int key = 0; key < keyCount; key++) {
            scenario.sendEvent("key " + key, 0, command);
            scenario.sendEvent("key " + key, 0, "marker");
        }
        scenario.runUntil(() -> {
            long scannedCount = (client.getRequestCount() - oldRequestCount) * pageEntryCount;
            assertThat(scannedCount - (long) markerCount * entryCount).isLessThan(keyCount * entryCount / 5);
            return markerCount == keyCount;
        });
        scenario.commitInput();

        boolean isRead = command.equals("read");
        assertThat(scenario.outputs).hasSize(isRead ? keyCount : 0).allMatch(("size " + entryCount)::equals);
        assertThat(scenario.readStoredEntries()).hasSize(isRead ? keyCount * entryCount : 0);
    }

    @Test
    void clearsLargeCollectionWithoutCachingItsDeletes() {
        int entryCount = 100_000;
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, LARGE_HEAP_BYTES));
        scenario.sendEvent("key", 0, "put " + entryCount + " 1");
        scenario.commitInput();
        scenario.cluster.startAttempt(1);
        scenario.cluster.simulation.runFor(Duration.ofMillis(100));
        Gauge cacheBytes = getCacheGauge(scenario);

        List.of("get 1", "clear", "get 1", "get 2", "read", "put 1 7 2", "get 2", "read")
                .forEach(command -> scenario.sendEvent("key", 0, command));
        scenario.runUntil(() -> scenario.outputs.size() > 1);
        assertThat(cacheBytes.value()).isLessThan(10.0 * entryCount);
        List.of("get 2", "get 3", "read").forEach(command -> scenario.sendEvent("key", 0, command));
        scenario.commitInput();

        assertThat(scenario.outputs)
                .containsExactly(
                        "length 1", "absent", "absent", "size 0", "length 7", "size 1", "length 7", "absent", "size 1");
        assertThat(scenario.readStoredEntries()).hasSize(1);
    }

    @Test
    void clearsCollectionWhoseDeletesExceedWriteLimit() {
        String key = "x".repeat(16_000);
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, LARGE_HEAP_BYTES));
        for (int index = 0; index < 3; index++) {
            scenario.sendEvent(key, 0, "put 5700 1 " + 5700 * index);
            scenario.commitInput();
        }

        scenario.sendEvent(key, 0, "clear");
        scenario.commitInput();

        assertThat(scenario.outputs).isEmpty();
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    @Test
    void rollsBackBurstOfRecordsThatSetManyTimers() {
        TaskScenario scenario = startScenario(new EffectBudget(MEBIBYTE, 1, LARGE_HEAP_BYTES));
        IntStream.range(0, 5000).forEach(key -> scenario.sendEvent("cheap " + key, 0, "marker"));
        IntStream.range(0, 200).forEach(key -> scenario.sendEvent("key " + key, 0, "timers 100 200"));

        assertThat(scenario.runUntilFailure().message()).contains("OverloadException");
    }

    @Test
    void stopsScanOfClearAtWriteLimit() {
        int pageEntryCount = 1000;
        TaskScenario scenario = startScenario(
                TaskScenario.DEFAULT_LIMITS,
                new TaskTiming(1_000_000, 1_000_000, 0, 0, 20_000_000, 3, pageEntryCount),
                new EffectBudget(Long.MAX_VALUE, 1, LARGE_HEAP_BYTES));
        scenario.sendEvent("key", 0, "put 100000 1");
        scenario.commitInput();
        scenario.cluster.effectBudget = new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE);
        scenario.cluster.startAttempt(1);
        scenario.sendEvent("key", 0, "clear");

        scenario.commitInput();

        assertThat(countRequests(scenario) * pageEntryCount).isLessThan(60_000);
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    @ParameterizedTest(name = "isCached={0}")
    @ValueSource(booleans = {false, true})
    void clearsCollectionWhoseKeysExceedQuarterOfHeap(boolean isCached) {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE));
        String key = "x".repeat(200);
        scenario.sendEvent(key + "y", 0, "put 1 1");
        for (int index = 0; index < 10; index++) {
            scenario.sendEvent(key, 0, "put 200 1 " + 200 * index);
            scenario.commitInput();
        }
        if (!isCached) {
            scenario.cluster.startAttempt(1);
        }

        List.of("put 1 5 5000", "get 1999", "clear", "get 1999", "get 1998", "get 5000", "read", "put 1 7 1997", "read")
                .forEach(command -> scenario.sendEvent(key, 0, command));
        scenario.commitInput();
        List.of("get 1999", "get 1997").forEach(command -> scenario.sendEvent(key, 0, command));
        scenario.sendEvent(key + "y", 0, "get 0");
        scenario.commitInput();

        assertThat(scenario.outputs)
                .startsWith("length 1", "absent", "absent", "absent", "size 0", "size 1")
                .hasSize(9);
        assertThat(scenario.outputs.subList(6, 9)).containsExactlyInAnyOrder("absent", "length 7", "length 1");
        assertThat(scenario.readStoredEntries()).hasSize(2);
    }

    @Test
    void namesRecordWhoseReadsExceedSmallHeap() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE));
        scenario.sendEvent("key", 0, "get-each 3000");
        scenario.sendEvent("key", 0, "get-each 3000");
        scenario.commitInput();
        scenario.sendEvent("key", 0, "get-each 4000");

        Failure failure = scenario.runUntilFailure();

        assertThat(failure.offset()).isEqualTo(2);
        assertThat(failure.message()).contains("One record or timer reads");
    }

    @Test
    void namesRecordWhoseSmallEntriesExceedSmallHeap() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE));
        scenario.sendEvent("key", 0, "put 4000 1");
        scenario.commitInput();
        scenario.sendEvent("key", 0, "put 15000 1");

        Failure failure = scenario.runUntilFailure();

        assertThat(failure.offset()).isEqualTo(1);
        assertThat(failure.message()).contains("entries and timers");
    }

    @ParameterizedTest
    @ValueSource(strings = {"timers 1000 16000", "put 1 100000 16"})
    void namesRecordThatExceedsWriteLimitTogetherWithTimers(String lastCommand) {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, LARGE_HEAP_BYTES));
        scenario.sendEvent("key", 0, "put 16 16000000");
        scenario.sendEvent("key", 0, "timers 880 14000");
        scenario.sendEvent("key", 0, lastCommand);

        Failure failure = scenario.runUntilFailure();

        assertThat(failure.offset()).isEqualTo(2);
        assertThat(failure.message()).contains("The records of one checkpoint write");
    }

    @Test
    void namesRecordWhoseBufferedOutputExceedsSmallHeap() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE));
        scenario.sendEvent("key", 0, "buffer 100 1000 100000");
        scenario.sendEvent("key", 0, "buffer 10000 1000 0");

        Failure failure = scenario.runUntilFailure();

        assertThat(failure.offset()).isEqualTo(1);
        assertThat(failure.message()).contains("a third of the worker's heap");
        assertThat(bufferedCount).isBetween(300, 500);
    }

    @Test
    void namesReadOfCollectionThatExceedsHeapWithoutDiscardingIt() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE));
        IntStream.range(0, 6).forEach(index -> scenario.sendEvent("large", 0, "put 100 1000 " + 100 * index));
        scenario.commitInput();
        scenario.sendEvent("large", 0, "read");

        Failure failure = scenario.runUntilFailure();

        assertThat(failure.offset()).isEqualTo(6);
        assertThat(failure.message()).contains("half of the worker's heap");
        assertThat(scenario.outputs).isEmpty();
    }

    @Test
    void clearsCollectionWhoseReadHasExceededHeap() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE));
        IntStream.range(0, 6).forEach(index -> scenario.sendEvent("large", 0, "put 100 1000 " + 100 * index));
        scenario.commitInput();
        List.of("read-unless-skipped", "clear", "read").forEach(command -> scenario.sendEvent("large", 0, command));
        assertThat(scenario.runUntilFailure().offset()).isEqualTo(6);
        assertThat(scenario.readStoredEntries()).hasSize(600);

        isReadSkipped = true;
        scenario.cluster.startAttempt(1);
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("size 0");
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    @Test
    void commitsNoPartOfClearWhoseReservationIsRefused() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE));
        String key = "x".repeat(200);
        for (int index = 0; index < 5; index++) {
            scenario.sendEvent(key, 0, "put 200 1 " + 200 * index);
            scenario.commitInput();
        }
        scenario.sendEvent("large", 0, "put 1 200000");
        scenario.sendEvent(key, 0, "clear");

        assertThat(scenario.runUntilFailure().message()).contains("together exceed");
        assertThat(scenario.readStoredEntries()).hasSize(1000);

        scenario.cluster.startAttempt(1);
        scenario.commitInput();
        assertThat(scenario.readStoredEntries()).hasSize(1);
    }

    @Test
    void emptiesCacheForLargeRecord() {
        long heapBytes = 64L * MEBIBYTE;
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, heapBytes));
        IntStream.range(0, 4000).forEach(key -> scenario.sendEvent("key " + key, 0, "put 1 1000"));
        scenario.commitInput();
        scenario.cluster.simulation.runFor(Duration.ofSeconds(1));
        Gauge cacheBytes = getCacheGauge(scenario);
        assertThat(cacheBytes.value()).isGreaterThan(3.0 * MEBIBYTE);

        // Output needs a reservation too, and adds nothing to the cache.
        scenario.sendEvent("large", 0, "emit 9 " + MEBIBYTE);
        scenario.commitInput();

        assertThat(cacheBytes.value()).isLessThan((double) MEBIBYTE);
    }

    /** The first case exceeds the limit on entries if each call counts, and the second that of a record's bytes. */
    @ParameterizedTest
    @CsvSource({"1,20000,0", "4096,20000,16000"})
    void countsRepeatedTimerChangeOnce(long heapMebibytes, int repeatCount, int tagLength) {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, heapMebibytes * MEBIBYTE));
        scenario.sendEvent("key", 0, "repeat-timers %d %d".formatted(repeatCount, tagLength));
        scenario.sendEvent("key", 10, "marker");

        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("timer 1", "timer 3");
    }

    @Test
    void admitsFewRecordsOfUnknownCostOnSmallHeap() {
        long budgetBytes = 64 * MEBIBYTE;
        TaskScenario scenario = startScenario(new EffectBudget(budgetBytes, 2, 6 * budgetBytes));
        Gauge cacheBytes = getCacheGauge(scenario);

        IntStream.range(0, 8).forEach(key -> scenario.sendEvent("key " + key, 0, "put 10 " + MEBIBYTE));

        scenario.runUntil(() -> {
            assertThat(cacheBytes.value()).isLessThan((double) budgetBytes);
            return scenario.cluster.getPositions().get(0).offset() == 8;
        });
    }

    @Test
    void deadLettersRecordAboveOutputLimit() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, LARGE_HEAP_BYTES));
        scenario.sendEvent("key", 0, "emit 33 16000000");
        scenario.sendEvent("key", 0, "read");

        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("dead 0", "size 0");
    }

    @Test
    void deadLettersRecordAboveWriteLimit() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, LARGE_HEAP_BYTES));
        scenario.sendEvent("key", 0, "put 1 1");
        scenario.sendEvent("key", 0, "put 18 16000000");
        scenario.sendEvent("key", 0, "read");
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("dead 1", "size 1");
    }

    @Test
    void namesRecordThatExceedsWriteLimitTogetherWithEarlierOnes() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, LARGE_HEAP_BYTES));
        IntStream.range(0, 6).forEach(index -> scenario.sendEvent("key", 0, "put 3 16000000 " + 3 * index));

        Failure failure = scenario.runUntilFailure();

        assertThat(failure.offset()).isEqualTo(5);
        assertThat(failure.message()).contains("above the limit of 268435456");

        scenario.cluster.startAttempt(1);
        scenario.commitInput();
        assertThat(scenario.outputs).isEmpty();
        assertThat(scenario.cluster.getPositions().get(0).offset()).isEqualTo(6);
    }

    @Test
    void rollsBackOnceIfFirstRecordsEachWriteSeveralLargeValues() {
        long budgetBytes = 128 * MEBIBYTE;
        TaskScenario scenario = startScenario(new EffectBudget(budgetBytes, 1, LARGE_HEAP_BYTES));
        IntStream.range(0, 6).forEach(key -> scenario.sendEvent("key " + key, 0, "put 3 16000000"));

        Failure failure = scenario.runUntilFailure();
        assertThat(failure.message()).contains("OverloadException");

        scenario.cluster.startAttempt(1);
        scenario.runUntil(() -> !scenario.cluster
                .getHosts()
                .get(0)
                .registry
                .find("keylane.task.cache.bytes")
                .gauges()
                .isEmpty());
        Gauge cacheBytes = getCacheGauge(scenario);
        scenario.runUntil(() -> {
            assertThat(cacheBytes.value()).isLessThan((double) budgetBytes);
            return scenario.cluster.getPositions().get(0).offset() == 6;
        });
    }

    @Test
    void namesValidRecordThatExceedsSmallHeapWithoutDiscardingIt() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE));
        scenario.sendEvent("key", 0, "put 1 1");
        scenario.sendEvent("key", 0, "put 300 1000");

        Failure failure = scenario.runUntilFailure();

        assertThat(failure.offset()).isEqualTo(1);
        assertThat(failure.message()).contains("a quarter of the worker's heap");
        assertThat(scenario.outputs).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void countsOverwrittenEntryOnceInWriteLimit(int scale) {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, (long) scale * MEBIBYTE));
        scenario.sendEvent("key", 0, "overwrite " + scale);
        scenario.sendEvent("key", 0, "sum");
        scenario.commitInput();

        assertThat(scenario.outputs)
                .containsExactly(
                        "sum " + scale * IntStream.range(1900, 2000).sum(),
                        "sum " + scale * IntStream.range(1900, 2000).sum());
    }

    @ParameterizedTest
    @ValueSource(strings = {"emit 300 1000", "multiply 3000"})
    void namesRecordWhoseOutputExceedsSmallHeap(String command) {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE));
        scenario.sendEvent("key", 0, "emit 100 1000");
        scenario.sendEvent("key", 0, "multiply 500");
        scenario.sendEvent("key", 0, "multiply 500");
        scenario.sendEvent("key", 0, command);

        Failure failure = scenario.runUntilFailure();

        assertThat(failure.offset()).isEqualTo(3);
        assertThat(failure.message()).contains("a sixth of the worker's heap");
    }

    @ParameterizedTest
    @CsvSource({"emit 10 16000000,emit 8 16000000", "emit 17 15775000,emit 1 200000"})
    void namesRecordWhoseOutputExceedsMessageTogetherWithEarlierEffects(String secondCommand, String lastCommand) {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, LARGE_HEAP_BYTES));
        scenario.sendEvent("key", 0, "put 16 16000000");
        scenario.sendEvent("key", 0, secondCommand);
        scenario.sendEvent("key", 0, lastCommand);

        Failure failure = scenario.runUntilFailure();

        assertThat(failure.offset()).isEqualTo(2);
        assertThat(failure.message()).contains("The records of one task and checkpoint emit");
    }

    @Test
    void separatesFirstLargeRecordsOfDifferentTasks() {
        long heapBytes = 192L * MEBIBYTE;
        TaskScenario scenario = startScenario(new EffectBudget(heapBytes / 6, 4, heapBytes));
        scenario.cluster.setFailureListener(
                failure -> scenario.cluster.simulation.schedule(0, () -> scenario.cluster.startAttempt(4)));
        scenario.cluster.startAttempt(4);
        IntStream.range(0, 6).forEach(key -> scenario.sendEvent("key " + key, 0, "put 45 " + MEBIBYTE));
        AtomicLong maxChargedBytes = new AtomicLong();

        scenario.runUntil(() -> {
            maxChargedBytes.accumulateAndGet(scenario.cluster.effectBudget.addBytes(0), Math::max);
            return scenario.cluster.getPositions().get(0).offset() == 6;
        });

        assertThat(maxChargedBytes.get()).isLessThan(heapBytes / 3);
    }

    @Test
    void reservesNoMemoryForOverwrittenEntries() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, 192L * MEBIBYTE));
        scenario.sendEvent("first", 0, "overwrite 20");
        scenario.sendEvent("second", 0, "overwrite 20");

        scenario.commitInput();

        assertThat(scenario.outputs).hasSize(2);
    }

    @Test
    void namesRecordWhosePagesExceedHeapTogether() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE));
        IntStream.range(0, 3).forEach(index -> scenario.sendEvent("key", 0, "put 100 1000 " + 100 * index));
        scenario.sendEvent("key", 0, "read");
        scenario.commitInput();
        scenario.sendEvent("key", 0, "read-twice");

        Failure failure = scenario.runUntilFailure();

        assertThat(failure.offset()).isEqualTo(4);
        assertThat(failure.message()).contains("half of the worker's heap");
        assertThat(scenario.outputs).containsExactly("size 300");
    }

    @Test
    void namesRecordWhoseTimersExceedSmallHeap() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE));
        scenario.sendEvent("key", 0, "timers 100 1000");
        scenario.sendEvent("key", 0, "timers 300 1000");

        Failure failure = scenario.runUntilFailure();

        assertThat(failure.offset()).isEqualTo(1);
        assertThat(failure.message()).contains("a quarter of the worker's heap");
    }

    @Test
    void pausesAtTaskPartOfSmallHeapWhileNoCheckpointCompletes() {
        int outputBytes = 3900;
        int taskCount = 8;
        long budgetBytes = 8L * MEBIBYTE;
        long hourNanos = Duration.ofHours(1).toNanos();
        TaskScenario scenario = new TaskScenario(
                this::addOperator, TaskScenario.DEFAULT_LIMITS, new TaskTiming(0, 0, 0, 0, hourNanos, 0, 1000));
        scenario.cluster.effectBudget = new EffectBudget(budgetBytes, taskCount, LARGE_HEAP_BYTES);
        scenario.cluster.startAttempt(1);
        IntStream.range(0, 2000).forEach(key -> scenario.sendEvent("key " + key, 0, "emit 1 " + outputBytes));

        scenario.cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat((2000 - scenario.input.countUnreadOffsets()) * outputBytes)
                .isPositive()
                .isLessThan(budgetBytes / taskCount);
    }

    @Test
    void countsHeapOfSmallSortedEntriesWhileNoCheckpointCompletes() {
        int recordCount = 1000;
        int entryCount = 100;
        long budgetBytes = 2L * MEBIBYTE;
        TaskScenario scenario = startScenario(
                TaskScenario.DEFAULT_LIMITS,
                new TaskTiming(0, 0, 0, 0, Duration.ofHours(1).toNanos(), 0, 1000),
                new EffectBudget(budgetBytes, 1, LARGE_HEAP_BYTES));
        scenario.sendEvent("key", 0, "read");
        scenario.cluster.simulation.runFor(Duration.ofSeconds(1));
        IntStream.range(0, recordCount).forEach(key -> scenario.sendEvent("key " + key, 0, "put " + entryCount + " 1"));

        scenario.cluster.simulation.runFor(Duration.ofSeconds(10));

        long writtenCount = (recordCount - scenario.input.countUnreadOffsets()) * entryCount;
        assertThat(writtenCount).isPositive().isLessThan(budgetBytes / 256);
    }

    @Test
    void releasesBuffersOfLargeOutput() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, LARGE_HEAP_BYTES));
        scenario.sendEvent("key", 0, "emit 20 " + MEBIBYTE);
        scenario.commitInput();
        scenario.outputs.clear();
        HeapSizeEstimator estimator = new HeapSizeEstimator();

        estimator.addObject(scenario.cluster.getHosts());

        assertThat(estimator.getByteCount()).isBetween(1L << 10, 10L * MEBIBYTE);
    }

    @Test
    void decodesLargePageOnlyOnce() {
        TaskScenario scenario = startScenario(new EffectBudget(Long.MAX_VALUE, 1, MEBIBYTE));
        scenario.sendEvent("key", 0, "put 100 1000");
        scenario.sendEvent("key", 0, "get-twice");
        scenario.sendEvent("key", 0, "put 100 1000 100");
        scenario.sendEvent("key", 0, "get-twice");

        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("size 100, shared false", "size 200, shared true");
    }

    @Test
    void collectsLargeCollectionsOfDifferentTasksOneAfterAnother() {
        int keyCount = 8;
        int entryCount = 1000;
        int pageEntryCount = 20;
        TaskScenario scenario = startScenario(
                TaskScenario.DEFAULT_LIMITS,
                new TaskTiming(1_000_000, 1_000_000, 0, 0, 20_000_000, 3, pageEntryCount),
                new EffectBudget(Long.MAX_VALUE, 1, LARGE_HEAP_BYTES));
        IntStream.range(0, keyCount).forEach(key -> scenario.sendEvent("key " + key, 0, "put " + entryCount + " 1"));
        scenario.commitInput();
        scenario.cluster.effectBudget = new EffectBudget(1024, 1, LARGE_HEAP_BYTES);
        scenario.cluster.setFailureListener(
                failure -> scenario.cluster.simulation.schedule(0, () -> scenario.cluster.startAttempt(4)));
        scenario.cluster.startAttempt(4);
        scenario.cluster.simulation.runFor(Duration.ofMillis(100));
        long oldRequestCount = countRequests(scenario);

        for (int key = 0; key < keyCount; key++) {
            scenario.sendEvent("key " + key, 0, "read-marker");
        }
        scenario.runUntil(() -> markerCount == 1);

        assertThat((countRequests(scenario) - oldRequestCount) * pageEntryCount).isLessThan(entryCount * 3 / 2);
        scenario.commitInput();
        assertThat(scenario.outputs).hasSize(keyCount).containsOnly("size " + entryCount);
    }

    @Test
    void shrinksCacheWhileLargeCollectionIsCollected() {
        TaskScenario scenario = startScenario(
                TaskScenario.DEFAULT_LIMITS,
                new TaskTiming(1_000_000, 1_000_000, 0, 0, 20_000_000, 3, 1),
                new EffectBudget(8L * MEBIBYTE, 1, LARGE_HEAP_BYTES));
        for (int index = 0; index < 20; index++) {
            scenario.sendEvent("key", 0, "put 1 " + MEBIBYTE + " " + index);
            scenario.commitInput();
        }
        Gauge cacheBytes = getCacheGauge(scenario);
        assertThat(cacheBytes.value()).isGreaterThan(12.0 * MEBIBYTE);

        scenario.sendEvent("key", 0, "read-marker");
        scenario.runUntil(() -> markerCount == 1);

        assertThat(cacheBytes.value()).isLessThan(6.0 * MEBIBYTE);
    }

    private static long countRequests(TaskScenario scenario) {
        return scenario.cluster.getHosts().stream()
                .mapToLong(host -> host.client.getRequestCount())
                .sum();
    }

    private static Gauge getCacheGauge(TaskScenario scenario) {
        return scenario.cluster
                .getHosts()
                .get(0)
                .registry
                .get("keylane.task.cache.bytes")
                .gauge();
    }

    private TaskScenario startScenario(EffectBudget budget) {
        return startScenario(TaskScenario.DEFAULT_LIMITS, TaskTiming.DEFAULT, budget);
    }

    private TaskScenario startScenario(TaskLimits limits, TaskTiming timing, EffectBudget budget) {
        TaskScenario scenario = new TaskScenario(this::addOperator, limits, timing);
        ReplayMarks marks = new ReplayMarks();
        scenario.cluster.replayMarks = () -> marks;
        scenario.cluster.effectBudget = budget;
        scenario.cluster.startAttempt(1);
        scenario.cluster.simulation.runFor(Duration.ofMillis(100));
        return scenario;
    }

    private DataStream<String> addOperator(DataStream<Event> events) {
        DataStream<String> results = events.flatMap(TaskMemoryTest::multiplyEvent)
                .flatMap(this::emitPaddedEvents)
                .keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                .withDeadLetters(DEAD, exception -> true)
                .process("operator", new LambdaFunction<String>(List.of(MAP), this::processCommand));
        return results.union(results.getSideOutput(DEAD).map(letter -> "dead " + letter.offset()));
    }

    private static void multiplyEvent(Event event, Output<Event> output) {
        int count = event.text().startsWith("multiply")
                ? Integer.parseInt(event.text().split(" ", -1)[1])
                : 1;
        IntStream.range(0, count).forEach(index -> output.emit(event));
    }

    /** The arguments of "buffer" are the event count, the size of each, and the garbage that is allocated for each. */
    private void emitPaddedEvents(Event event, Output<Event> output) {
        List<String> words = List.of(event.text().split(" "));
        if (!words.get(0).equals("buffer")) {
            output.emit(event);
            return;
        }
        int textLength = Integer.parseInt(words.get(2));
        for (int index = 0; index < Integer.parseInt(words.get(1)); index++) {
            String text = "x".repeat(textLength + Integer.parseInt(words.get(3)));
            output.emit(new Event(event.key(), 0, text.substring(0, textLength)));
            bufferedCount++;
        }
    }

    /** The arguments of "put" are the entry count, the size of a value and optionally the first map key. */
    private Callback<String> processCommand(Event event, StateReader reader) {
        List<String> words = List.of(event.text().split(" "));
        return switch (words.get(0)) {
            case "put" ->
                context -> {
                    int firstKey = words.size() > 3 ? Integer.parseInt(words.get(3)) : 0;
                    byte[] value = new byte[Integer.parseInt(words.get(2))];
                    IntStream.range(0, Integer.parseInt(words.get(1)))
                            .forEach(index -> context.put(MAP, firstKey + index, value));
                };
            case "overwrite" ->
                context -> {
                    for (int index = 0; index < 2000; index++) {
                        context.put(MAP, index % 100, new byte[index * Integer.parseInt(words.get(1))]);
                        if (index == 50) {
                            context.read(MAP, 0);
                        }
                    }
                    context.continueWith(sumValueLengths(context));
                };
            case "get" -> {
                StateFuture<byte[]> value = reader.read(MAP, Integer.parseInt(words.get(1)));
                yield context -> context.emit(value.get() == null ? "absent" : "length " + value.get().length);
            }
            case "get-each" -> {
                IntStream.range(0, Integer.parseInt(words.get(1))).forEach(index -> reader.read(MAP, index));
                yield context -> {};
            }
            case "sum" -> sumValueLengths(reader);
            case "read" -> {
                CollectionFuture<List<Map.Entry<Integer, byte[]>>> entries = reader.readAll(MAP);
                yield context -> context.emit("size " + entries.get().size());
            }
            case "read-marker" -> {
                CollectionFuture<List<Map.Entry<Integer, byte[]>>> entries = reader.readAll(MAP);
                yield context -> {
                    markerCount++;
                    context.emit("size " + entries.get().size());
                };
            }
            case "read-twice" -> {
                CollectionFuture<List<Map.Entry<Integer, byte[]>>> first = reader.readAll(MAP);
                CollectionFuture<List<Map.Entry<Integer, byte[]>>> second = reader.readAll(MAP);
                yield context -> context.emit(
                        "size " + (first.get().size() + second.get().size()));
            }
            case "get-twice" -> {
                CollectionFuture<List<Map.Entry<Integer, byte[]>>> entries = reader.readAll(MAP);
                yield context -> {
                    byte[] firstValue = entries.get().get(0).getValue();
                    List<Map.Entry<Integer, byte[]>> again = entries.get();
                    context.emit("size %d, shared %b"
                            .formatted(again.size(), again.get(0).getValue() == firstValue));
                };
            }
            case "emit" ->
                context -> {
                    String text = "x".repeat(Integer.parseInt(words.get(2)));
                    IntStream.range(0, Integer.parseInt(words.get(1))).forEach(index -> context.emit(text));
                };
            case "timers" ->
                context -> {
                    String padding = "x".repeat(Integer.parseInt(words.get(2)));
                    IntStream.range(0, Integer.parseInt(words.get(1)))
                            .forEach(index -> context.setTimer(1000, index + padding));
                };
            case "repeat-timers" ->
                context -> {
                    String tag = "x".repeat(Integer.parseInt(words.get(2)));
                    context.setTimer(1, tag);
                    context.setTimer(2, tag);
                    context.deleteTimer(3, tag);
                    context.deleteTimer(2, tag);
                    IntStream.range(0, Integer.parseInt(words.get(1))).forEach(index -> context.setTimer(3, tag));
                };
            case "read-unless-skipped" ->
                isReadSkipped ? context -> {} : processCommand(new Event(event.key(), 0, "read"), reader);
            case "clear" -> context -> context.clear(MAP);
            default -> context -> markerCount += context.isSpeculative() ? 0 : 1;
        };
    }

    private static Callback<String> sumValueLengths(StateReader reader) {
        CollectionFuture<List<Map.Entry<Integer, byte[]>>> entries = reader.readAll(MAP);
        return context -> context.emit("sum "
                + entries.get().stream()
                        .mapToInt(entry -> entry.getValue().length)
                        .sum());
    }
}
