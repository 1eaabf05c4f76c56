package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.leader.backup.BackupHolders;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Command;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.Placement.ShardMove;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.EditMessage.JobDeletion;
import io.keylane.protocol.testing.SimulatedNetwork.Interceptor;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.testsupport.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backups of a job's commits, when their holders are behind, unreachable or full. */
final class JobBackupTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 4);

    @Test
    void limitsBytesOfRepeatedBackupsToHolderThatIsBehind() {
        List<SourcePosition> positions = IntStream.range(0, 1000)
                .mapToObj(
                        index -> new SourcePosition(ScriptedWorker.SOURCE, index, "p".repeat(2000), 0, Long.MIN_VALUE))
                .toList();
        cluster.startWorkers().forEach(worker -> worker.startPositions = positions);
        cluster.runUntilState(JobState.RUNNING, 1);
        String holderName = listHolders().get(0);
        AtomicInteger backupCount = new AtomicInteger();
        cluster.simulation.getNetwork().addInterceptor((sender, receiver, message) -> {
            if (message instanceof BackupMessage.Backup backup
                    && backup.position().jobId() == 1
                    && receiver.equals(holderName)) {
                backupCount.incrementAndGet();
            }
            return message;
        });

        // Each of the 30 reports names no backup.
        cluster.runForMillis(3000);

        assertThat(backupCount).hasValueBetween(1, 4);
    }

    @ParameterizedTest(name = "silentHolderCount={0}")
    @ValueSource(ints = {1, 2, 3})
    void announcesCommitsOnlyWithQuorumOfHolders(int silentHolderCount) {
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        Interceptor lostBackups = dropBackupsTo(listHolders().subList(0, silentHolderCount));
        cluster.runForMillis(100);
        long epoch = cluster.getStatus().lastCheckpoint().epoch();

        cluster.runForMillis(5000);

        if (silentHolderCount > 1) {
            assertThat(cluster.getStatus().lastCheckpoint().epoch()).isEqualTo(epoch);
            assertThat(cluster.storageNodes)
                    .allMatch(node -> node.directives.get(1).completed().epoch() <= epoch);
            cluster.simulation.getNetwork().removeInterceptor(lostBackups);
            cluster.runForMillis(5000);
        }
        assertThat(cluster.getStatus().lastCheckpoint().epoch()).isGreaterThan(epoch + 2);
    }

    @Test
    void doesNotBlameLeaderForTwoFailedHolders() {
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        listHolders()
                .subList(0, 2)
                .forEach(name -> cluster.simulation.findRunningNode(name).setPaused(true));

        cluster.runForMillis(10_000);

        assertThat(cluster.getStatus().diagnosis())
                .contains("fewer than 2 available replicas")
                .doesNotContain("cut off");
    }

    @KnownIssue("copies-2: a pin reveals the last commit, which lacks its backup while two holders are down.")
    @Test
    void failsToConfirmPinWithOneReplica() {
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        listHolders()
                .subList(0, 2)
                .forEach(name -> cluster.simulation.findRunningNode(name).setPaused(true));
        cluster.runForMillis(10_000);

        var confirmation = cluster.getLeader().pinCheckpoint("job").thenCompose(pin -> cluster.getLeader()
                .awaitBackups("job"));
        cluster.runForMillis(10_000);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(confirmation).isCompleted());
    }

    @Test
    void sendsDirectivesIfFullDisksPreventQuorum() {
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        assertThat(listHolders()).contains("storage-0", "storage-1");
        cluster.storageNodes.subList(0, 2).forEach(node -> node.diskFailure = "No space left on device");
        dropBackupsTo(List.of("storage-0", "storage-1"));
        cluster.log.changeLeader();
        cluster.runForMillis(1000);
        cluster.storageNodes.forEach(node -> node.directives.clear());

        cluster.runForMillis(1000);

        assertThat(cluster.storageNodes).allMatch(node -> node.directives.containsKey(1));
        assertThat(cluster.getLeader().awaitBackups("job")).isNotDone();
    }

    @Test
    void requiresQuorumOfBothReplicaSetsDuringJointMove() {
        List<NodeEndpoint> nodes =
                Stream.of("a", "b", "c", "d").map(SimulatedNode::createEndpoint).toList();
        var placement = new Placement(2, nodes, new int[] {0, 1, 2}, List.of(new ShardMove(0, 2, 3, true)));
        var holders = new BackupHolders(placement, name -> false);

        assertThat(holders.hasQuorum(Set.of("a", "b")::contains)).isTrue();
        assertThat(holders.hasQuorum(Set.of("a", "c", "d")::contains)).isTrue();
        assertThat(holders.hasQuorum(Set.of("a", "c")::contains)).isFalse();
        assertThat(holders.hasQuorum(Set.of("a", "d")::contains)).isFalse();
        assertThat(new BackupHolders(placement, "d"::equals).hasQuorum(Set.of("a", "c")::contains))
                .isTrue();
    }

    @ParameterizedTest(name = "isAlreadyDecommissioned={0}")
    @ValueSource(booleans = {false, true})
    void continuesOnceLostTargetOfJointMoveIsDecommissioned(boolean isAlreadyDecommissioned) {
        var large = new ScriptedCluster(1, 6);
        List<ScriptedWorker> workers = large.startWorkers();
        large.runUntilState(JobState.RUNNING, 1);
        large.runForMillis(2000);
        workers.get(0).acceptsPlacements = false;
        Placement placement = large.getJob().placement();
        IntFunction<String> toName = node -> placement.nodes().get(node).name();
        large.runUntil(large.getLeader().decommissionNode(toName.apply(placement.getReplica(0, 0)), true)::isDone, 500);
        Supplier<Stream<ShardMove>> jointMoves =
                () -> large.getJob().placement().moves().stream().filter(move -> move.shard() == 0 && move.isJoint());
        large.runUntil(() -> jointMoves.get().findAny().isPresent(), 5000);
        String targetName =
                toName.apply(jointMoves.get().findAny().orElseThrow().toNode());
        large.crashNode(targetName);
        large.crashNode(toName.apply(placement.getReplica(0, 1)));
        if (isAlreadyDecommissioned) {
            large.log.commitEntry(new Command("", 1, new Change.DecommissionNode(targetName, true, false)).toBytes());
        }
        large.log.changeLeader();
        large.runForMillis(5000);
        assertThat(large.getLeader().awaitBackups("job")).isNotDone();

        large.runUntil(large.getLeader().decommissionNode(targetName, true)::isDone, 500);
        large.runForMillis(5000);

        assertThat(large.getLeader().awaitBackups("job")).isDone();
        assertThat(large.getJob().placement().moves())
                .noneMatch(move -> toName.apply(move.toNode()).equals(targetName));
    }

    private Interceptor dropBackupsTo(List<String> nodeNames) {
        Interceptor interceptor = (sender, receiver, message) ->
                message instanceof BackupMessage && nodeNames.contains(receiver) ? null : message;
        cluster.simulation.getNetwork().addInterceptor(interceptor);
        return interceptor;
    }

    @Test
    void deletesJobWhenNoDiskHasSpaceForBackup() {
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        List<String> receiverNames = new ArrayList<>();
        cluster.storageNodes.forEach(node -> node.diskFailure = "No space left on device");
        cluster.simulation.getNetwork().addInterceptor((sender, receiver, message) -> {
            if (message instanceof JobDeletion) {
                receiverNames.add(receiver);
            }
            return message instanceof BackupMessage ? null : message;
        });
        cluster.runForMillis(500);
        cluster.crashWorkers();
        cluster.runForMillis(5000);

        cluster.runUntil(cluster.getLeader().deleteJob("job", false)::isDone, 10_000);
        cluster.runForMillis(1000);

        assertThat(receiverNames).containsAll(List.of("storage-0", "storage-1", "storage-2", "storage-3"));
    }

    private List<String> listHolders() {
        Placement placement = cluster.getJob().placement();
        return IntStream.range(0, Placement.REPLICA_COUNT)
                .mapToObj(index ->
                        placement.nodes().get(placement.getReplica(0, index)).name())
                .toList();
    }
}
