package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources, both kinds of timers and chained operators wait for their consumers, and do not starve each other. */
class BackpressureScenarioTest {
    private static final int PARTITION_COUNT = 4;
    private static final long TIMER_MILLIS = 1000;

    private CustomJobCluster cluster =
            new CustomJobCluster(new ScriptedFunction(), PARTITION_COUNT, StorageSettings.DEFAULT);
    private Duration callTime = Duration.ofMillis(100);
    private int callCount;

    /** If positive, the time of all timers of the command "processing-timer". */
    private long processingTimerMillis;

    @Test
    void readsBacklogWhileProcessingTimersStayOverdue() {
        appendRecords(1000, "polled-", "poll");
        startWorkers(1);
        cluster.commitInput();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertReadsDespiteLag();
    }

    @Test
    void readsBacklogWhileEventTimersStayOverdue() {
        appendRecords(2000, "key-", "timer:call");
        startWorkers(1);
        cluster.commitInput();
        advanceWatermark(TIMER_MILLIS);
        cluster.runUntil(() -> callCount > 200);

        assertReadsDespiteLag();
    }

    @ParameterizedTest
    @ValueSource(strings = {"timer:call", "processing-timer:call"})
    void completesCheckpointsDuringTimersOfSlowKey(String command) {
        appendRecords(5000, "key-", "timer:");
        startWorkers(1);
        advanceWatermark(TIMER_MILLIS);
        cluster.commitInput();

        IntStream.range(0, 200).forEach(index -> cluster.input.appendRecord(0, new Event("slow", 2000, command)));
        advanceWatermark(2000 + TIMER_MILLIS);

        assertThat(measureLongestCheckpointGap(() -> callCount >= 200)).isLessThan(Duration.ofSeconds(3));
        assertThat(getAttempt()).isEqualTo(1);
    }

    @Test
    void runsSlowKeysSideBySideIfEachHasManyTimersOfOneTime() {
        callTime = Duration.ofMillis(10);
        IntStream.range(0, 4000)
                .forEach(index -> cluster.input.appendRecord(0, new Event("key-" + index % 80, 0, "timer:call")));
        startWorkers(1);
        cluster.commitInput();

        advanceWatermark(TIMER_MILLIS);

        // One key after another would take 20 s on each of the two tasks.
        cluster.simulation.runUntil(() -> callCount >= 4000, Duration.ofSeconds(7));
    }

    @ParameterizedTest(name = "timersPerKey={0}")
    @ValueSource(ints = {17, 18})
    void runsSlowKeysConcurrentlyIfTimersSlightlyExceedInitialBound(int timersPerKey) {
        int keyCount = 200;
        int timerCount = keyCount * timersPerKey;
        cluster.function = new ScriptedFunction(1000);
        IntStream.range(0, timerCount)
                .forEach(index -> cluster.input.appendRecord(0, new Event("key-" + index % keyCount, 0, "timer:call")));
        startWorkers(1);
        cluster.commitInput();

        advanceWatermark(TIMER_MILLIS);

        // If each key blocked the others for one call, each of the two tasks would take 10 s.
        cluster.simulation.runUntil(() -> callCount >= timerCount, Duration.ofSeconds(8));
        assertThat(getAttempt()).isEqualTo(1);
    }

    @ParameterizedTest(name = "{0} keyCount={1} timersPerKey={2}")
    @CsvSource({"timer:call,40,50", "timer:call,4,150", "processing-timer:call,40,50", "processing-timer:call,4,150"})
    void runsSlowKeysConcurrentlyIfTimersExceedDrainTime(String command, int keyCount, int timersPerKey) {
        cluster.function = new ScriptedFunction(1000);
        int timerCount = keyCount * timersPerKey;
        processingTimerMillis = SimulatedNode.START_EPOCH_MILLIS + 5000;
        IntStream.range(0, timerCount)
                .forEach(index -> cluster.input.appendRecord(0, new Event("key-" + index % keyCount, 0, command)));
        startWorkers(1);
        cluster.commitInput();
        advanceWatermark(TIMER_MILLIS);
        cluster.runUntil(() -> callCount > 0);
        long startNanos = cluster.simulation.getNanos();

        assertThat(measureLongestCheckpointGap(() -> callCount >= timerCount)).isLessThan(Duration.ofSeconds(3));

        assertThat(Duration.ofNanos(cluster.simulation.getNanos() - startNanos))
                .isLessThan(callTime.multipliedBy(timersPerKey).plusSeconds(8));
        assertThat(callCount).isEqualTo(timerCount);
        assertThat(getAttempt()).isEqualTo(1);
    }

