package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bursts of records that each write almost a quarter of a worker's heap. */
class LargeRecordScenarioTest {
    private static final ValueState<byte[]> VALUE = ValueState.declare("value", Serializers.BYTES);
    private static final int HEAP_BYTES = 1 << 20;
    private static final int BURST_COUNT = 10;
    private static final int WORKER_COUNT = 2;

    private CustomJobCluster cluster;

    @ParameterizedTest(name = "partitionCount={0} precedingCount={1}")
    @CsvSource({"4,0", "1,3000"})
    void rollsBackOnceAndThenReturnsToFullSpeed(int partitionCount, int precedingCount) {
        startCluster(partitionCount);
        int oldAttempt = getAttempt();

        for (int partition = 0; partition < partitionCount; partition++) {
            appendRecords(partition, precedingCount, "");
            appendRecords(partition, BURST_COUNT, "write");
            appendRecords(partition, 10_000, "");
        }
        commitInput(Duration.ofSeconds(60));
        appendRecords(0, 10_000, "");
        commitInput(Duration.ofSeconds(1));

        assertThat(getAttempt()).isEqualTo(oldAttempt + 1);
    }

    @KnownIssue("A rollback marks only the large records that have run, and other partitions reach theirs later.")
    @Test
    void failsToRollBackOnceForBurstsOfSeveralPartitions() {
        int partitionCount = 4;
        startCluster(partitionCount);
        int oldAttempt = getAttempt();
        for (int partition = 0; partition < partitionCount; partition++) {
            appendRecords(partition, 3000 + 20_000 * partition, "");
            appendRecords(partition, BURST_COUNT, "write");
        }

        commitInput(Duration.ofMinutes(2));

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(getAttempt()).isLessThanOrEqualTo(oldAttempt + 1));
    }

    @Test
    void rollsBackOnceForLargeTimers() {
        startCluster(1);
        appendRecords(0, BURST_COUNT, "timer");
        cluster.commitInput();
        int oldAttempt = getAttempt();

        cluster.input.appendRecord(0, new Event("last", 10, ""));
        cluster.simulation.runUntil(() -> countOutputs() == BURST_COUNT, Duration.ofSeconds(60));

        assertThat(getAttempt()).isEqualTo(oldAttempt + 1);
    }

    @Test
    void rollsBackOnceForLargeTimersAmongCheapOnes() {
        int cheapCount = 250;
        int largeCount = 15;
        startCluster(1);
        appendRecords(0, cheapCount, "cheap-timer");
        IntStream.range(0, largeCount)
                .forEach(index -> cluster.input.appendRecord(0, new Event("large-" + index, index, "timer")));
        int oldAttempt = getAttempt();

        cluster.input.appendRecord(0, new Event("last", 100, ""));
        cluster.simulation.runUntil(() -> countOutputs() == largeCount, Duration.ofSeconds(60));

        assertThat(getAttempt()).isEqualTo(oldAttempt + 1);
    }

    @Test
    void catchesUpAfterBurstDespiteLargeRecordEveryFiveSeconds() {
        assertThat(measureLagAfterBurst(50)).isLessThan(200);
    }

    @KnownIssue("Each large record lowers the token's limit as fast as the cheap ones raise it.")
    @Test
    void failsToCatchUpAfterBurstWithLargeRecordEverySecond() {
        long lagRecordCount = measureLagAfterBurst(10);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(lagRecordCount).isLessThan(200));
    }

    @ParameterizedTest(name = "delayMillis={0} cutMillis={1}")
    @CsvSource({"0,300", "500,800", "50,3000"})
    void passesTokenAfterCutBetweenWorkers(int delayMillis, int cutMillis) {
        int partitionCount = 4;
        startCluster(partitionCount);
        int oldAttempt = getAttempt();
        IntStream.range(0, partitionCount).forEach(partition -> appendRecords(partition, BURST_COUNT / 2, "write"));
        IntStream.range(0, partitionCount).forEach(partition -> appendRecords(partition, 3000, ""));
        cluster.runUntil(() -> getAttempt() > oldAttempt);
        cluster.simulation.runFor(Duration.ofMillis(delayMillis));

        cluster.simulation.getNetwork().partition(List.of("worker-0"), List.of("worker-1"));
        cluster.simulation.runFor(Duration.ofMillis(cutMillis));
        cluster.simulation.getNetwork().healPartitions();

        commitInput(Duration.ofSeconds(30));
        appendRecords(0, 10_000, "");
        commitInput(Duration.ofSeconds(2));
        assertThat(countOutputs()).isEqualTo(partitionCount * BURST_COUNT / 2);
    }

    /** Returns the uncommitted records after 20 s of 200 cheap records per second, and a large one per {@code intervalTickCount} times 100 ms. */
    private long measureLagAfterBurst(int intervalTickCount) {
        int partitionCount = 4;
        startCluster(partitionCount);
        IntStream.range(0, BURST_COUNT)
                .forEach(index ->
                        cluster.input.appendRecord(index % partitionCount, new Event("large-" + index, 0, "write")));
        for (int tickCount = 1; tickCount <= 200; tickCount++) {
            IntStream.range(0, partitionCount).forEach(partition -> appendRecords(partition, 5, ""));
            appendRecords(0, tickCount % intervalTickCount == 0 ? 1 : 0, "write");
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
        return countInputRecords() - cluster.countCommittedRecords();
    }

    private int countOutputs() {
        return cluster.getOutputs().size() + cluster.destination.getRecords(1).size();
    }

    private long countInputRecords() {
        return IntStream.range(0, cluster.input.getPartitionCount())
                .mapToLong(cluster.input::getEndOffset)
                .sum();
    }

    private void startCluster(int partitionCount) {
        cluster = new CustomJobCluster(new LargeWriter(), partitionCount, StorageSettings.DEFAULT);
        WorkerSettings settings =
                WorkerSettings.createDefault(TaskLimits.createDefault(1 << 20)).withHeapBytes(HEAP_BYTES);
        IntStream.range(0, WORKER_COUNT).forEach(index -> cluster.startWorker("worker-" + index, settings));
        cluster.runUntil(() -> cluster.getJobRecord() != null
                && cluster.getJobRecord().attempt().workers().size() == WORKER_COUNT);
        cluster.commitInput();
    }

    private void appendRecords(int partition, int recordCount, String text) {
        IntStream.range(0, recordCount)
                .forEach(index -> cluster.input.appendRecord(partition, new Event(partition + "-" + index, 0, text)));
    }

    private void commitInput(Duration timeout) {
        long recordCount = countInputRecords();
        cluster.simulation.runUntil(() -> cluster.countCommittedRecords() == recordCount, timeout);
    }

    private int getAttempt() {
        return cluster.getJobRecord().attempt().number();
    }

    private static final class LargeWriter implements KeyedFunction<String, Event, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of(VALUE);
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            return switch (event.text()) {
                case "write" -> LargeWriter::writeValue;
                case "timer" -> context -> context.setTimer(event.timeMillis() + 1, "");
                case "cheap-timer" -> context -> context.setTimer(1, "cheap");
                default -> context -> {};
            };
        }

        @Override
        public Callback<String> processTimer(String key, Timer timer, StateReader reader) {
            return timer.tag().isEmpty() ? LargeWriter::writeValue : context -> {};
        }

        private static void writeValue(KeyContext<String> context) {
            context.put(VALUE, new byte[HEAP_BYTES / 5]);
            context.emit("written");
        }
    }
}
