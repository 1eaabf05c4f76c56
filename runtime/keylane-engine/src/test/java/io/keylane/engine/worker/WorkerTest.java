package io.keylane.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.engine.exchange.ExchangeSettings;
import io.keylane.engine.output.PublisherSettings;
import io.keylane.engine.task.TaskLimits;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.testing.NetworkConditions;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.stateclient.ClientSettings;
import io.keylane.stateclient.FakeStorageNode;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs two workers with real tasks against a scripted coordinator and fake storage. */
class WorkerTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(5);
    private static final TaskLimits LIMITS = TaskLimits.createDefault(1 << 20);

    private final NumberJob job = new NumberJob();
    private final List<String> refusals = new ArrayList<>();
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<MeterRegistry> registries = new ArrayList<>();
    private final List<Worker> workers = new ArrayList<>();
    private SimulatedCluster cluster;
    private ScriptedCoordinator coordinator;

    static LongStream generateSeeds() {
        return LongStream.rangeClosed(1, 50);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void publishesEachRecordOnceWhenPausedWorkerIsReplacedAndResumes(long seed) {
        ExchangeSettings tinyExchange = new ExchangeSettings(256, 1_000_000);
        var tinyLimits = new TaskLimits(1 << 16, 2048, 4096, 64, 10, 1_000_000, 1_000_000);
        startCluster(
                seed, new WorkerSettings(tinyLimits, ClientSettings.DEFAULT, tinyExchange, PublisherSettings.DEFAULT));
        cluster.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
        coordinator.startAttempt(2);
        job.appendRecords(1000);
        takeCheckpoint();
        takeCheckpoint();
        nodes.get(1).setPaused(true);
        coordinator.startAttempt(1);
        takeCheckpoint();
        nodes.get(1).setPaused(false);
        cluster.runFor(Duration.ofSeconds(30));
        takeCheckpoint();
        cluster.runFor(SETTLE_TIME);

        assertOutput(1000);
        assertThat(getReport(1).attempt()).isZero();
        assertThat(registries.get(1).find("keylane.task.reads.in.flight").gauges())
                .isEmpty();
        assertThat(registries.get(0).find("keylane.task.reads.in.flight").gauges())
                .hasSize(2);
        assertThat(job.openReaderCount).isEqualTo(1);
    }

    @Test
    void combinesTaskCheckpointsAndPublishesOnlyAfterCompletion() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        job.appendRecords(100);
        cluster.runFor(SETTLE_TIME);
        coordinator.triggeredEpoch = 2;
        cluster.runFor(SETTLE_TIME);

        assertThat(getReport(0).acknowledgments())
                .map(ControlMessage.EpochAcknowledgment::epoch)
                .containsExactly(1L, 2L);
        ControlMessage.EpochAcknowledgment first =
                getReport(0).acknowledgments().get(0);
        assertThat(first.taskWatermarks()).hasSize(2);
        assertThat(first.positions().get(0).offset()).isEqualTo(100);
        assertOutput(0);

        coordinator.completeTriggeredEpoch();
        cluster.runFor(SETTLE_TIME);
        assertOutput(100);
        assertThat(getReport(0).acknowledgments()).isEmpty();
        assertThat(getReport(1).publishedEpoch()).isEqualTo(2);
    }

    @Test
    void exitsIfTaskDoesNotEndAfterItsAttempt() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        cluster.runFor(SETTLE_TIME);
        nodes.get(0)
                .setLoopDelay(
                        name -> name.startsWith("task-") ? Duration.ofHours(1).toNanos() : 0);

        coordinator.startAttempt(2);
        cluster.runFor(Duration.ofSeconds(40));
        assertThat(refusals).isEmpty();

        cluster.runFor(Duration.ofSeconds(20));
        assertThat(refusals).singleElement().asString().contains("A task has not ended");
    }

    @Test
    void failsAttemptThatHasLostFrame() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        cluster.runFor(SETTLE_TIME);

        workers.get(0).handleMalformedMessage("worker-1", TrafficClass.EXCHANGE);
        cluster.runFor(SETTLE_TIME);

        assertThat(getReport(0).failure().message()).contains("Cannot decode", "worker-1");
        assertThat(getReport(0).failure().isFatal()).isFalse();
    }

    @Test
    void registersAgainOnceStartOffsetIsKnown() {
        job.startOffset = PartitionOffset.UNKNOWN_OFFSET;
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        cluster.runFor(SETTLE_TIME);

        job.startOffset = 7;
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(coordinator
                        .registrations
                        .get("worker-0")
                        .startPositions()
                        .get(0)
                        .offset())
                .isEqualTo(7);
    }

    @Test
    void isNotReadyWhileCutOff() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        cluster.runFor(SETTLE_TIME);
        assertThat(workers.get(0).isReady()).isTrue();

        cluster.getNetwork().isolateNode("worker-0");
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(workers.get(0).isReady()).isFalse();

        cluster.getNetwork().healPartitions();
        cluster.runFor(SETTLE_TIME);
        assertThat(workers.get(0).isReady()).isTrue();
    }

    @Test
    void keepsFramesThatArriveBeforeTheAssignment() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        List<ExchangeMessage.Frame> frames = new ArrayList<>();
        SimulatedNetwork network = cluster.getNetwork();
        network.partition(List.of("coordinator"), List.of("worker-1"));
        network.addInterceptor((sender, receiver, message) -> {
            if (message instanceof ExchangeMessage.Frame frame && receiver.equals("worker-1")) {
                frames.add(frame);
            }
            return message;
        });
        coordinator.startAttempt(2);
        job.appendRecords(100);
        cluster.runFor(SETTLE_TIME);
        // A source waits for a first frame of each peer. This one lets worker-0 send records before the assignment.
        ExchangeMessage.Frame first = frames.get(0);
        var peer = new ExchangeMessage.Sender(first.sender().jobId(), 1, 1, 0);
        network.deliverMessage(
                "worker-1", "worker-0", new ExchangeMessage.Frame(peer, 0, 0, first.element(), 0, 0, 0, false, false));
        cluster.runFor(SETTLE_TIME);
        assertThat(frames).hasSizeGreaterThan(1);
        network.healPartitions();
        network.addInterceptor((sender, receiver, message) -> message instanceof ExchangeMessage ? null : message);
        cluster.runFor(SETTLE_TIME);

        assertThat(registries.get(1).get("keylane.task.keyed.records").functionCounters())
                .allMatch(counter -> counter.count() > 0);
    }

    @Test
    void pausesSourcesWhileStoppingAndIgnoresOlderDirective() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        job.appendRecords(10);
        cluster.runFor(SETTLE_TIME);
        coordinator.isStopping = true;
        takeCheckpoint();
        job.appendRecords(10);
        coordinator.sendMessage(
                "worker-0",
                new ControlMessage.WorkerDirective(
                        1,
                        0,
                        1,
                        0,
                        CheckpointId.INITIAL,
                        false,
                        0,
                        "",
                        0,
                        new int[0],
                        false,
                        false,
                        false,
                        Map.of(),
                        false,
                        new int[0],
                        false,
                        null,
                        0,
                        0));
        cluster.runFor(SETTLE_TIME);
        assertOutput(10);
        assertThat(job.readRecordCount).isEqualTo(10);

        coordinator.isStopping = false;
        cluster.runFor(SETTLE_TIME);
        assertThat(job.readRecordCount).isEqualTo(20);
    }

    /** The assignment has no term, so the worker cannot always tell that the directive is older. */
    @ParameterizedTest(name = "isNewestDirective={0}")
    @ValueSource(booleans = {false, true})
    void followsFirstHistoryAfterDelayedDirectiveWithoutJob(boolean isNewestDirective) {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        if (isNewestDirective) {
            workers.get(0).handleMessage("coordinator", coordinator.assignment);
        } else {
            cluster.runFor(SETTLE_TIME);
        }

        workers.get(0)
                .handleMessage(
                        "coordinator",
                        new ControlMessage.WorkerDirective(
                                0,
                                0,
                                0,
                                0,
                                CheckpointId.INITIAL,
                                false,
                                0,
                                "",
                                0,
                                new int[0],
                                false,
                                false,
                                false,
                                Map.of(),
                                false,
                                new int[0],
                                false,
                                null,
                                0,
                                0));
        coordinator.historyId = 7;
        coordinator.triggeredEpoch = 1;
        cluster.runFor(SETTLE_TIME);

        assertThat(getReport(0).triggeredEpoch()).isEqualTo(1);
    }

    @Test
    void pausesAndRequestsCheckpointWhileOutputIsOverBudget() {
        var publisher = new PublisherSettings(1 << 20, 10, List.of());
        startCluster(1, new WorkerSettings(LIMITS, ClientSettings.DEFAULT, ExchangeSettings.DEFAULT, publisher));
        coordinator.startAttempt(2);
        job.appendRecords(100);
        cluster.runFor(SETTLE_TIME);
        coordinator.triggeredEpoch = 1;
        cluster.runFor(SETTLE_TIME);
        job.appendRecords(100);
        cluster.runFor(SETTLE_TIME);
        assertThat(job.readRecordCount).isEqualTo(100);
        assertThat(getReport(0).needsCheckpoint()).isTrue();

        takeCheckpoint();
        cluster.runFor(SETTLE_TIME);
        assertThat(job.readRecordCount).isEqualTo(200);
        assertThat(getReport(0).needsCheckpoint()).isFalse();
    }

    @Test
    void reportsWhatTheOldestEpochWaitsFor() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        cluster.runFor(SETTLE_TIME);
        assertThat(getReport(0).waitReason()).isEmpty();

        cluster.getNetwork().partition(List.of("worker-0"), List.of("worker-1"));
        coordinator.triggeredEpoch = 1;
        cluster.runFor(SETTLE_TIME);
        assertThat(getReport(0).waitReason()).isEqualTo("the barrier of worker-1");

        cluster.getNetwork().healPartitions();
        cluster.getNetwork().partition(List.of("worker-0"), List.of("storage-0", "storage-1"));
        cluster.runFor(SETTLE_TIME);
        assertThat(getReport(0).waitReason()).isEqualTo("a storage quorum");
    }

    @Test
    void losesNoRecordWhenPartitionOutlastsExchangeSession() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        takeCheckpoint();

        cluster.getNetwork().partition(List.of("worker-0"), List.of("worker-1"));
        job.appendRecords(100);
        cluster.runFor(SETTLE_TIME.plusMillis(TrafficClass.EXCHANGE.getSessionTimeoutMillis()));
        cluster.getNetwork().healPartitions();
        cluster.runFor(SETTLE_TIME);
        takeCheckpoint();
        cluster.runFor(SETTLE_TIME);
        assertOutput(100);
    }

    @Test
    void reportsTaskFailureUntilTheNextAttempt() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(1);
        takeCheckpoint();
        job.failingNumber = 7;
        job.appendRecords(10);
        cluster.runFor(SETTLE_TIME);
        assertThat(getReport(0).failure().offset()).isEqualTo(7);

        job.failingNumber = -1;
        coordinator.startAttempt(1);
        cluster.runFor(SETTLE_TIME);
        takeCheckpoint();
        cluster.runFor(SETTLE_TIME);
        assertThat(getReport(0).failure()).isNull();
        assertOutput(10);
    }

    @Test
    void registersAgainOnRequestAndEndsOnlyOnItsOwnRefusal() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        cluster.runFor(SETTLE_TIME);
        coordinator.registrations.clear();
        coordinator.sendMessage("worker-0", new ControlMessage.RegistrationRequest());
        cluster.runFor(SETTLE_TIME);
        assertThat(coordinator.registrations).containsOnlyKeys("worker-0");

        long incarnation = getReport(0).incarnation();
        coordinator.sendMessage("worker-0", new ControlMessage.RegistrationRefusal(incarnation + 1, "old process"));
        coordinator.sendMessage("worker-0", new ControlMessage.RegistrationRefusal(incarnation, "other format"));
        cluster.runFor(SETTLE_TIME);
        assertThat(refusals).containsExactly("The coordinators refused this worker: other format");
        assertThat(job.openReaderCount).isZero();
    }

    @Test
    void derivesFingerprintFromGraphAndSharedArguments() {
        assertThat(PreparedJob.prepareJob(job, List.of(), 1).computeFingerprint())
                .isEqualTo(PreparedJob.prepareJob(job, List.of("echo"), 2).computeFingerprint())
                .isNotEqualTo(PreparedJob.prepareJob(job, List.of("renamed"), 1).computeFingerprint())
                .isNotEqualTo(PreparedJob.prepareJob(job, List.of("echo", "shared"), 1)
                        .computeFingerprint());
    }

    @Test
    void registersNewPartitionAfterFailedLookupAndLostRegistration() {
        Duration twoIntervals = Duration.ofNanos(2 * WorkerSettings.DEFAULT_DISCOVERY_INTERVAL_NANOS);
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        cluster.runFor(SETTLE_TIME);
        coordinator.registrations.clear();
        cluster.runFor(twoIntervals);
        job.isDiscoveryFailing = true;
        cluster.runFor(twoIntervals);
        assertThat(coordinator.registrations).isEmpty();

        cluster.getNetwork().partition(List.of("coordinator"), List.of("worker-0"));
        job.isDiscoveryFailing = false;
        job.partitionCount = 2;
        cluster.runFor(twoIntervals);
        cluster.getNetwork().healPartitions();
        cluster.runFor(SETTLE_TIME);

        assertThat(coordinator.registrations).containsOnlyKeys("worker-0");
        assertThat(coordinator.registrations.get("worker-0").startPositions())
                .map(SourcePosition::partition)
                .containsExactly(0, 1);
        assertThat(getReport(0).failure()).isNull();
    }

    @Test
    void registersEachAdditionWithItsBoundaryWhileItHasNoAttempt() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        for (int partitionCount = 2; partitionCount <= 3; partitionCount++) {
            job.partitionCount = partitionCount;
            job.boundaries =
                    List.of(new PartitionBoundary(Collections.nCopies(partitionCount - 1, 5L), partitionCount));
            cluster.runFor(Duration.ofNanos(2 * WorkerSettings.DEFAULT_DISCOVERY_INTERVAL_NANOS));

            assertThat(coordinator.registrations.get("worker-0").startPositions())
                    .hasSize(partitionCount);
            assertThat(coordinator.registrations.get("worker-0").boundaries()).containsValue(job.boundaries);
        }
    }

    @Test
    void findsAddedSourcePartitionWhileLookupOfSinkFails() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        job.isSinkDiscoveryFailing = true;
        job.partitionCount = 2;
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(coordinator.registrations.get("worker-0").startPositions()).hasSize(2);
    }

    @Test
    void looksUpPartitionsAsSoonAsReaderReportsAddition() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        cluster.runFor(Duration.ofSeconds(1));
        job.partitionCount = 2;
        job.alignment.reportAddedPartitions();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(coordinator.registrations.values())
                .anyMatch(registration -> registration.startPositions().size() == 2);
    }

    @Test
    void permitsUndeclaredEndOnlyIfRegisteredOrPartitionIsAdded() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(job.alignment.permitsUndeclaredEnd(0)).isFalse();
        assertThat(job.alignment.permitsUndeclaredEnd(1)).isTrue();
        job.startOffset = PartitionOffset.UNDECLARED_END_OFFSET;
        assertThat(PreparedJob.prepareJob(job, List.of(), 1).listUnmarkedPartitions("input"))
                .isEmpty();
    }

    @Test
    void registersAddedPartitionsOnlyWithTheirBoundaries() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.startAttempt(2);
        job.partitionCount = 2;
        job.boundaries = null;
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(coordinator.registrations.get("worker-0").startPositions()).hasSize(1);

        job.boundaries = List.of(new PartitionBoundary(List.of(10L), 2));
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(coordinator.registrations.get("worker-0").startPositions()).hasSize(2);
        assertThat(coordinator.registrations.get("worker-0").boundaries()).containsEntry("input", job.boundaries);
    }

    @Test
    void checkpointsPartitionBeyondBoundaryWithoutReadingIt() {
        startCluster(1, WorkerSettings.createDefault(LIMITS));
        coordinator.boundary = new PartitionBoundary(List.of(10L), 2);
        job.boundaries = List.of(coordinator.boundary);
        job.partitionCount = 2;
        coordinator.startAttempt(2);
        job.appendRecords(10);
        cluster.runFor(Duration.ofSeconds(1));
        coordinator.triggeredEpoch++;
        cluster.runUntil(coordinator::isTriggeredEpochAcknowledged, SETTLE_TIME);

        assertThat(job.openedPartitions).map(PartitionOffset::partition).containsExactly(0);
        assertThat(job.alignment.getPartitionCounts()).containsExactly(1);
        assertThat(job.alignment.getOffsetLimit(0)).isEqualTo(10);
        assertThat(getReport(0).acknowledgments().get(0).positions())
                .map(SourcePosition::offset)
                .containsExactly(10L, 0L);
        assertThat(coordinator.registrations.get("worker-1").boundaries()).containsEntry("input", job.boundaries);
    }

    private void startCluster(long seed, WorkerSettings settings) {
        cluster = new SimulatedCluster(seed);
        FakeStorageNode.startNodes(cluster, 3);
        coordinator = new ScriptedCoordinator(cluster.startNode("coordinator"));
        cluster.getNetwork().requireEndpoints();
        for (int workerIndex = 0; workerIndex < 2; workerIndex++) {
            nodes.add(cluster.startNode("worker-" + workerIndex));
            registries.add(new SimpleMeterRegistry());
            workers.add(new Worker(
                    nodes.get(workerIndex),
                    List.of(SimulatedNode.createEndpoint("coordinator")),
                    PreparedJob.prepareJob(job, List.of(), 2),
                    settings,
                    registries.get(workerIndex),
                    refusals::add));
            workers.get(workerIndex).start();
        }
        cluster.runUntil(() -> coordinator.reports.size() == 2, SETTLE_TIME);
    }

    private void takeCheckpoint() {
        coordinator.triggeredEpoch++;
        cluster.runUntil(coordinator::isTriggeredEpochAcknowledged, Duration.ofSeconds(30));
        coordinator.completeTriggeredEpoch();
    }

    private ControlMessage.WorkerReport getReport(int workerIndex) {
        return coordinator.reports.get("worker-" + workerIndex);
    }

    private void assertOutput(int recordCount) {
        assertThat(Stream.of(0, 1)
                        .flatMap(stream -> job.destination.getRecords(stream).stream())
                        .map(Long::valueOf)
                        .sorted())
                .isEqualTo(LongStream.range(0, recordCount).boxed().toList());
    }
}