    @Test
    void runsSlowKeysConcurrentlyIfTheirTimersHaveSuccessiveTimes() {
        cluster.function = new ScriptedFunction(1000);
        IntStream.range(0, 5000)
                .forEach(index ->
                        cluster.input.appendRecord(0, new Event("key-" + index / 50, index / 50, "timer:call")));
        startWorkers(1);
        cluster.commitInput();

        advanceWatermark(2 * TIMER_MILLIS);

        // One key after another would take 250 s on each of the two tasks.
        cluster.simulation.runUntil(() -> callCount >= 5000, Duration.ofSeconds(25));
        assertThat(getAttempt()).isEqualTo(1);
    }

    @Test
    void completesCheckpointsDuringInterleavedTimersOfSlowKeys() {
        cluster.function = new ScriptedFunction(1000);
        IntStream.range(0, 2000)
                .forEach(index -> cluster.input.appendRecord(0, new Event("key-" + index % 20, index, "timer:call")));
        startWorkers(1);
        cluster.commitInput();

        advanceWatermark(3 * TIMER_MILLIS);

        assertThat(measureLongestCheckpointGap(() -> callCount >= 2000)).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void requestsCheckpointsWhileTimersWaitForChainedOperator() {
        cluster = new CustomJobCluster(
                new ScriptedFunction(),
                PARTITION_COUNT,
                StorageSettings.DEFAULT,
                new CoordinatorSettings.Checkpoints(Duration.ofSeconds(1), Duration.ofSeconds(5), 8));
        cluster.chainedFunction = new ScriptedFunction();
        appendRecords(10_000, "key-", "timer:emit:emit:");
        startWorkers(1);
        cluster.commitInput();
        advanceWatermark(TIMER_MILLIS);
        cluster.runUntil(() -> !cluster.getOutputs().isEmpty());

        // The limit of the chained operator needs ten checkpoints to double from 8 to 10,000.
        cluster.simulation.runUntil(() -> cluster.getOutputs().size() == 10_000, Duration.ofSeconds(3));
    }

    @Test
    void firesEventTimersWhileOneKeyHasManyProcessingTimers() {
        callTime = Duration.ofMillis(20);
        IntStream.range(0, 2500)
                .forEach(index -> cluster.input.appendRecord(0, new Event("slow", 0, "processing-timer:call")));
        // A preceding slow key of the same task could raise the bound of processing-time timers alone.
        IntStream.range(0, 8).forEach(key -> IntStream.range(0, 100)
                .forEach(
                        index -> cluster.input.appendRecord(0, new Event("other-" + key, 0, "processing-timer:call"))));
        cluster.input.appendRecord(0, new Event("slow", 0, "timer:emit:first"));
        cluster.input.appendRecord(0, new Event("slow", 1, "timer:emit:second"));
        startWorkers(1);
        cluster.runUntil(() -> callCount > 1300);

        advanceWatermark(2 * TIMER_MILLIS);

        // The processing-time timers take 40 s more.
        cluster.simulation.runUntil(() -> cluster.getOutputs().contains("second"), Duration.ofSeconds(5));
    }

    @Test
    void raisesCreditWithinFewCheckpointsIfChainedOperatorGetsNoRecords() {
        cluster.chainedFunction = new ScriptedFunction();
        IntStream.range(0, 2000).forEach(index -> cluster.input.appendRecord(0, new Event("key-" + index, 0, "")));
        startWorkers(2);

        cluster.commitInput();

        assertThat(cluster.getJobRecord().getCompleted().epoch()).isLessThan(30);
    }

    /** The source's task owns none of the keys in some of these cases, and so cannot measure the first operator. */
    @ParameterizedTest(name = "key={0}")
    @ValueSource(strings = {"a", "b", "c", "d"})
    void raisesCreditWithinFewCheckpointsIfOneKeyEmitsNothingToChainedOperator(String key) {
        cluster.chainedFunction = new ScriptedFunction();
        IntStream.range(0, 2000).forEach(index -> cluster.input.appendRecord(0, new Event(key, 0, "")));
        startWorkers(2);

        cluster.commitInput();

        assertThat(cluster.getJobRecord().getCompleted().epoch()).isLessThan(30);
    }

    @ParameterizedTest(name = "key={0}")
    @ValueSource(strings = {"a", "b", "c", "d"})
    void throttlesSourceIfOneKeyFeedsSlowChainedOperator(String key) {
        cluster.chainedFunction = new ScriptedFunction();
        IntStream.range(0, 5000).forEach(index -> cluster.input.appendRecord(0, new Event(key, 0, "emit:call")));
        startWorkers(2);
        cluster.runUntil(() -> callCount > 0);

        assertThat(measureLongestCheckpointGap(() -> callCount >= 400)).isLessThan(Duration.ofSeconds(4));
        assertThat(getAttempt()).isEqualTo(1);
    }

    @Test
    void raisesCreditWithinFewCheckpointsIfFewTasksOfChainedJobHavePartitions() {
        startChainWithOnePartition("");

        cluster.runUntil(
                () -> cluster.getJobRecord().getCompleted().epoch() >= 30 || cluster.countCommittedRecords() == 2000);

        assertThat(cluster.countCommittedRecords()).isEqualTo(2000);
    }

    @Test
    void throttlesOnlySourceIfManyTasksFeedSlowChainedOperator() {
        startChainWithOnePartition("call");

        assertThat(measureLongestCheckpointGap(() -> callCount >= 200)).isLessThan(Duration.ofSeconds(4));
        assertThat(getAttempt()).isEqualTo(1);
    }

    /** Has 32 tasks, and 2,000 records of which each emits {@code chainedCommand}. */
    private void startChainWithOnePartition(String chainedCommand) {
        cluster = new CustomJobCluster(
                new ScriptedFunction(), 1, StorageSettings.DEFAULT, CoordinatorSettings.Checkpoints.DEFAULTS, 32);
        cluster.tasksPerWorker = 16;
        cluster.chainedFunction = new ScriptedFunction();
        IntStream.range(0, 2000)
                .forEach(
                        index -> cluster.input.appendRecord(0, new Event("key-" + index, 0, "emit:" + chainedCommand)));
        startWorkers(2);
        cluster.runUntil(
                () -> cluster.getJobRecord() != null && cluster.getJobRecord().hasAttemptCompletedCheckpoint());
    }

    @Test
    void doesNotRollBackForCheapRecordsBehindSlowTimersOfTheirKey() {
        callTime = Duration.ofMillis(200);
        IntStream.range(0, 30).forEach(index -> cluster.input.appendRecord(0, new Event("busy", 0, "timer:call")));
        appendRecords(5000, "key-", "");
        startWorkers(1);
        cluster.commitInput();
        advanceWatermark(TIMER_MILLIS);
        cluster.runUntil(() -> callCount > 0);

        IntStream.range(0, 500).forEach(index -> cluster.input.appendRecord(0, new Event("busy", 0, "")));
        cluster.runUntil(() -> callCount >= 30);
        cluster.commitInput();

        assertThat(getAttempt()).isEqualTo(1);
    }

    @Test
    void doesNotRollBackForLateTimersOfOneRecord() {
        startWorkers(1);
        advanceWatermark(2 * TIMER_MILLIS);
        cluster.commitInput();
        cluster.simulation.runFor(Duration.ofSeconds(1));

        cluster.input.appendRecord(0, new Event("slow", 0, "timers:call"));
        cluster.commitInput();

        assertThat(callCount).isEqualTo(100);
        assertThat(getAttempt()).isEqualTo(1);
    }

    @Test
    void completesCheckpointsDuringChainOfSlowTimers() {
        cluster.input.appendRecord(0, new Event("slow", 0, "timer:repeat"));
        startWorkers(1);
        cluster.commitInput();

        advanceWatermark(400 * TIMER_MILLIS);

        assertThat(measureLongestCheckpointGap(() -> callCount >= 400)).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void prefetchesReadsOfHotKeyBehindOrdering() {
        var seenTexts = MapState.declare("seen-texts", Serializers.STRING, Serializers.LONG);
        var function = new KeyedFunction<String, Event, String>() {
            @Override
            public List<State<?>> getStates() {
                return List.of(seenTexts);
            }

            @Override
            public Callback<String> processRecord(String key, Event event, StateReader reader) {
                StateFuture<Long> stored = reader.read(seenTexts, event.text());
                return context -> {
                    context.put(seenTexts, event.text(), event.timeMillis());
                    context.emit(event.text() + " " + stored.get());
                };
            }
        };
        cluster.operatorFactory =
                events -> events.orderByEventTime(Event::timeMillis).process("operator", function);
        int recordCount = 4000;
        IntStream.range(0, recordCount)
                .forEach(index -> cluster.input.appendRecord(0, new Event("hot", index, "text-" + index / 2)));
        advanceWatermark(recordCount + 1);
        startWorkers(1);
        cluster.runUntil(() -> !cluster.getOutputs().isEmpty());

        // With one round trip per text, it takes over 10 s.
        cluster.simulation.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getOutputs())
                .filteredOn(output -> output.startsWith("text-"))
                .isEqualTo(IntStream.range(0, recordCount)
                        .mapToObj(index -> "text-" + index / 2 + " " + (index % 2 == 0 ? "null" : index - 1))
                        .toList());
    }

    @KnownIssue("Timers that are set below the watermark precede the key's next record, and so the barrier.")
    @Test
    void failsToCompleteCheckpointsDuringChainOfLateTimers() {
        startWorkers(1);
        advanceWatermark(100 * TIMER_MILLIS);
        cluster.commitInput();

        cluster.input.appendRecord(0, new Event("slow", 0, "timer:repeat"));
        Duration gap = measureLongestCheckpointGap(() -> callCount >= 100);

        assertThat(getAttempt()).isEqualTo(1);
        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(gap).isLessThan(Duration.ofSeconds(3)));
    }

