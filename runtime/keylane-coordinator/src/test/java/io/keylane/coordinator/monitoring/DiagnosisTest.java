package io.keylane.coordinator.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.CheckpointPhase;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.KeyStatus;
import io.keylane.coordinator.admin.PhaseDuration;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.protocol.Failure;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage.ScrubReport;
import io.keylane.protocol.message.HealthMessage.ProcessorSample;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiagnosisTest {
    private static final KeyStatus HOT_KEY = new KeyStatus("card", "****4242", 3, 60_000, 10, 0, false, 0, "worker-0");
    private static final KeyStatus SLOW_KEY =
            new KeyStatus("card", "****4242", 3, 150, 1200, 8000, true, 0, "worker-0");

    private JobState state = JobState.RUNNING;
    private String reason = "";
    private Failure failure;
    private boolean isMerging;
    private CheckpointSummary lastCheckpoint;
    private Measurements figures = new Measurements(100_000, 5000, 6, 700, 0, 900, 10, 0.4);
    private List<KeyStatus> keys = List.of(HOT_KEY);
    private Duration outputDelay = Duration.ofMillis(50);
    private Duration checkpointDelay = Duration.ZERO;
    private List<StatusResponse.StorageNodeStatus> storageNodes = List.of();
    private ShardHealth shards = ShardHealth.HEALTHY;
    private Map<String, ProcessorSample> processors = Map.of();
    private Map<String, Double> readMillisByWorker = Map.of();
    private final RecentPhases phases = new RecentPhases();
    private Duration watermarkDelay = Duration.ZERO;

    private String describeCondition() {
        var worker = new StatusResponse.WorkerStatus("worker-0", true, false, 4, 9, 9, "a storage quorum", false, 0);
        var status = new StatusResponse(
                        "job",
                        state,
                        reason,
                        1,
                        "leader",
                        1,
                        lastCheckpoint,
                        9,
                        16,
                        1,
                        0,
                        0,
                        failure,
                        3,
                        List.of(worker),
                        storageNodes,
                        "",
                        Measurements.NONE,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of())
                .withFigures(figures, keys, 0L, List.of());
        var findings = new Findings();
        findings.addFinding(new ProgressDiagnosis(status, checkpointDelay, outputDelay).findHalt());
        findings.addFindings(new StorageDiagnosis(status, shards, false).listFindings());
        findings.addFindings(
                new SpeedDiagnosis(status, processors, readMillisByWorker, phases.findLongestPhase(0), isMerging)
                        .listFindings());
        findings.addFinding(EventTimeDiagnosis.findStuckWatermark(
                List.of(new SourcePosition("payments", 2, "", 0, 0)), Set.of("payments"), watermarkDelay));
        return findings.applyTo(status, "", false).diagnosis();
    }

    @Test
    void blamesNoHotKeyWhileJobKeepsUp() {
        assertThat(describeCondition()).isEqualTo("Healthy: 100,000 records/s");
        figures = Measurements.NONE;
        assertThat(describeCondition()).isEqualTo("Healthy: no new input");
        shards = new ShardHealth(5, 0, 0, 0, List.of(), false, false);
        assertThat(describeCondition()).isEqualTo("Degraded: 5 shards are under-replicated; no new input");
    }

    @ParameterizedTest
    @CsvSource({"STARTING, Starting", "RESTARTING, Starting", "STOPPING, Stopping", "STOPPED, Stopped", "FAILED, Failed"
    })
    void namesReasonOfJobThatDoesNotRun(JobState haltedState, String expectedPrefix) {
        state = haltedState;
        reason = "the reason";
        assertThat(describeCondition()).isEqualTo(expectedPrefix + ": the reason");
    }

    @ParameterizedTest
    @CsvSource({"0, a merge scans its backlog", "11000, further workers cannot raise"})
    void namesMergeAsCauseOfBacklog(long recordsPerSecond, String expectedCause) {
        isMerging = true;
        figures = new Measurements(recordsPerSecond, 3_000_000, 0, 0, 0, 0, 0, 0.95);
        assertThat(describeCondition()).contains("3,000,000 records behind", expectedCause);
    }

    @Test
    void namesFailedRecordWhileNextAttemptStarts() {
        state = JobState.STARTING;
        failure = new Failure(false, "ArithmeticException\n\tat Job", "card", 2, 77);
        assertThat(describeCondition())
                .isEqualTo("Failing: 3 attempts in a row have failed at offset 77 of partition 2: ArithmeticException");
    }

    @Test
    void blamesSlowKeyForStalledCheckpointsUnlessStorageIsSlow() {
        state = JobState.STALLED;
        keys = List.of(SLOW_KEY);
        assertThat(describeCondition())
                .startsWith("Slow: key '****4242' of operator 'card' waits for one read")
                .endsWith("1,200 queued records need 8,000 ms");
        state = JobState.RUNNING;
        figures = new Measurements(100, 5000, 400, 700, 0, 900, 10, 0.1);
        assertThat(describeCondition()).startsWith("Slow: a state read takes 400 ms");
    }

    @Test
    void reportsUnpublishedOutputBeforeItsBacklog() {
        outputDelay = Duration.ofSeconds(12);
        figures = new Measurements(0, 900_000, 0, 0, 0, 0, 0, 0);
        assertThat(describeCondition()).endsWith("has not accepted their output for 12 s");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            0.95 | 700 |    0 | true  | key '****4242' of operator 'card' saturates its task with 60,000 records/s
            0.95 | 700 |    0 | false | a task is busy 95% of the time at 100,000 records/s; add workers
            0.30 | 700 | 2000 | true  | the tasks wait for 2,000 external calls
            0.30 | 700 |    0 | true  | the tasks wait for 700 state reads of 6 ms
            0.30 |   0 |    0 | true  | the tasks wait for their source or for checkpoints
            """)
    void namesCauseOfBacklog(
            double busyFraction, long readCount, long callCount, boolean hasHotKey, String expectedCause) {
        figures = new Measurements(100_000, 900_000, 6, readCount, callCount, 900, 10, busyFraction);
        keys = hasHotKey ? keys : List.of();
        assertThat(describeCondition()).isEqualTo("Slow: 900,000 records behind, because " + expectedCause);
    }

    @Test
    void reportsUnreadInputThatSourceDoesNotDeliver() {
        figures = new Measurements(0, 150_000, 0, 0, 0, 0, 0, 0.01);
        assertThat(describeCondition())
                .startsWith("Slow: 150,000 records behind")
                .contains("open transaction");
        figures = new Measurements(0, 3, 0, 0, 0, 0, 0, 0.01);
        assertThat(describeCondition()).isEqualTo("Healthy: 0 records/s, 3 behind");
    }

    @Test
    void blamesExternalCallsForSlowCheckpointsIfSourceReportsNoLag() {
        figures = new Measurements(0, -1, 0, 0, 16, 620, 530, 0.02);
        lastCheckpoint = createCheckpoint(40);
        assertThat(describeCondition()).isEqualTo("Healthy: 0 records/s");
        lastCheckpoint = createCheckpoint(4115);
        assertThat(describeCondition())
                .isEqualTo("Slow: a checkpoint takes 4,115 ms, because the tasks wait for 16 external calls");
        state = JobState.STALLED;
        checkpointDelay = Duration.ofSeconds(40);
        assertThat(describeCondition())
                .isEqualTo(
                        "Stuck: No checkpoint completes: the next one is 40 s late; worker 'worker-0' waits for a storage quorum; the tasks wait for 16 external calls");
    }

    private static CheckpointSummary createCheckpoint(long durationMillis) {
        return new CheckpointSummary(
                "1-9",
                1,
                9,
                CheckpointSummary.Outcome.COMPLETED,
                durationMillis,
                0,
                durationMillis,
                List.of(),
                "",
                false,
                false);
    }

    @Test
    void namesPartitionThatHoldsBackWatermark() {
        watermarkDelay = Duration.ofSeconds(45);
        assertThat(describeCondition()).contains("45 s", "partition 2 of source 'payments'");
    }

    @Test
    void blamesWorkerForReadsThatAreSlowOnlyThere() {
        figures = new Measurements(100, 0, 400, 700, 0, 900, 10, 0.1);
        readMillisByWorker = Map.of("worker-0", 8.0, "worker-1", 400.0);
        assertThat(describeCondition()).startsWith("Slow: a state read takes 400 ms on 'worker-1' and 8 ms elsewhere");
        processors = Map.of("worker-0", new ProcessorSample(0, 1, 0, 4), "worker-1", new ProcessorSample(0, 0.1, 3, 4));
        assertThat(describeCondition()).startsWith("Slow: worker 'worker-1' runs at 17% of the others' speed");
        processors = Map.of("worker-1", new ProcessorSample(0, 0.1, 3, 4));
        assertThat(describeCondition()).startsWith("Slow: the threads of 'worker-1' are paused or wait for a core");
    }

    @ParameterizedTest
    @CsvSource({
        "BARRIER, those of worker 'node'",
        "DRAIN, on worker 'node'",
        "STAGING, storage quorum",
        "COMMIT, commit by 'node'",
        "PUBLICATION, destination"
    })
    void namesPhaseThatIsLongInTwoCheckpoints(CheckpointPhase longPhase, String expectedText) {
        addPhases(longPhase, 10);
        addPhases(longPhase, 900);
        assertThat(describeCondition()).startsWith("Healthy");
        addPhases(longPhase, 800);
        assertThat(describeCondition()).startsWith("Slow").contains("800 ms", expectedText);
    }

    @Test
    void namesSlowCommitWhileThreeStorageNodesAreDown() {
        storageNodes = Stream.of("storage-3", "storage-6", "storage-9")
                .map(name -> new StatusResponse.StorageNodeStatus(
                        name, "zone-0", false, false, 4, 4, 0, "", ScrubReport.EMPTY, false))
                .toList();
        addPhases(CheckpointPhase.COMMIT, 900);
        addPhases(CheckpointPhase.COMMIT, 900);

        assertThat(describeCondition()).startsWith("Slow: a checkpoint waits 900 ms for its commit by 'node'");
    }

    private void addPhases(CheckpointPhase longPhase, long longMillis) {
        phases.addCheckpoint(
                Stream.of(CheckpointPhase.values())
                        .map(phase -> phase == longPhase
                                ? new PhaseDuration(phase, 1000 * longMillis, "node")
                                : new PhaseDuration(phase, 5000, "other"))
                        .toList(),
                0);
    }

    @Test
    void formatsLostShardsAsRanges() {
        assertThat(StorageDiagnosis.formatRanges(List.of(0, 1, 2, 7, 200, 201))).isEqualTo("0-2, 7, 200-201");
    }

    @Test
    void masksShortKeysEntirelyAndKeepsKeysOnOneLine() {
        var catalog = new StateCatalog(List.of(new StateSchema("card", "", StateSchema.Kind.TIMERS, "string", "", "")));
        BiFunction<String, Boolean, String> formatKey = (key, isShown) -> KeyStatus.fromReport(
                        new KeyReport("card", key.getBytes(UTF_8), 1, 1, 0, false),
                        catalog,
                        new int[16],
                        "worker-0",
                        isShown)
                .key();
        assertThat(formatKey.apply("4111111111114242", false)).isEqualTo("****4242");
        assertThat(formatKey.apply("card-123456", false)).isEqualTo("****");
        assertThat(formatKey.apply("a\nb", true)).isEqualTo("a?b");
    }

    @Test
    void infersBacklogFromBusyTaskOnlyIfSourceReportsNoLag() {
        assertThat(SpeedDiagnosis.hasSourceBacklog(new Measurements(1000, -1, 0, 0, 0, 0, 0, 0.9)))
                .isTrue();
        assertThat(SpeedDiagnosis.hasSourceBacklog(new Measurements(1000, -1, 0, 0, 0, 0, 0, 0.5)))
                .isFalse();
        assertThat(SpeedDiagnosis.hasSourceBacklog(new Measurements(1000, 0, 0, 0, 0, 0, 0, 0.9)))
                .isFalse();
    }
}
