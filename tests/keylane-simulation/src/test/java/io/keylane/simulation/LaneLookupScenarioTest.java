package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.StorageMessage.ScanRequest;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.LookupReader;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.stateclient.lookup.KeyState;
import io.keylane.stateclient.lookup.LaneCheckpoint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lookups without options, while lanes commit by their storage quorum. The reader compares each result with the model. */
class LaneLookupScenarioTest extends Scenario {
    private LookupReader reader;

    @BeforeEach
    void startElasticJob() {
        startElasticJob(ClusterConfiguration.createDefault());
    }

    @Test
    void alignsNoEpochAndHasAllInputOfMinimum() {
        Set<EpochKind> kinds = EnumSet.noneOf(EpochKind.class);
        cluster.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            if (message instanceof StageRequest request) {
                kinds.add(request.kind());
            }
            return message;
        });
        List<KeyState> states = new ArrayList<>();

        for (int step = 0; step < 40; step++) {
            var lookup = reader.startLookupWithMinimum();
            runWithInputUntil(lookup::isDone);
            states.addAll(lookup.join());
        }

        assertThat(kinds).containsExactly(EpochKind.LANE);
        assertThat(states).anyMatch(state -> state.getLaneCheckpoint().lane() != LaneCheckpoint.ALL_INPUT);
    }

    @Test
    void detectsLookupThatLacksInputOfMinimum(@TempDir Path outputDirectory) throws Exception {
        var mutation =
                new Mutation("stateclient.lookup.JobFollower", "minimum.lane() == view.getLane(shard)", "attempt > 0");
        MutantRuns.assertScenarioFails(
                LaneLookupScenarioTest.class,
                "alignsNoEpochAndHasAllInputOfMinimum",
                List.of(mutation),
                ".*P2",
                outputDirectory);
    }

    /** After a decline, a record is listed under the declined epoch, and not under its lowest one. */
    @Test
    void namesListedCheckpointsWhileOneLaneIsStalled() {
        getWorker(0)
                .stallLoops(
                        "task",
                        cluster.getSimulation().getNanos()
                                + Duration.ofSeconds(9).toNanos());
        runWithInputUntil(() -> cluster.getJobRecord().decidedEpoch()
                > cluster.getJobRecord().getCompleted().epoch());
        Set<String> identifiers = new TreeSet<>();

        for (int step = 0; step < 5; step++) {
            runWithInput(Duration.ofMillis(200));
            reader.runLookup()
                    .join()
                    .forEach(state -> identifiers.add(state.getPosition().toString()));
        }

        assertThat(identifiers).hasSizeGreaterThan(1);
        assertThat(listCheckpoints(null))
                .extracting(CheckpointSummary::identifier)
                .containsAll(identifiers);
    }

    /** The tasks evict all that they may, so each commit that they learn of raises their read floors. */
    @Test
    void servesLookupsBesideFullCachesWhileRecordIsLate() {
        startJobWithSmallCaches();
        List<CheckpointId> floors = new ArrayList<>();
        cluster.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            if (message instanceof ReadRequest read) {
                floors.add(read.floor());
            } else if (message instanceof ScanRequest scan) {
                floors.add(scan.floor());
            }
            return message;
        });
        Runnable deliverReports = holdMessages((receiverName, message) -> message instanceof WorkerReport);
        runWithInput(Duration.ofMillis(400));

        var lookup = reader.startLookup();
        runWithInput(Duration.ofMillis(200));

        assertThat(lookup).isCompleted();
        CheckpointId recorded = cluster.getJobRecord().recoveryPoint().getHighestCommit();
        assertThat(floors).isNotEmpty().noneMatch(floor -> floor.isAfter(recorded));
        deliverReports.run();
        cluster.waitUntilCaughtUp();
    }

    @Test
    void publishesOutputWithFullCachesWhileNoCoordinatorRecords() {
        startJobWithSmallCaches();
        cluster.getCoordinators().forEach(coordinator -> coordinator.setPaused(true));
        runWithInput(Duration.ofSeconds(2));
        long publishedCount = cluster.getChecker().getPublishedCount();

        runWithInput(Duration.ofSeconds(1));

        assertThat(cluster.getChecker().getPublishedCount()).isGreaterThan(publishedCount);
    }

    @Test
    void servesRecordedCheckpointAfterWorkersAndCoordinatorsEnd() {
        reader.selectOnlyStatesWithoutTtl();
        cluster.getSimulation().runFor(Duration.ofMillis(600));
        cluster.getCoordinators().forEach(Host::kill);
        cluster.getSimulation().runFor(Duration.ofMillis(300));
        cluster.getWorkers().forEach(Host::kill);
        cluster.getSimulation().runFor(Duration.ofSeconds(5));

        assertThat(reader.runLookup().join()).hasSameSizeAs(LookupReader.ALL_KEYS);
    }

    private void startJobWithSmallCaches() {
        ClusterConfiguration configuration = ClusterConfiguration.createDefault();
        startElasticJob(configuration.withSettings(
                WorkerSettings.createDefault(TaskLimits.createDefault(1)), configuration.storage()));
    }

    private void startElasticJob(ClusterConfiguration configuration) {
        cluster = new TestCluster(new SimulatedCluster(1), configuration.withElasticCheckpoints());
        reader = new LookupReader(cluster);
        cluster.startHosts();
        runWithInput(Duration.ofSeconds(3));
    }
}
