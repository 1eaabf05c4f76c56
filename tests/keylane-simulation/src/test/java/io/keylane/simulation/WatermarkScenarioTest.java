package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.ListState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.api.temporal.JoinInterval;
import io.keylane.api.temporal.SequencePattern;
import io.keylane.api.window.Windows;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.format.Entries;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.store.ScanRange;
import io.keylane.store.StateStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WatermarkScenarioTest {
    private static final ValueState<Long> LAST_TIME =
            ValueState.declare("last-time", Serializers.LONG).withTtl(Duration.ofSeconds(1), time -> time);
    private static final long WRONG_TIME_MILLIS = 1_000_000;

    private static class LastTime implements KeyedFunction<String, Event, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of(LAST_TIME);
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(LAST_TIME);
            return context -> {
                context.put(LAST_TIME, event.timeMillis());
                context.emit("%s read %s at %d".formatted(event.text(), stored.get(), context.getWatermark()));
            };
        }
    }

    private static class ClearedTimes implements KeyedFunction<String, Event, String> {
        private static final ListState<Long> TIMES =
                ListState.declare("times", Serializers.LONG).withTtl(Duration.ofSeconds(1), time -> time);

        @Override
        public List<State<?>> getStates() {
            return List.of(TIMES);
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            StateFuture<List<Long>> stored = reader.readAll(TIMES);
            return context -> {
                context.emit(event.text() + " " + stored.get());
                if (event.text().equals("append")) {
                    context.append(TIMES, event.timeMillis());
                } else if (event.text().equals("clear")) {
                    context.clear(TIMES);
                }
            };
        }
    }

    private final CustomJobCluster cluster = new CustomJobCluster(new LastTime(), 1, StorageSettings.DEFAULT);

    @Test
    void keepsNewStateAfterWatermarkIsLowered() {
        startWorker();
        sendEvent(new Event("other", WRONG_TIME_MILLIS, ""));
        sendEvent(new Event("key", 100, ""));
        sendEvent(new Event("key", 101, "before"));

        cluster.lowerWatermark(50);
        sendEvent(new Event("key", 102, ""));
        sendEvent(new Event("key", 102, "after"));

        assertThat(cluster.getOutputs())
                .contains("before read null at " + (WRONG_TIME_MILLIS - 1), "after read 102 at 101");
    }

    /** The early record passes the firing time, but not the cleanup time. */
    @ParameterizedTest
    @CsvSource({"tumbling, 200", "sliding, 200", "sessions, 200", "sessions, 100"})
    void firesStoredWindowAgainAfterWatermarkIsLowered(String kind, long furtherTimeMillis) {
        Duration size = Duration.ofSeconds(5);
        switch (kind) {
            case "tumbling" -> startWindowWorker(Windows.createTumbling(size), Duration.ofSeconds(10));
            case "sliding" ->
                startWindowWorker(Windows.createSliding(size, Duration.ofSeconds(4)), Duration.ofSeconds(10));
            default -> startWindowWorker(Windows.createSessions(size), Duration.ZERO);
        }
        sendEvent(new Event("key", 100, ""));
        sendEvent(new Event("early", 8000, ""));

        cluster.lowerWatermark(50);
        sendEvent(new Event("key", furtherTimeMillis, ""));
        sendEvent(new Event("key", furtherTimeMillis, ""));
        sendEvent(new Event("other", WRONG_TIME_MILLIS, ""));

        assertThat(cluster.getOutputs().stream().filter(output -> output.startsWith("key ")))
                .containsExactlyElementsOf(
                        kind.equals("sliding")
                                ? List.of("key 1", "key 1", "key 3", "key 3")
                                : List.of("key 1", "key 3"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1000, 8000})
    void addsRecordAtEndOfWindowThatFiredBeforeWatermarkWasLowered(long earlyTimeMillis) {
        startWindowWorker(Windows.createTumbling(Duration.ofSeconds(1)), Duration.ZERO);
        sendEvent(new Event("key", 100, ""));
        sendEvent(new Event("early", earlyTimeMillis, ""));

        assertThat(cluster.lowerWatermark(50).restoredEntryCount()).isZero();
        sendEvent(new Event("other", 999, ""));
        sendEvent(new Event("key", 999, ""));
        sendEvent(new Event("other", WRONG_TIME_MILLIS, ""));

        assertThat(cluster.getOutputs()).filteredOn("key 1"::equals).hasSize(2);
    }

    /** The first window accepts the record at 1500 within its lateness, and the second one must accept the result. */
    @Test
    void lowersWatermarkOfChainedWindowByOutputDelay() {
        startChainedWindowWorker();
        sendEvent(new Event("early", WRONG_TIME_MILLIS, ""));

        cluster.lowerWatermark(5000);
        sendEvent(new Event("key", 1500, ""));
        sendEvent(new Event("other", 2 * WRONG_TIME_MILLIS, ""));

        assertThat(cluster.getOutputs()).contains("key 1");
    }

    @Test
    void addsResultAtEndOfChainedWindowThatFiredBeforeWatermarkWasLowered() {
        startChainedWindowWorker();
        sendEvent(new Event("key", 1500, ""));
        sendEvent(new Event("early", WRONG_TIME_MILLIS, ""));

        cluster.lowerWatermark(5000);
        sendEvent(new Event("other", 11_999, ""));
        sendEvent(new Event("key", 1500, ""));
        sendEvent(new Event("other", WRONG_TIME_MILLIS, ""));

        assertThat(cluster.getOutputs()).filteredOn("key 1"::equals).hasSize(2);
    }

    @Test
    void lowersWatermarkOfFirstOperatorOnlyToNamedTime() {
        cluster.function = new LastTime() {
            @Override
            public long getOutputDelayMillis() {
                return 3000;
            }
        };
        cluster.chainedFunction = new LastTime();
        startWorker();
        sendEvent(new Event("early", WRONG_TIME_MILLIS, ""));

        cluster.lowerWatermark(5000);
        sendEvent(new Event("key", 100, "after"));

        assertThat(cluster.getOutputs()).last().isEqualTo("after read null at 5000 read null at 2000");
    }

    @Test
    void restoresStateBehindOutputDelayAfterEarlyRecord() {
        cluster.function = new LastTime() {
            @Override
            public long getOutputDelayMillis() {
                return 30_000;
            }
        };
        cluster.chainedFunction = new LastTime();
        startWorker();
        sendEvent(new Event("key", 100, ""));
        IntStream.range(2, 10).forEach(index -> sendEvent(new Event("other", 1000L * index, "")));
        sendEvent(new Event("early", WRONG_TIME_MILLIS, ""));

        cluster.lowerWatermark(9000);
        sendEvent(new Event("key", 200, "after"));

        assertThat(cluster.getOutputs()).last().asString().endsWith(" read 0 at -21000");
    }

    @Test
    void restoresAllStateAfterEarlyRecordAndWorkerRestart() {
        startWorker();
        sendEvent(new Event("key", 100, ""));
        sendEvent(new Event("other", WRONG_TIME_MILLIS, ""));
        startWorker();
        IntStream.range(0, 40).forEach(index -> sendEvent(new Event("other", 101 + index, "")));

        assertThat(cluster.lowerWatermark(50).restoredEntryCount()).isEqualTo(2);

        sendEvent(new Event("key", 150, "after"));
        assertThat(cluster.getOutputs()).anyMatch(output -> output.startsWith("after read 100 "));
    }

    @Test
    void restoresAllStateAfterEarlyRecordAndAddedOperator() {
        startWorker();
        sendEvent(new Event("key", 100, ""));
        sendEvent(new Event("other", WRONG_TIME_MILLIS, ""));
        cluster.chainedFunction = new ClearedTimes();
        startWorker();
        IntStream.range(0, 3).forEach(index -> sendEvent(new Event("other", WRONG_TIME_MILLIS + index, "")));

        assertThat(cluster.lowerWatermark(50).restoredEntryCount()).isEqualTo(1);
    }

    @Test
    void restoresAllStateAfterWrongFirstWatermark() {
        startWorker();
        sendEvent(new Event("other", WRONG_TIME_MILLIS, ""));
        sendEvent(new Event("key", 100, ""));
        startWorker();
        IntStream.range(1, 4).forEach(index -> sendEvent(new Event("other", WRONG_TIME_MILLIS + index, "")));

        assertThat(cluster.lowerWatermark(50).restoredEntryCount()).isEqualTo(1);
    }

    @Test
    void reclaimsStateWhileWatermarkAdvancesAcrossWorkerRestarts() {
        for (int index = 0; index < 60; index++) {
            if (index % 10 == 0) {
                startWorker();
            }
            sendEvent(new Event("key" + index, 1000L * index, ""));
        }

        assertThat(cluster.disks.get(0).getStore().getEntryCount()).isBetween(1, 4);
    }

    @Test
    void keepsElementsDeletedThatWereClearedWhileExpired() {
        cluster.function = new ClearedTimes();
        startWorker();
        sendEvent(new Event("key", 100, "append"));
        sendEvent(new Event("other", WRONG_TIME_MILLIS, ""));
        sendEvent(new Event("key", 101, "read"));
        sendEvent(new Event("key", 102, "clear"));

        cluster.lowerWatermark(50);

        sendEvent(new Event("key", 103, "after"));
        assertThat(cluster.getOutputs()).contains("read []", "after []");
    }

    @Test
    void keepsElementsDeletedThatWereClearedWhileChainedOperatorLags() {
        cluster.function = new ClearedTimes() {
            @Override
            public long getOutputDelayMillis() {
                return WRONG_TIME_MILLIS;
            }
        };
        cluster.chainedFunction = new LastTime();
        startWorker();
        sendEvent(new Event("key", 100, "append"));
        IntStream.range(1, 10).forEach(index -> sendEvent(new Event("other", 1000L * index, "")));
        sendEvent(new Event("key", 10_000, "clear"));

        cluster.lowerWatermark(50);

        sendEvent(new Event("key", 103, "after"));
        assertThat(cluster.getOutputs()).last().asString().startsWith("after [] read ");
    }

    /** An earlier release may have reclaimed an entry on only some replicas. */
    @ParameterizedTest(name = "lackingReplicaCount={0}")
    @CsvSource({"1, 2", "2, 1"})
    void letsMajorityDecideOnExpiredEntryThatReplicaLacks(int lackingReplicaCount, int expectedEntryCount) {
        startWorker();
        sendEvent(new Event("key", 100, ""));
        cluster.disks.subList(0, lackingReplicaCount).forEach(WatermarkScenarioTest::deleteOnlyEntry);
        sendEvent(new Event("other", WRONG_TIME_MILLIS, ""));

        cluster.lowerWatermark(50);

        sendEvent(new Event("other", 101, ""));
        assertThat(cluster.disks).allMatch(disk -> disk.getStore().getEntryCount() == expectedEntryCount);
    }

    private static void deleteOnlyEntry(SimulatedDisk disk) {
        StateStore store = disk.getStore();
        for (long shard : store.listShards()) {
            ByteWriter page = new ByteWriter();
            store.scanEntries(shard, new ScanRange(new byte[0], new byte[0], 1, 1), page);
            if (page.getSize() > 0) {
                page.truncate(Entries.getKeyOffset(page.getArray(), 0) + Entries.getKeyLength(page.getArray(), 0));
                Entries.writeAbsentCell(page);
                store.applySegment(shard, store.getPosition(shard), page.toByteArray());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 14000", "2000, 14000", "0, 10500", "0, 100000"})
    void reopensWindowsWithPanesLikeThoseWithout(long latenessMillis, long wrongTimeMillis) {
        Windows windows = Windows.createSliding(Duration.ofSeconds(10), Duration.ofSeconds(1));
        cluster.operatorFactory = events -> {
            var windowed =
                    events.window(windows, Event::timeMillis).withAllowedLateness(Duration.ofMillis(latenessMillis));
            return windowed.countRecords("panes")
                    .map(result -> "panes %s %s %d".formatted(result.key(), result.window(), result.value()))
                    .union(windowed.<String>process(
                            "records",
                            (key, window, records, context) ->
                                    context.emit("records %s %s %d".formatted(key, window, records.size()))));
        };
        startWorker();
        IntStream.range(0, 10).forEach(second -> sendEvent(new Event("key", second * 1000L, "")));
        sendEvent(new Event("wrong", wrongTimeMillis, ""));

        cluster.lowerWatermark(9000);
        LongStream.of(9500, 8000, 11_500, 3500, 15_000).forEach(time -> sendEvent(new Event("key", time, "")));
        sendEvent(new Event("last", WRONG_TIME_MILLIS, ""));

        assertThat(listOutputs("panes key ")).isNotEmpty().isEqualTo(listOutputs("records key "));
    }

    @Test
    void matchesTimelyRecordsAfterPartialMatchWithWrongTime() {
        var pattern = SequencePattern.<Event>builder(Duration.ofSeconds(10))
                .addStep(event -> event.text().equals("first"))
                .addStep(event -> event.text().equals("second"))
                .build();
        cluster.operatorFactory = events -> events.matchPattern("pattern", pattern, Event::timeMillis)
                .map(match -> "match at " + match.get(0).timeMillis());
        startWorker();
        sendEvent(new Event("key", WRONG_TIME_MILLIS, "first"));

        cluster.lowerWatermark(0);
        sendEvent(new Event("key", 100, "first"));
        sendEvent(new Event("key", 200, "second"));

        assertThat(cluster.getOutputs()).containsExactly("match at 100");
    }

    @Test
    void joinsRestoredRecordsOfKeyThatHadRecordsUnderWrongWatermark() {
        var interval = JoinInterval.create(Event::timeMillis, Event::timeMillis, Duration.ZERO, Duration.ofSeconds(1));
        cluster.operatorFactory = events ->
                events.joinWithin("join", events, interval, (first, second) -> second.text() + " " + first.text());
        startWorker();
        sendEvent(new Event("key", 500, "before"));
        sendEvent(new Event("other", WRONG_TIME_MILLIS, ""));
        sendEvent(new Event("key", 500, "same time"));
        sendEvent(new Event("key", 5000, "later"));

        cluster.lowerWatermark(0);
        sendEvent(new Event("key", 600, "after"));

        assertThat(listOutputs("after ")).containsExactlyInAnyOrder("before", "same time", "after");
    }

    @Test
    void countsRecordAsLateThatFollowsLaterOneInBurst() {
        var slowCluster = new CustomJobCluster(new LastTime(), 2, StorageSettings.DEFAULT);
        slowCluster.operatorFactory =
                events -> events.orderByEventTime(Event::timeMillis).process("ordered", new LastTime());
        int timersPerSecond = 20;
        slowCluster.startWorker(
                "worker-0",
                WorkerSettings.createDefault(
                        new TaskLimits(1 << 24, 24 << 20, 16 << 20, 16 << 20, timersPerSecond, 4_000_000, 16_000_000)));
        IntStream.range(0, 1000)
                .forEach(index -> slowCluster.input.appendRecord(0, new Event("key-" + index, 1000, "key-" + index)));
        slowCluster.commitInput();
        slowCluster.input.appendRecord(1, new Event("clock", 1000, "clock"));
        slowCluster.runUntil(() -> slowCluster.getOutputs().size() > 5);

        String key = slowCluster.getOutputs().get(1).split(" ", 2)[0];
        slowCluster.input.appendRecord(0, new Event(key, 999, "late"));
        slowCluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(slowCluster.getOutputs())
                .hasSizeLessThan(1000)
                .anyMatch(output -> output.startsWith("late read 1000"));
        assertThat(slowCluster.getJobRecord().recoveryPoint().getRecordCounts())
                .extracting(count -> count.outcome())
                .containsExactly(RecordOutcome.LATE);
    }

    private List<String> listOutputs(String prefix) {
        return cluster.getOutputs().stream()
                .filter(output -> output.startsWith(prefix))
                .map(output -> output.substring(prefix.length()))
                .toList();
    }

    private void startWorker() {
        cluster.startWorker("worker-0", WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24)));
    }

    private void startWindowWorker(Windows windows, Duration lateness) {
        cluster.operatorFactory = events -> events.window(windows, Event::timeMillis)
                .withAllowedLateness(lateness)
                .countRecords("counts")
                .map(result -> result.key() + " " + result.value());
        startWorker();
    }

    private void startChainedWindowWorker() {
        Windows windows = Windows.createTumbling(Duration.ofSeconds(1));
        cluster.operatorFactory = events -> events.window(windows, Event::timeMillis)
                .withAllowedLateness(Duration.ofSeconds(10))
                .countRecords("first")
                .map(result -> new Event(result.key(), result.window().getMaxTimeMillis(), ""))
                .keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                .window(windows, Event::timeMillis)
                .countRecords("second")
                .map(result -> result.key() + " " + result.value());
        startWorker();
    }

    private void sendEvent(Event event) {
        cluster.input.appendRecord(0, event);
        cluster.commitInput();
        cluster.simulation.runFor(Duration.ofSeconds(1));
    }
}
