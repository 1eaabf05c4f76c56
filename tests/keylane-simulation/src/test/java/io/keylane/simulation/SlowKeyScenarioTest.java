package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.state.State;
import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowKeyScenarioTest {
    private static final Duration CALL_TIME = Duration.ofMillis(200);

    private CustomJobCluster cluster = new CustomJobCluster(new CallingFunction(), 2, StorageSettings.DEFAULT);
    private Duration callTime = CALL_TIME;

    @ParameterizedTest(name = "workerCount={0} slowKey={1}")
    @CsvSource({"1,slow-a", "1,slow-b", "2,slow-a", "2,slow-b", "2,slow-c"})
    void keepsCompletingCheckpointsFromStartOfBacklogWithSlowCalls(int workerCount, String slowKey) {
        appendRecords(cluster.input, 40_000, slowKey);
        startWorkers(workerCount);
        cluster.runUntil(() -> cluster.input.countUnreadOffsets() < 40_000);

        long startNanos = cluster.simulation.getNanos();
        while (cluster.countCommittedRecords() < 3000) {
            waitForProgress(Duration.ofSeconds(4));
        }

        assertThat(Duration.ofNanos(cluster.simulation.getNanos() - startNanos))
                .as("the time for 150 calls")
                .isLessThan(CALL_TIME.multipliedBy(175));
    }

    @ParameterizedTest(name = "workerCount={0}")
    @ValueSource(ints = {1, 2})
    void throttlesOnlySourceOfSlowKey(int workerCount) {
        InputLog<CustomJobCluster.Event> slowInput = new InputLog<>(2);
        cluster.secondInput = slowInput;
        startWorkers(workerCount);
        appendRecords(cluster.input, 20_000, "fast");
        cluster.runUntil(() -> cluster.input.countUnreadOffsets() == 0);

        appendRecords(slowInput, 4000, "slow");
        for (int step = 0; step < 20; step++) {
            appendRecords(cluster.input, 2000, "fast");
            cluster.simulation.runUntil(() -> cluster.input.countUnreadOffsets() == 0, Duration.ofMillis(200));
            waitForProgress(Duration.ofSeconds(3));
        }

        assertThat(slowInput.countUnreadOffsets()).isBetween(1L, 3800L);
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(1);
    }

    @ParameterizedTest(name = "workerCount={0}")
    @ValueSource(ints = {1, 2})
    void rollsBackOnceIfSlowKeyAppearsAtFullSpeed(int workerCount) {
        startWorkers(workerCount);
        appendRecords(cluster.input, 40_000, "fast");
        appendRecords(cluster.input, 40_000, "slow");
        cluster.runUntil(() -> cluster.input.countUnreadOffsets() < 80_000);

        while (cluster.countCommittedRecords() < 43_000) {
            waitForProgress(Duration.ofSeconds(4));
        }

        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(2);
    }

    @KnownIssue(
            "known4-15: a rollback cannot remove logged records, and their source does not run before all of them are applied.")
    @Test
    void failsToReadInputDuringElasticReplayOfSlowKey() {
        cluster = createElasticCluster();
        startWorkers(2);
        appendRecords(cluster.input, 40_000, "fast");
        appendRecords(cluster.input, 40_000, "slow");
        cluster.runUntil(
                () -> cluster.getJobRecord() != null && cluster.getJobRecord().isReplaying());
        long committedCount = cluster.countCommittedRecords();
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(cluster.countCommittedRecords()).isGreaterThan(committedCount));
    }

    @ParameterizedTest(name = "crashesWorker={0}")
    @ValueSource(booleans = {false, true})
    void readsOtherSourceDuringElasticReplayOfSlowKey(boolean crashesWorker) {
        InputLog<CustomJobCluster.Event> otherInput = startSlowReplayBesideOtherSource();

        for (int step = 0; step < 5; step++) {
            appendRecords(otherInput, 2000, "fast");
            if (crashesWorker && step == 2) {
                startWorkers(1);
            }
            long endOffset = otherInput.getEndOffset(0);
            cluster.simulation.runUntil(() -> getCommittedOffset("second-input") == endOffset, Duration.ofSeconds(10));
        }

        assertThat(cluster.getJobRecord().isReplaying()).isTrue();
        long slowOffset = getCommittedOffset("input");
        cluster.simulation.runUntil(
                () -> !cluster.getJobRecord().isReplaying() || getCommittedOffset("input") != slowOffset,
                Duration.ofMinutes(5));
        assertThat(getCommittedOffset("input")).isEqualTo(slowOffset);
    }

    @Test
    void pausesOtherSourceForStopDuringElasticReplay() {
        InputLog<CustomJobCluster.Event> otherInput = startSlowReplayBesideOtherSource();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        CompletableFuture<?> stop = cluster.getLeader().stopJob(null);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        long otherOffset = getCommittedOffset("second-input");
        appendRecords(otherInput, 2000, "fast");
        cluster.simulation.runUntil(stop::isDone, Duration.ofMinutes(5));

        assertThat(stop).isCompleted();
        assertThat(cluster.getJobRecord().recoveryPoint().isAligned()).isTrue();
        assertThat(getCommittedOffset("second-input")).isEqualTo(otherOffset);
    }

    @Test
    void finishesElasticReplayAfterNewRecordOfOtherSourceFails() {
        InputLog<CustomJobCluster.Event> otherInput = startSlowReplayBesideOtherSource();

        otherInput.appendRecord(0, new CustomJobCluster.Event("poison", 0, ""));
        cluster.runUntil(() -> cluster.getJobRecord().lifecycle().failure() != null
                && cluster.getJobRecord().lifecycle().failure().source().equals("second-input"));

        assertThat(cluster.getJobRecord().isReplaying()).isTrue();
        assertThat(cluster.getJobRecord().storedLifecycle().replayFailureCount())
                .isZero();
        cluster.simulation.runUntil(() -> !cluster.getJobRecord().isReplaying(), Duration.ofMinutes(5));
    }

    /** Returns the other source, which has logged records too. */
    private InputLog<CustomJobCluster.Event> startSlowReplayBesideOtherSource() {
        cluster = createElasticCluster();
        InputLog<CustomJobCluster.Event> otherInput = new InputLog<>(2);
        cluster.secondInput = otherInput;
        startWorkers(2);
        appendRecords(otherInput, 60_000, "fast");
        appendRecords(cluster.input, 40_000, "fast");
        appendRecords(cluster.input, 40_000, "slow");
        cluster.runUntil(
                () -> cluster.getJobRecord() != null && cluster.getJobRecord().isReplaying());
        return otherInput;
    }

    private CustomJobCluster createElasticCluster() {
        return new CustomJobCluster(
                new CallingFunction(),
                2,
                StorageSettings.DEFAULT,
                CoordinatorSettings.Checkpoints.DEFAULTS.withMode(CheckpointMode.ELASTIC));
    }

    private long getCommittedOffset(String source) {
        return cluster.getJobRecord().recoveryPoint().positions().stream()
                .filter(position -> position.source().equals(source) && position.partition() == 0)
                .findFirst()
                .orElseThrow()
                .offset();
    }

    /** A queue of up to 4 s is drained, and a longer one is rolled back. */
    @ParameterizedTest(name = "slowRecordCount={0}")
    @CsvSource({"20,1", "23,2", "26,2", "29,2"})
    void limitsCheckpointDelayOfBurstNearRollbackThreshold(int slowRecordCount, int expectedAttempt) {
        startWorkers(1);
        appendRecords(cluster.input, 4000, "fast");
        for (int index = 0; index < slowRecordCount; index++) {
            cluster.input.appendRecord(0, new CustomJobCluster.Event("slow", 0, ""));
        }
        cluster.runUntil(() -> cluster.input.countUnreadOffsets() == 0);

        while (cluster.countCommittedRecords() < 4000 + slowRecordCount) {
            waitForProgress(Duration.ofMillis(4500));
        }

        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(expectedAttempt);
    }

    /** The hot key's queue empties in each epoch, so each epoch begins with calls whose rate is not measured yet. */
    @ParameterizedTest(name = "workerCount={0}")
    @ValueSource(ints = {1, 2})
    void drainsBacklogOfChainedJobWhoseHotKeyMakesFastCalls(int workerCount) {
        callTime = Duration.ofNanos(200_000);
        cluster.chainedFunction = new CallingFunction();
        appendRecords(cluster.input, 60_000, "slow");
        startWorkers(workerCount);

        cluster.runUntil(() -> cluster.input.countUnreadOffsets() < 60_000);
        long startNanos = cluster.simulation.getNanos();
        cluster.runUntil(() -> cluster.countCommittedRecords() == 60_000);

        assertThat(Duration.ofNanos(cluster.simulation.getNanos() - startNanos))
                .as("the time for 3,000 calls")
                .isLessThan(callTime.multipliedBy(5 * 3000));
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(1);
    }

    /** Gives 5% of the records of each partition to {@code frequentKey}. */
    private static void appendRecords(InputLog<CustomJobCluster.Event> input, int recordCount, String frequentKey) {
        for (int index = 0; index < recordCount; index++) {
            input.appendRecord(
                    index % 2, new CustomJobCluster.Event(index / 2 % 20 == 0 ? frequentKey : "key-" + index, 0, ""));
        }
    }

    private void startWorkers(int workerCount) {
        for (int index = 0; index < workerCount; index++) {
            cluster.startWorker("worker-" + index, WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24)));
        }
    }

    private void waitForProgress(Duration timeout) {
        long oldCount = cluster.countCommittedRecords();
        cluster.simulation.runUntil(() -> cluster.countCommittedRecords() > oldCount, timeout);
    }

    private final class CallingFunction implements KeyedFunction<String, CustomJobCluster.Event, String> {
        private final AsyncCall<String, String> call =
                new AsyncCall<>("service", this::startCall, Duration.ofSeconds(1), 100);

        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<String> processRecord(String key, CustomJobCluster.Event event, StateReader reader) {
            return context -> {
                if (key.equals("poison")) {
                    throw new ArithmeticException("Injected");
                } else if (key.startsWith("slow")) {
                    CallFuture<String> response = context.callAsync(call, key);
                    context.continueWith(next -> next.emit(response.get()));
                }
            };
        }

        private CompletableFuture<String> startCall(String request) {
            CompletableFuture<String> response = new CompletableFuture<>();
            cluster.simulation.schedule(callTime.toNanos(), () -> response.complete(request));
            return response;
        }
    }
}