    @KnownIssue("The cost of a record is unknown until it runs, so only a rollback removes an admitted burst.")
    @Test
    void failsToAvoidRollbackIfSlowKeyFollowsCheapRecords() {
        appendRecords(5000, "key-", "");
        startWorkers(1);
        cluster.commitInput();

        IntStream.range(0, 200).forEach(index -> cluster.input.appendRecord(0, new Event("slow", 0, "call")));
        cluster.commitInput();

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(getAttempt()).isEqualTo(1));
    }

    @ParameterizedTest(name = "workerCount={0}")
    @ValueSource(ints = {1, 2})
    void admitsEachBurstOfTimersAtRateOfChainedOperator(int workerCount) {
        cluster.chainedFunction = new ScriptedFunction();
        startWorkers(workerCount);
        for (int window = 1; window <= 2; window++) {
            long startMillis = window * 10L * TIMER_MILLIS;
            int expectedCallCount = window * 300;
            IntStream.range(0, 300)
                    .forEach(index ->
                            cluster.input.appendRecord(0, new Event("key-" + index, startMillis, "timer:emit:call")));
            cluster.commitInput();

            advanceWatermark(startMillis + TIMER_MILLIS);

            assertThat(measureLongestCheckpointGap(() -> callCount >= expectedCallCount))
                    .isLessThan(Duration.ofSeconds(4));
        }
        assertThat(getAttempt()).isEqualTo(1);
    }

    @Test
    void rollsBackOnceIfSlowOutputOfTimersFollowsCheapRecords() {
        cluster.chainedFunction = new ScriptedFunction();
        appendRecords(400, "window-", "timer:emit:call");
        appendRecords(5000, "key-", "emit:");
        startWorkers(1);
        cluster.commitInput();

        advanceWatermark(TIMER_MILLIS);

        assertThat(measureLongestCheckpointGap(() -> cluster.getOutputs().size() == 400))
                .isLessThan(Duration.ofSeconds(4));
        assertThat(getAttempt()).isEqualTo(2);
    }

    @ParameterizedTest(name = "workerCount={0}")
    @ValueSource(ints = {1, 2})
    void declinesNoCheckpointBehindSlowChainedOperator(int workerCount) {
        cluster.chainedFunction = new ScriptedFunction();
        appendRecords(5000, "key-", "emit:call");
        startWorkers(workerCount);
        cluster.runUntil(() -> callCount > 0);

        assertThat(measureLongestCheckpointGap(() -> callCount >= 400)).isLessThan(Duration.ofSeconds(4));
        assertThat(getAttempt()).isEqualTo(1);
    }

    @ParameterizedTest(name = "callMillis={0} workerCount={1}")
    @CsvSource({"500,2", "900,1", "900,2"})
    void completesEachCheckpointInTimeBehindSlowChainedKey(int callMillis, int workerCount) {
        assertThat(measureGapBehindChainedCalls(Duration.ofMillis(callMillis), workerCount, PARTITION_COUNT))
                .isLessThan(Duration.ofSeconds(5));
        assertThat(getAttempt()).isEqualTo(1);
    }

    @KnownIssue("known-43: each task that reads a partition may add a record to an epoch.")
    @Test
    void failsToCompleteCheckpointsInTimeIfManyTasksFeedSlowChainedKey() {
        Duration gap = measureGapBehindChainedCalls(Duration.ofMillis(900), 4, 8);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(gap).isLessThan(Duration.ofSeconds(5)));
    }

    @Test
    void rollsBackOnceForBurstThatCheapRecordsInterrupt() {
        cluster.chainedFunction = new ScriptedFunction();
        appendRecords(5000, "key-", "emit:");
        startWorkers(1);
        cluster.commitInput();

        for (int part = 0; part < 3; part++) {
            appendRecords(200, "key-", "emit:call");
            appendRecords(3000, "key-", "emit:");
        }
        cluster.runUntil(() -> cluster.getOutputs().size() == 600);

        assertThat(getAttempt()).isEqualTo(2);
    }

    private Duration measureGapBehindChainedCalls(Duration chainedCallTime, int workerCount, int partitionCount) {
        callTime = chainedCallTime;
        cluster = new CustomJobCluster(
                new ScriptedFunction(),
                partitionCount,
                StorageSettings.DEFAULT,
                CoordinatorSettings.Checkpoints.DEFAULTS,
                partitionCount);
        cluster.chainedFunction = new ScriptedFunction();
        for (int index = 0; index < 5000; index++) {
            cluster.input.appendRecord(index % partitionCount, new Event("key-" + index % 2000, 0, "emit:call"));
        }
        startWorkers(workerCount);
        cluster.runUntil(() -> callCount > 0);
        return measureLongestCheckpointGap(() -> callCount >= 110);
    }

    /** Creates a lag at which due timers take precedence, and expects that all other partitions are still read. */
    private void assertReadsDespiteLag() {
        int lag = 30_000;
        cluster.input.withholdPartition(0);
        IntStream.range(0, lag).forEach(index -> cluster.input.appendRecord(0, new Event("withheld", 0, "")));
        cluster.simulation.runFor(Duration.ofSeconds(1));

        IntStream.range(0, 3000)
                .forEach(index -> cluster.input.appendRecord(1 + index % 3, new Event("key-" + index, 0, "")));
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(cluster.input.countUnreadOffsets()).isEqualTo(lag);
    }

    private void appendRecords(int count, String keyPrefix, String command) {
        for (int index = 0; index < count; index++) {
            cluster.input.appendRecord(index % PARTITION_COUNT, new Event(keyPrefix + index % 2000, 0, command));
        }
    }

    private void advanceWatermark(long timeMillis) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            cluster.input.appendRecord(partition, new Event("clock", timeMillis + 1, ""));
        }
    }

    private void startWorkers(int workerCount) {
        for (int index = 0; index < workerCount; index++) {
            cluster.startWorker("worker-" + index, WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24)));
        }
    }

    private int getAttempt() {
        return cluster.getJobRecord().attempt().number();
    }

    /** Runs until {@code condition} holds and a further checkpoint has completed. */
    private Duration measureLongestCheckpointGap(BooleanSupplier condition) {
        long startNanos = cluster.simulation.getNanos();
        long maxGapNanos = 0;
        for (boolean isLastGap = false; !isLastGap; ) {
            isLastGap = condition.getAsBoolean();
            long gapStartNanos = cluster.simulation.getNanos();
            assertThat(Duration.ofNanos(gapStartNanos - startNanos)).isLessThan(Duration.ofMinutes(2));
            long oldEpoch = cluster.getJobRecord().getCompleted().epoch();
            cluster.runUntil(() -> cluster.getJobRecord().getCompleted().epoch() > oldEpoch);
            maxGapNanos = Math.max(maxGapNanos, cluster.simulation.getNanos() - gapStartNanos);
        }
        return Duration.ofNanos(maxGapNanos);
    }

    /** Runs the command in a record's text or a timer's tag. What follows a colon is the command of the timer or output. */
    private final class ScriptedFunction implements KeyedFunction<String, Event, String> {
        private final AsyncCall<String, String> call;
        private int timerCount;

        ScriptedFunction() {
            this(8);
        }

        ScriptedFunction(int maxConcurrency) {
            call = new AsyncCall<>("service", this::startCall, Duration.ofSeconds(1), maxConcurrency);
        }

        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            return runCommand(event.text(), event.timeMillis());
        }

        @Override
        public Callback<String> processTimer(String key, Timer timer, StateReader reader) {
            return runCommand(timer.tag().substring(timer.tag().indexOf(' ') + 1), timer.timeMillis());
        }

        private Callback<String> runCommand(String command, long timeMillis) {
            String argument = command.substring(command.indexOf(':') + 1);
            return context -> {
                switch (command.split(":", 2)[0]) {
                    case "emit" -> context.emit(argument);
                    case "timer" -> context.setTimer(timeMillis + TIMER_MILLIS, createTag(argument));
                    case "timers" ->
                        IntStream.range(0, 100).forEach(index -> context.setTimer(timeMillis, createTag(argument)));
                    case "processing-timer" ->
                        context.setProcessingTimer(
                                processingTimerMillis > 0
                                        ? processingTimerMillis
                                        : context.getProcessingTime() + TIMER_MILLIS,
                                createTag(argument));
                    case "call" -> {
                        CallFuture<String> response = context.callAsync(call, "");
                        context.continueWith(next -> next.emit(response.get()));
                    }
                    case "repeat" -> {
                        context.callAsync(call, "");
                        context.continueWith(next -> next.setTimer(timeMillis + TIMER_MILLIS, createTag(command)));
                    }
                    case "poll" -> {
                        context.callAsync(call, "");
                        context.setProcessingTimer(context.getProcessingTime() + TIMER_MILLIS, createTag(command));
                        context.continueWith(next -> {});
                    }
                    default -> {}
                }
            };
        }

        private String createTag(String command) {
            return timerCount++ + " " + command;
        }

        private CompletableFuture<String> startCall(String request) {
            callCount++;
            CompletableFuture<String> response = new CompletableFuture<>();
            cluster.simulation.schedule(callTime.toNanos(), () -> response.complete(request));
            return response;
        }
    }
}
