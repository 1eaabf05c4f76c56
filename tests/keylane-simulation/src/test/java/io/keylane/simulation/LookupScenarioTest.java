package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.testing.SimulatedLog.Conditions;
import io.keylane.engine.model.Seeds;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.LookupMessage.JobNotice;
import io.keylane.protocol.message.LookupMessage.RelayedNotice;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.LookupReader;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.stateclient.lookup.KeyState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookupScenarioTest extends Scenario {
    private static final int SEED_COUNT = 40;

    private final LookupReader reader = new LookupReader(cluster);

    @Test
    void returnsModelStateOrErrorUnderRandomFaults() {
        Seeds.runSeeds(SEED_COUNT, RandomRun::runLookupSeed);
    }

    @Test
    void servesLastCheckpointWithoutWorkersAndCoordinators() {
        startJob();
        cluster.getWorkers().forEach(Host::kill);
        cluster.getCoordinators().forEach(Host::kill);
        cluster.getStorageNodes().get(0).losePower();
        cluster.getSimulation().runFor(Duration.ofMinutes(1));

        assertThat(reader.runLookup().join())
                .map(KeyState::getCheckpoint)
                .containsOnly(cluster.getChecker().getCompleted());
    }

    @Test
    void hedgesAroundPausedReplica() {
        assertThat(measureLookupBesidePausedReplica(1)).isLessThan(Duration.ofMillis(25));
    }

    /** A new client's first lookup can spend the hedge budget. The retry timeout is 150 ms. */
    @Test
    void hedgesBeforeRetryTimeoutWithOtherSeeds() {
        List<Duration> latencies = LongStream.rangeClosed(2, 21)
                .mapToObj(this::measureLookupBesidePausedReplica)
                .sorted()
                .toList();

        assertThat(latencies.get(14)).isLessThan(Duration.ofMillis(25));
        assertThat(latencies).allMatch(latency -> latency.toMillis() < 150);
    }

    private Duration measureLookupBesidePausedReplica(long seed) {
        cluster = new TestCluster(new SimulatedCluster(seed), ClusterConfiguration.createDefault());
        var newReader = new LookupReader(cluster);
        startJob();
        newReader.runLookup().join();
        cluster.getStorageNodes().get(0).setPaused(true);
        long startNanos = cluster.getSimulation().getNanos();
        newReader.runLookup().join();
        return Duration.ofNanos(cluster.getSimulation().getNanos() - startNanos);
    }

    @Test
    void hidesSlowReadsOfRemoteLatencyProfile() {
        startJob();
        cluster.getWorkers().forEach(Host::kill);
        cluster.getStorageNodes().forEach(host -> host.setLatency("remote"));

        long[] latencyMicros = LongStream.range(0, 3000)
                .map(index -> {
                    long startNanos = cluster.getSimulation().getNanos();
                    reader.runLookup().join();
                    return (cluster.getSimulation().getNanos() - startNanos) / 1000;
                })
                .sorted()
                .toArray();
        assertThat(latencyMicros[2970]).as("p99 in simulated microseconds").isLessThan(25_000);
    }

    /** A third of the keys is slow during each pause, which must not raise the hedge delay. */
    @ParameterizedTest
    @CsvSource({"none,2500", "remote,25000"})
    void hidesCollectionPausesAtHighRate(String latency, long maxP99Micros) {
        startJob();
        cluster.getWorkers().forEach(Host::kill);
        cluster.getStorageNodes().forEach(host -> host.setLatency(latency));
        reader.omitCollections();
        List<Long> latencyMicros = new ArrayList<>();
        for (int index = 0; index < 8000; index++) {
            long startNanos = cluster.getSimulation().getNanos();
            boolean isMeasured = index >= 4000;
            var unused = reader.startLookup().thenRun(() -> {
                if (isMeasured) {
                    latencyMicros.add((cluster.getSimulation().getNanos() - startNanos) / 1000);
                }
            });
            cluster.getStorageNodes().get(index / 1000 % 3).setPaused(isMeasured && index % 1000 < 50);
            cluster.getSimulation().runFor(Duration.ofNanos(500_000));
        }
        cluster.getSimulation().runFor(LookupReader.TIMEOUT);

        assertThat(latencyMicros.size()).as("successful lookups").isEqualTo(4000);
        Collections.sort(latencyMicros);
        assertThat(latencyMicros.get(3960)).as("p99 in simulated microseconds").isLessThan(maxP99Micros);
    }

    @Test
    void stopsReadingReplicaThatIsCutOffFromCluster() {
        startJob();
        List<String> others = cluster.getHosts().stream()
                .map(Host::getName)
                .filter(name -> !name.equals("storage-0"))
                .toList();
        cluster.getNetwork().partition(List.of("storage-0"), others);
        runUntilNextCheckpoint();
        CheckpointId missed = cluster.getChecker().getCompleted();
        runWithInput(LookupReader.MAX_STALENESS.plusMillis(100));

        assertThat(reader.runLookup().join()).map(KeyState::getCheckpoint).noneMatch(missed::isAfter);
    }

    @Test
    void failsWhilePartitionedWithOneReplica() {
        startJob();
        List<String> minority = List.of(LookupReader.NODE_NAME, "storage-0");
        List<String> majority = cluster.getHosts().stream()
                .map(Host::getName)
                .filter(name -> !minority.contains(name))
                .toList();
        // No checkpoint completes during the pause, so the reader and storage-0 have the same last commit.
        cluster.getWorkers().forEach(worker -> worker.setPaused(true));
        cluster.getSimulation().runFor(Duration.ofMillis(200));
        cluster.getNetwork().partition(minority, majority);
        cluster.getWorkers().forEach(worker -> worker.setPaused(false));
        runUntilNextCheckpoint();
        runWithInput(LookupReader.MAX_STALENESS);
        assertThatThrownBy(reader.runLookup()::join).hasMessageContaining("only replica 'storage-0'");

        cluster.getNetwork().healPartitions();
        CheckpointId missed = cluster.getChecker().getCompleted();
        runWithInput(Duration.ofSeconds(3));
        assertThat(reader.runLookup().join()).map(KeyState::getCheckpoint).noneMatch(missed::isAfter);
    }

    @Test
    void readsNoCheckpointFromBeforeOutageOfNotices() {
        startJob();
        Runnable deliverNotices = runWithoutCommits(() -> {
            isolateNodes(List.of("storage-0"), List.of(LookupReader.NODE_NAME));
            return holdMessages((receiverName, message) -> message instanceof JobNotice);
        });
        CheckpointId missed = cluster.getChecker().getCompleted();
        runWithInput(Duration.ofSeconds(3));

        deliverNotices.run();
        runWithInput(Duration.ofMillis(200));

        assertThat(reader.runLookup().join()).map(KeyState::getCheckpoint).noneMatch(missed::isAfter);
    }

    @Test
    void failsBesideDeposedLeader() {
        startJob();
        Conditions reliable = Conditions.RELIABLE;
        cluster.getLog()
                .setConditions(new Conditions(
                        0,
                        reliable.maxCommitDelay(),
                        reliable.maxFollowerLag(),
                        reliable.electionTimeout(),
                        Duration.ofDays(1)));
        runWithoutCommits(() -> isolateNodes(
                List.of(cluster.getLog().getLeaderName(), "storage-0", LookupReader.NODE_NAME), List.of()));
        runWithInput(LookupReader.MAX_STALENESS);

        assertThatThrownBy(reader.runLookup()::join).hasMessageContaining("only replica 'storage-0'");
    }

    @Test
    void failsIfTwoReplicasLackCommitOfStagedWrites() {
        startJob();
        runWithoutCommits(() -> {
            cluster.appendRecords(200);
            isolateNodes(List.of(LookupReader.NODE_NAME), List.of("storage-0", "storage-1"));
            return isolateNodes(
                    List.of("storage-0", "storage-1"),
                    cluster.getWorkers().stream().map(Host::getName).toList());
        });
        cluster.getWorkers().forEach(Host::kill);
        cluster.getSimulation().runFor(LookupReader.MAX_STALENESS.multipliedBy(2));

        assertThatThrownBy(reader.runLookup()::join).hasMessageContaining("may have completed");
    }

    @ParameterizedTest
    @CsvSource({"true, no leading coordinator has confirmed", "false, was not read within 500 ms"})
    void failsWhileItCannotConfirmCheckpointsOfRunningJob(boolean dropsRelayedNotices, String expectedMessage) {
        if (dropsRelayedNotices) {
            dropRelayedNotices();
        }
        startJob();
        cluster.getNetwork()
                .partition(
                        List.of(LookupReader.NODE_NAME),
                        cluster.getCoordinators().stream().map(Host::getName).toList());
        runWithInput(Duration.ofSeconds(1));
        assertThatThrownBy(reader.runLookup()::join).hasMessageContaining(expectedMessage);

        cluster.getNetwork().healPartitions();
        runWithInput(Duration.ofSeconds(2));
        assertThat(reader.runLookup()).isCompleted();
    }

    @Test
    void servesCheckpointWhoseNoticeItHasMissed() {
        startJob();
        reader.selectOnlyStatesWithoutTtl();
        dropRelayedNotices();
        missLastNotice();

        assertThat(reader.runLookup().join())
                .map(KeyState::getCheckpoint)
                .containsOnly(cluster.getChecker().getCompleted());
    }

    @Test
    void servesExpiringEntriesOfCheckpointWhoseNoticeItHasMissed() {
        startJob();
        missLastNotice();

        assertThat(reader.runLookup().join())
                .map(KeyState::getCheckpoint)
                .containsOnly(cluster.getChecker().getCompleted());
    }

    private void dropRelayedNotices() {
        cluster.getNetwork()
                .addInterceptor((sender, receiver, message) -> message instanceof RelayedNotice ? null : message);
    }

    private void missLastNotice() {
        cluster.getNetwork()
                .partition(
                        List.of(LookupReader.NODE_NAME),
                        cluster.getCoordinators().stream().map(Host::getName).toList());
        runWithInput(Duration.ofSeconds(1));
        cluster.waitUntilCaughtUp();
        cluster.getWorkers().forEach(Host::kill);
        cluster.getSimulation().runFor(Duration.ofMillis(500));
        cluster.getCoordinators().forEach(Host::kill);
        cluster.getSimulation().runFor(LookupReader.MAX_STALENESS);
    }

    /** The reader and two old replicas lose the cluster after the checkpoint that permits their moves to end. */
    @Test
    void failsBesideReplicasOfOutdatedPlacement() {
        startJob();
        reader.selectOnlyStatesWithoutTtl();
        cluster.addStorageNode().start();
        cluster.getSimulation().runFor(Duration.ofSeconds(2));
        List<String> minority = List.of(LookupReader.NODE_NAME, "storage-0", "storage-1");
        holdMessages((receiverName, message) -> minority.contains(receiverName)
                && ((message instanceof PlacementUpdate update && lacksFirstNode(update.placement()))
                        || (message instanceof JobNotice notice
                                && notice.layout() != null
                                && lacksFirstNode(notice.layout().placement()))));
        var unused = cluster.callLeader(leader -> leader.decommissionNode("storage-0", true));
        cluster.getSimulation()
                .runUntil(() -> lacksFirstNode(cluster.getJobRecord().placement()), Duration.ofMinutes(2));
        isolateNodes(minority, List.of());
        runWithInput(Duration.ofSeconds(3));
        runUntilNextCheckpoint();

        for (String key : LookupReader.ALL_KEYS) {
            reader.selectKey(key);
            assertThatThrownBy(reader.runLookup()::join).hasMessageContaining("no leading coordinator");
        }
    }

    private static boolean lacksFirstNode(Placement placement) {
        return Arrays.stream(placement.replicas()).noneMatch(node -> node == 0);
    }

    /** Starts a fault while all nodes have the same last commit, and returns after the next one. */
    private <T> T runWithoutCommits(Supplier<T> fault) {
        cluster.getWorkers().forEach(worker -> worker.setPaused(true));
        cluster.getSimulation().runFor(Duration.ofMillis(200));
        T result = fault.get();
        cluster.getWorkers().forEach(worker -> worker.setPaused(false));
        runUntilNextCheckpoint();
        return result;
    }

    /** Cuts {@code names} off from all other hosts but {@code peerNames}, and returns those hosts. */
    private List<String> isolateNodes(List<String> names, List<String> peerNames) {
        List<String> others = cluster.getHosts().stream()
                .map(Host::getName)
                .filter(name -> !names.contains(name) && !peerNames.contains(name))
                .toList();
        cluster.getNetwork().partition(names, others);
        return others;
    }
}
