package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.exchange.ExchangeSettings;
import io.keylane.engine.output.PublisherSettings;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.stateclient.ClientSettings;
import io.keylane.storage.runtime.StorageSettings;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CustomJobScenarioTest {
    private static final long TIMER_MILLIS = 1000;
    private static final WorkerSettings DEFAULT_WORKER =
            WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));
    private static final TaskLimits SMALL_LIMITS =
            new TaskLimits(256 << 10, 64 << 10, 64 << 10, 4 << 10, 100_000, 2_000_000, 15_000_000);

    @Test
    void firesHundredThousandTimersOfOneKeyWithFourReadsInFlight() {
        var cluster = new CustomJobCluster(new TimerPerRecord(), 1, StorageSettings.DEFAULT);
        MeterRegistry meters =
                cluster.startWorker("worker-0", createSettings(ClientSettings.DEFAULT.withReads(4, true)));
        List<String> tags =
                IntStream.range(100_000, 200_000).mapToObj(Integer::toString).toList();
        tags.forEach(tag -> cluster.input.appendRecord(0, new Event("hot", 0, tag)));
        cluster.commitInput();

        cluster.input.appendRecord(0, new Event("clock", TIMER_MILLIS + 1, ""));
        for (int second = 0; cluster.getOutputs().size() < tags.size(); second++) {
            long completedEpoch = cluster.getJobRecord().getCompleted().epoch();
            int outputCount = cluster.getOutputs().size();
            cluster.simulation.runFor(Duration.ofSeconds(1));

            assertThat(cluster.getJobRecord().getCompleted().epoch()).isGreaterThan(completedEpoch);
            assertThat(cluster.getOutputs().size()).as("second=%d", second).isGreaterThan(outputCount);
            assertThat(findMaximum(meters, "keylane.task.records.pending")).isLessThan(200);
            assertThat(findMaximum(meters, "keylane.task.cache.bytes")).isLessThan(2 * SMALL_LIMITS.stateCacheBytes());
        }
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getOutputs().equals(tags)).isTrue();
        assertThat(findMaximum(meters, "keylane.task.reads.in.flight.max")).isEqualTo(4);
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(1);
    }

    @Test
    void firesNoTimerEarlyWhileStorageIsFrozenWithBacklog() {
        var cluster = new CustomJobCluster(new RecordCounter(), 2, StorageSettings.DEFAULT);
        cluster.startWorker("worker-0", createSettings(ClientSettings.DEFAULT));
        appendRecordPerKey(cluster);
        cluster.commitInput();

        setStoragePaused(cluster, true);
        for (int round = 1; round < 50; round++) {
            appendRecordPerKey(cluster);
            // Reads of new keys fill the budget of pending records.
            for (int index = 0; index < 20; index++) {
                cluster.input.appendRecord(0, new Event("cold-" + round + "-" + index, 0, ""));
            }
        }
        cluster.input.appendRecord(0, new Event("clock", TIMER_MILLIS + 1, ""));
        cluster.input.appendRecord(1, new Event("clock", 100 * TIMER_MILLIS, ""));
        cluster.simulation.runFor(Duration.ofMinutes(3));
        assertThat(cluster.input.countUnreadOffsets()).isGreaterThan(1000);
        setStoragePaused(cluster, false);
        cluster.commitInput();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getOutputs()).hasSize(20).containsOnly("timer after 50");
    }

    @Test
    void keepsStoreAndLogSizesLevelWhenKeysWithShortTtlChurn() {
        int logBytes = 256 << 10;
        var storage = StorageSettings.DEFAULT.withLog(new StorageSettings.Log(logBytes / 4, logBytes, logBytes));
        var cluster = new CustomJobCluster(new ExpiringValues(), 1, storage);
        cluster.startWorker("worker-0", DEFAULT_WORKER);

        for (long timeMillis = 0; timeMillis < 50_000; timeMillis++) {
            cluster.input.appendRecord(0, new Event("key-" + timeMillis, timeMillis, "v".repeat(100)));
            if (timeMillis % 100 == 99) {
                cluster.commitInput();
                // Of the 50,000 keys, 500 are live, and a replica may be a few checkpoints behind.
                assertThat(cluster.disks).allMatch(disk -> disk.getStore().getEntryCount() < 1000);
                assertThat(cluster.storageMeters)
                        .allMatch(meters -> findMaximum(meters, "keylane.storage.log.bytes") < 3L * logBytes);
            }
        }

        assertThat(cluster.disks).allMatch(disk -> disk.getStore().getEntryCount() >= 400);
    }

    @Test
    void readsPartitionThatIsAddedWhileJobRuns() {
        var cluster = new CustomJobCluster(new RecordCounter(), 1, StorageSettings.DEFAULT);
        cluster.startWorker("worker-0", DEFAULT_WORKER);
        cluster.input.appendRecord(0, new Event("key", 0, "count"));
        cluster.commitInput();

        cluster.input.addPartition();
        cluster.input.appendRecord(1, new Event("key", 0, "count"));
        cluster.simulation.runFor(Duration.ofNanos(WorkerSettings.DEFAULT_DISCOVERY_INTERVAL_NANOS)
                .plusSeconds(1));
        cluster.input.appendRecord(0, new Event("clock", TIMER_MILLIS + 1, ""));
        cluster.input.appendRecord(1, new Event("clock", TIMER_MILLIS + 1, ""));
        cluster.simulation.runFor(Duration.ofMinutes(1));

        assertThat(cluster.getOutputs()).containsExactly("timer after 2");
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(2);
    }

    @Test
    void passesWatermarkToChainedOperatorAfterOutputOfTimersWithSlowReads() {
        var cluster = new CustomJobCluster(new TimerPerRecord(), 1, StorageSettings.DEFAULT);
        cluster.chainedFunction = new RecordCounter();
        cluster.startWorker("worker-0", DEFAULT_WORKER);
        IntStream.range(0, 500).forEach(index -> cluster.input.appendRecord(0, new Event("key-" + index, 0, "tag")));
        cluster.commitInput();

        setStoragePaused(cluster, true);
        cluster.input.appendRecord(0, new Event("clock", TIMER_MILLIS + 1, ""));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        setStoragePaused(cluster, false);
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getOutputs()).containsExactly("timer after 500");
    }

    @Test
    void publishesOutputOfFirstSinkThatIsAddedAfterCheckpoints() {
        var cluster = new CustomJobCluster(new RecordCounter(), 1, StorageSettings.DEFAULT);
        cluster.hasSink = false;
        cluster.startWorker("worker-0", DEFAULT_WORKER);
        cluster.input.appendRecord(0, new Event("key", 0, "count"));
        cluster.commitInput();

        cluster.hasSink = true;
        cluster.startWorker("worker-0", DEFAULT_WORKER);
        cluster.input.appendRecord(0, new Event("clock", TIMER_MILLIS + 1, ""));
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getOutputs()).containsExactly("timer after 1");
    }

    @Test
    void refusesWorkerWithOtherArgumentsWithoutNamingThem() {
        var cluster = new CustomJobCluster(new RecordCounter(), 1, StorageSettings.DEFAULT);
        cluster.startWorker("worker-0", DEFAULT_WORKER, "first-value");
        cluster.commitInput();

        cluster.startWorker("worker-1", DEFAULT_WORKER, "second-value");
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.refusals)
                .singleElement()
                .asString()
                .contains("arguments")
                .doesNotContain("-value");
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(1);
    }

    private static WorkerSettings createSettings(ClientSettings client) {
        var exchange = new ExchangeSettings(4 << 10, 2_000_000);
        return new WorkerSettings(SMALL_LIMITS, client, exchange, PublisherSettings.DEFAULT);
    }

    private static void appendRecordPerKey(CustomJobCluster cluster) {
        IntStream.range(0, 20).forEach(index -> cluster.input.appendRecord(0, new Event("key-" + index, 0, "count")));
    }

    private static void setStoragePaused(CustomJobCluster cluster, boolean isPaused) {
        CustomJobCluster.STORAGE_NAMES.forEach(
                name -> cluster.simulation.findRunningNode(name).setPaused(isPaused));
    }

    private static long findMaximum(MeterRegistry meters, String gaugeName) {
        return (long) meters.get(gaugeName).gauges().stream()
                .mapToDouble(Gauge::value)
                .max()
                .orElseThrow();
    }

    /** Sets a timer for each record with a text. Each timer reads an entry that is not cached, and emits its tag. */
    private static final class TimerPerRecord implements KeyedFunction<String, Event, String> {
        private static final MapState<String, String> ENTRIES =
                MapState.declare("entries", Serializers.STRING, Serializers.STRING);

        @Override
        public List<State<?>> getStates() {
            return List.of(ENTRIES);
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            return context -> {
                if (!event.text().isEmpty()) {
                    context.setTimer(TIMER_MILLIS, event.text());
                }
            };
        }

        @Override
        public Callback<String> processTimer(String key, Timer timer, StateReader reader) {
            StateFuture<String> entry = reader.read(ENTRIES, timer.tag());
            return context -> context.emit(entry.getOrDefault(timer.tag()));
        }
    }

    /** Reads the count for each record, and counts those with a text. One timer per counted key emits the count. */
    private static final class RecordCounter implements KeyedFunction<String, Event, String> {
        private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);

        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT);
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> count = reader.read(COUNT);
            return context -> {
                if (!event.text().isEmpty()) {
                    context.put(COUNT, count.getOrDefault(0L) + 1);
                    context.setTimer(TIMER_MILLIS);
                }
            };
        }

        @Override
        public Callback<String> processTimer(String key, Timer timer, StateReader reader) {
            StateFuture<Long> count = reader.read(COUNT);
            return context -> context.emit("timer after " + count.get());
        }
    }

    /** Stores each record for 500 ms of event time. */
    private static final class ExpiringValues implements KeyedFunction<String, Event, String> {
        private static final ValueState<Event> LAST_EVENT = ValueState.declare(
                        "last", Serializers.forRecord(Event.class))
                .withTtl(Duration.ofMillis(500), Event::timeMillis);

        @Override
        public List<State<?>> getStates() {
            return List.of(LAST_EVENT);
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            return context -> context.put(LAST_EVENT, event);
        }
    }
}
