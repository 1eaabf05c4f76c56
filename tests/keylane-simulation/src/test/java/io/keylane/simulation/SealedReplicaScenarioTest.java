package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.testing.SimulatedLog.Conditions;
import io.keylane.protocol.message.SealMessage.TermResponse;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.StorageHost;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.storage.testing.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The interleavings in which the safety of a seal depends on a storage node's fences and verification. */
class SealedReplicaScenarioTest extends Scenario {
    @BeforeEach
    void startElasticJob() {
        cluster = new TestCluster(
                new SimulatedCluster(1), ClusterConfiguration.createDefault().withElasticCheckpoints());
        startJob();
        runWithInput(Duration.ofSeconds(1));
    }

    @Test
    void fencesWorkersThatReachOnlyStorage() {
        cluster.getNetwork().partition(listNames(cluster.getWorkers()), listNames(cluster.getCoordinators()));
        runWithInputUntil(this::isSealFinished);

        runWithInput(Duration.ofSeconds(2));

        cluster.getNetwork().healPartitions();
        cluster.waitUntilRecovered();
    }

    /** Only storage-1 still has the last commits, which the two other replicas cannot know. */
    @Test
    void waitsForThirdReplicaBesideOldDisk() {
        StorageHost restarted = cluster.getStorageNodes().get(0);
        SimulatedDisk oldDisk = restarted.getDisk().copyDurableState();
        int attempt = getAttempt();
        cluster.getNetwork().partition(listNames(cluster.getWorkers()), listNames(cluster.getCoordinators()));
        cluster.getNetwork().isolateNode("storage-2");
        runWithInput(Duration.ofMillis(400));
        cluster.getWorkers().forEach(Host::kill);
        restarted.replaceDisk(oldDisk);
        cluster.getNetwork().healPartitions();
        cluster.getNetwork().isolateNode("storage-1");
        cluster.startHosts();

        cluster.getSimulation().runFor(Duration.ofSeconds(10));

        assertThat(getAttempt()).isEqualTo(attempt);
        cluster.getNetwork().healPartitions();
        cluster.waitUntilRecovered();
    }

    /** A replica answers the seal, restarts, and then hears only the former leader, the sealed workers and the replica that missed the seal. */
    @Test
    void takesNoFencesFromDeposedLeader() {
        Conditions reliable = Conditions.RELIABLE;
        cluster.getLog()
                .setConditions(new Conditions(
                        0,
                        reliable.maxCommitDelay(),
                        reliable.maxFollowerLag(),
                        reliable.electionTimeout(),
                        Duration.ofDays(1)));
        List<String> minority = List.of(cluster.getLog().getLeaderName(), "storage-2", "worker-0", "worker-1");
        isolateNodes(minority);
        cluster.getSimulation().runUntil(this::isSealFinished, Duration.ofMinutes(1));
        long publishedCount = cluster.getChecker().getPublishedCount();

        StorageHost restarted = cluster.getStorageNodes().get(0);
        restarted.kill();
        cluster.getNetwork().healPartitions();
        isolateNodes(
                Stream.concat(minority.stream(), Stream.of(restarted.getName())).toList());
        restarted.start();
        runWithInput(Duration.ofSeconds(5));

        assertThat(cluster.getChecker().getPublishedCount()).isEqualTo(publishedCount);
        cluster.getLog().setConditions(reliable);
        cluster.getNetwork().healPartitions();
        cluster.waitUntilRecovered();
    }

    @Test
    void namesReplicaThatNoMajorityAnswers() {
        Runnable deliverTerms = holdMessages((receiverName, message) -> message instanceof TermResponse);
        cluster.getStorageNodes().get(0).kill();
        cluster.startHosts();
        runWithInput(Duration.ofSeconds(2));
        assertThat(getStatus().findings())
                .map(Finding::description)
                .anyMatch(message -> message.contains("'storage-0' has started"));

        deliverTerms.run();
        runWithInput(Duration.ofSeconds(1));

        assertThat(getStatus().findings()).map(Finding::cause).containsExactly(Finding.Cause.HEALTHY);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
                    fencesWorkersThatReachOnlyStorage  | replica.ShardFences       | highestMinAttempt, minAttempt);  | 0, 0); minAttempts[shard] = 0;
                    waitsForThirdReplicaBesideOldDisk  | replica.ShardVerification | return attempt >                 | return attempt > 0 ? true : attempt >
                    takesNoFencesFromDeposedLeader     | seal.FenceConfirmation    | > coordinators.size() / 2        | > 0
                    """)
    void detectsPlantedBug(
            String methodName, String className, String original, String replacement, @TempDir Path outputDirectory)
            throws Exception {
        MutantRuns.assertScenarioFails(
                SealedReplicaScenarioTest.class,
                methodName,
                List.of(new Mutation("storage." + className, original, replacement)),
                "P[23]",
                outputDirectory);
    }

    private boolean isSealFinished() {
        return cluster.getJobRecord().hasSeal() && !cluster.getJobRecord().mayHaveUnrecordedCommits();
    }

    private void isolateNodes(List<String> names) {
        cluster.getNetwork()
                .partition(
                        names,
                        listNames(cluster.getHosts()).stream()
                                .filter(name -> !names.contains(name))
                                .toList());
    }

    private static List<String> listNames(List<? extends Host> hosts) {
        return hosts.stream().map(Host::getName).toList();
    }
}
