package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.ListState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.storage.runtime.StorageSettings;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeValueScenarioTest {
    private static final ValueState<byte[]> VALUE = ValueState.declare("value", Serializers.BYTES);
    private static final int VALUE_BYTES = 200_000;
    private static final int BURST_COUNT = 160;
    private static final int EFFECT_BYTES = 25 * VALUE_BYTES;

    private final CustomJobCluster cluster = new CustomJobCluster(new SizedValues(), 1, StorageSettings.DEFAULT);

    @ParameterizedTest(name = "precedingCount={0}")
    @CsvSource({"0,1", "5000,2"})
    void boundsMemoryInBurstOfLargeWritesAndReads(int precedingCount, int expectedAttempt) {
        appendRecords("small-", precedingCount, "");
        appendRecords("large-", BURST_COUNT, "write");
        appendRecords("large-", BURST_COUNT, "");
        appendRecords("small-", 20_000, "");
        MeterRegistry meters = startWorker();

        long recordCount = cluster.input.getEndOffset(0);
        for (int millis = 0;
                cluster.getJobRecord() == null || cluster.countCommittedRecords() < recordCount;
                millis++) {
            cluster.simulation.runFor(Duration.ofMillis(1));
            assertThat(millis).isLessThan(20_000);
            assertThat(sumCacheBytes(meters)).isLessThan(2.0 * EFFECT_BYTES);
        }
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getOutputs()).hasSize(BURST_COUNT).containsOnly(Integer.toString(VALUE_BYTES));
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(expectedAttempt);
    }

    @Test
    void admitsBurstOfOneSourceGraduallyAfterSmallRecordsOfAnother() {
        InputLog<CustomJobCluster.Event> largeInput = new InputLog<>(1);
        cluster.secondInput = largeInput;
        appendRecords("small-", 5000, "");
        startWorker();
        cluster.runUntil(() -> cluster.getJobRecord() != null && cluster.countCommittedRecords() == 5000);

        for (int index = 0; index < BURST_COUNT; index++) {
            largeInput.appendRecord(0, new CustomJobCluster.Event("large-" + index, 0, "write"));
        }
        cluster.runUntil(() -> {
            long uncommittedCount = 5000 + BURST_COUNT - cluster.countCommittedRecords();
            assertThat(uncommittedCount - largeInput.countUnreadOffsets()).isLessThan(EFFECT_BYTES / VALUE_BYTES);
            return uncommittedCount == 0;
        });

        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(1);
    }

    @Test
    void rollsBackBurstOfLargeReadsAndReplaysOnlyThatSlowly() {
        appendRecords("large-", BURST_COUNT, "write");
        appendRecords("small-", 20_000, "");
        appendRecords("large-", BURST_COUNT, "");
        appendRecords("small-", 20_000, "");
        startWorker();
        cluster.runUntil(() -> cluster.getJobRecord() != null
                && cluster.getJobRecord().attempt().number() == 2);

        cluster.simulation.runUntil(
                () -> cluster.countCommittedRecords() == cluster.input.getEndOffset(0), Duration.ofSeconds(5));

        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getOutputs()).hasSize(BURST_COUNT);
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(2);
    }

    @Test
    void boundsMemoryOfChainedOperatorBehindSlowOperator() {
        cluster.function = new DelayedForwarder(Duration.ofMillis(400));
        cluster.chainedFunction = new AppendingFunction();
        appendRecords("large-", BURST_COUNT, "write");
        MeterRegistry meters = startWorker();

        cluster.runUntil(() -> {
            assertThat(sumCacheBytes(meters)).isLessThan(EFFECT_BYTES);
            return cluster.getJobRecord() != null && cluster.countCommittedRecords() == BURST_COUNT;
        });

        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(1);
    }

    private static double sumCacheBytes(MeterRegistry meters) {
        return meters.find("keylane.task.cache.bytes").gauges().stream()
                .mapToDouble(Gauge::value)
                .sum();
    }

    private MeterRegistry startWorker() {
        return cluster.startWorker(
                "worker-0",
                WorkerSettings.createDefault(TaskLimits.createDefault(1 << 20)).withResources(2, EFFECT_BYTES));
    }

    private void appendRecords(String keyPrefix, int recordCount, String text) {
        IntStream.range(0, recordCount)
                .forEach(
                        index -> cluster.input.appendRecord(0, new CustomJobCluster.Event(keyPrefix + index, 0, text)));
    }

    private final class DelayedForwarder implements KeyedFunction<String, CustomJobCluster.Event, String> {
        private final AsyncCall<String, String> call;

        DelayedForwarder(Duration callTime) {
            call = new AsyncCall<>(
                    "service",
                    request -> {
                        CompletableFuture<String> response = new CompletableFuture<>();
                        cluster.simulation.schedule(callTime.toNanos(), () -> response.complete(request));
                        return response;
                    },
                    Duration.ofSeconds(1),
                    10_000);
        }

        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<String> processRecord(String key, CustomJobCluster.Event event, StateReader reader) {
            return context -> {
                CallFuture<String> response = context.callAsync(call, event.text());
                context.continueWith(next -> next.emit(response.get()));
            };
        }
    }

    private static final class AppendingFunction implements KeyedFunction<String, CustomJobCluster.Event, String> {
        private static final ListState<byte[]> VALUES = ListState.declare("values", Serializers.BYTES);

        @Override
        public List<State<?>> getStates() {
            return List.of(VALUES);
        }

        @Override
        public Callback<String> processRecord(String key, CustomJobCluster.Event event, StateReader reader) {
            return context -> {
                context.append(VALUES, new byte[VALUE_BYTES]);
            };
        }
    }

    private static final class SizedValues implements KeyedFunction<String, CustomJobCluster.Event, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of(VALUE);
        }

        @Override
        public Callback<String> processRecord(String key, CustomJobCluster.Event event, StateReader reader) {
            StateFuture<byte[]> value = reader.read(VALUE);
            return context -> {
                if (!event.text().isEmpty()) {
                    context.put(VALUE, new byte[VALUE_BYTES]);
                } else if (value.get() != null) {
                    context.emit(Integer.toString(value.get().length));
                }
            };
        }
    }
}
