package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.EditMessage.JobDeletion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

    @Test
    void syncsCommitsOnOtherNodeIfNoHolderAnswers() {
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        List<String> holderNames = listHolders();
        Set<String> receiverNames = new HashSet<>();
        cluster.simulation.getNetwork().addInterceptor((sender, receiver, message) -> {
            if (message instanceof BackupMessage.Backup backup
                    && backup.position().jobId() == 1) {
                receiverNames.add(receiver);
            }
            return message instanceof BackupMessage && holderNames.contains(receiver) ? null : message;
        });
        long epoch = cluster.getStatus().lastCheckpoint().epoch();

        cluster.runForMillis(5000);

        assertThat(receiverNames).hasSize(4);
        assertThat(cluster.getStatus().lastCheckpoint().epoch()).isGreaterThan(epoch + 2);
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
