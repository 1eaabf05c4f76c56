package io.keylane.coordinator;

import static io.keylane.coordinator.ScriptedWorker.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.MergeProgress;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.protocol.AlignmentPlan;
import io.keylane.protocol.message.ControlMessage.AlignmentReport;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The attempts of a source that grows from 4 partitions. */
final class AlignmentTest {
    private static final PartitionBoundary FIRST = new PartitionBoundary(Collections.nCopies(4, 3000L), 6);
    private static final PartitionBoundary SECOND = new PartitionBoundary(Collections.nCopies(6, 6000L), 8);
    private static final int TIMEOUT_MILLIS = 100_000;

    private final ScriptedCluster cluster = new ScriptedCluster(2, 3);
    private List<ScriptedWorker> workers;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passesEachBoundaryInParallelAfterCheckpointCoversIt(boolean isNewJob) {
        if (!isNewJob) {
            startWorkers(4);
        }
        startWorkers(8, FIRST, SECOND);
        assertAlignment(4, FIRST, SECOND);

        workers.get(1).isAcknowledging = false;
        cluster.runForMillis(2000);
        assertAlignment(4, FIRST, SECOND);
        assertThat(cluster.getStatus().diagnosis()).contains("offsets left before it switches to 6 partitions");
        workers.get(1).isAcknowledging = true;

        awaitBoundary(FIRST);
        assertAlignment(4, SECOND);
        awaitBoundary(SECOND);
        assertAlignment(4);
        assertThat(cluster.getJob().attempt().formerPartitionCounts()).isEmpty();
    }

    @Test
    void needsOneAttemptIfJobHasCaughtUp() {
        startWorkers(4);
        startWorkers(6, new PartitionBoundary(Collections.nCopies(4, 10L), 6));

        assertAlignment(4);
    }

    @Test
    void keepsBoundaryThatNoWorkerRegistersAnyMore() {
        startWorkers(4);
        startWorkers(6, FIRST);
        startWorkers(4);

        assertAlignment(4, FIRST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergesUnplannedAdditionOnlyUpToLaterBoundary(boolean finishesEarly) {
        startWorkers(4);
        startWorkers(8, SECOND);
        assertAlignment(1, SECOND);
        if (finishesEarly) {
            workers.get(0).alignments = Map.of(SOURCE, new AlignmentReport(true, null, false));
            cluster.runForMillis(1000);
            assertAlignment(4, SECOND);
        }

        awaitBoundary(SECOND);
        assertAlignment(4);
    }

    @Test
    void mergesUnplannedAdditionOnlyAfterEarlierBoundary() {
        startWorkers(4);
        startWorkers(8, FIRST);
        assertAlignment(4, FIRST);

        awaitBoundary(FIRST);
        assertAlignment(1);
        assertThat(workers.get(0).assignment.formerPartitionCounts()).containsEntry(SOURCE, List.of(6));
    }

    @Test
    void keepsProgressOfMergeUntilNextUnplannedAddition() {
        startWorkers(4);
        startWorkers(5);
        for (var progress : List.of(
                new MergeProgress(70_000, List.of()), new MergeProgress(71_000, Collections.nCopies(5, 9000L)))) {
            workers.get(0).alignments = Map.of(SOURCE, new AlignmentReport(false, progress, false));
            cluster.runForMillis(500);
            startWorkers(5);

            assertThat(getAlignment().mergeProgress()).isEqualTo(progress);
            assertThat(cluster.getStatus().diagnosis())
                    .contains(
                            "one task merges source 'input'",
                            progress.endOffsets().isEmpty() ? "waited 70 s" : "offsets left");
        }
        startWorkers(6);
        assertThat(getAlignment().mergeProgress()).isEqualTo(MergeProgress.INITIAL);
    }

    @Test
    void delaysJoiningWorkerWhileMergeHasBacklog() {
        startWorkers(4);
        startWorkers(5);
        workers.get(0).alignments = Map.of(SOURCE, new AlignmentReport(false, null, true));
        cluster.startWorker("worker-2");
        cluster.runForMillis(10_000);
        assertThat(cluster.getJob().attempt().workers()).hasSize(2);
        assertThat(cluster.getStatus().workers()).hasSize(3).allMatch(StatusResponse.WorkerStatus::hasJoined);

        workers.get(0).alignments = Map.of(SOURCE, new AlignmentReport(false, null, false));
        cluster.runUntil(() -> cluster.getJob().attempt().workers().size() == 3, 2000);
    }

    @Test
    void mergesBeyondBoundaryUntilMergeFinishesIfProducerHasKeptFormerCount() {
        startWorkers(4);
        startWorkers(6, new PartitionBoundary(FIRST.offsets(), 6, Collections.nCopies(4, 3500L)));
        assertAlignment(4, FIRST);
        awaitBoundary(FIRST);
        assertAlignment(1);

        cluster.runUntil(
                () -> cluster.getJob().recoveryPoint().positions().get(0).offset() > 3500, TIMEOUT_MILLIS);
        startWorkers(6, new PartitionBoundary(FIRST.offsets(), 6, Collections.nCopies(4, 3500L)));
        assertAlignment(1);
        workers.get(0).alignments = Map.of(SOURCE, new AlignmentReport(true, null, false));
        cluster.runForMillis(1000);
        assertAlignment(4);
    }

    @Test
    void startsMergeOnceWorkerFindsProducerWithFormerCount() {
        List<Long> offsets = Collections.nCopies(4, 0L);
        startWorkers(6, new PartitionBoundary(offsets, 6));
        assertAlignment(4);

        workers.get(0).boundaries = Map.of(
                SOURCE,
                List.of(new PartitionBoundary(offsets, 6, Collections.nCopies(4, PartitionBoundary.END_OF_PARTITION))));
        cluster.getLeader().handleMessage("worker-0", workers.get(0).createRegistration());
        cluster.runForMillis(2000);

        assertAlignment(1);
    }

    /** The boundary of a hybrid source names a lower count if its live keys may have moved. */
    @Test
    void keepsMergeIfLaterWorkerNamesHigherCountForSameBoundary() {
        var uncertain = new PartitionBoundary(FIRST.offsets(), 5);
        startWorkers(8, uncertain);
        startWorkers(8, new PartitionBoundary(FIRST.offsets(), 8));
        assertAlignment(4, uncertain);
        awaitBoundary(uncertain);
        assertAlignment(1);

        startWorkers(8, new PartitionBoundary(FIRST.offsets(), 8));
        assertAlignment(1);
    }

    @Test
    void waitsAfterCommandUntilWorkerHasSeenAllPartitions() {
        startWorkers(6, FIRST);
        startWorkers(4);
        cluster.runUntil(cluster.getLeader().skipRecord(null, SOURCE, 0, 1_000_000)::isDone, 1000);
        cluster.runForMillis(5000);
        assertThat(cluster.getJob().attempt().workers()).isEmpty();
        assertThat(cluster.getStatus().failure().message()).contains("only 4 of the 6 partitions");

        startWorkers(6, FIRST);
        assertAlignment(4, FIRST);
    }

    private void startWorkers(int partitionCount, PartitionBoundary... boundaries) {
        workers = cluster.startWorkers();
        for (ScriptedWorker worker : workers) {
            worker.startPositions = ScriptedWorker.createPositions(partitionCount, "topic-id", 0);
            worker.boundaries = Map.of(SOURCE, List.of(boundaries));
        }
        cluster.runUntil(
                () -> workers.stream().allMatch(worker -> worker.assignment != null)
                        && cluster.getStatus().jobState() == JobState.RUNNING,
                TIMEOUT_MILLIS);
        cluster.runForMillis(500);
    }

    private void awaitBoundary(PartitionBoundary boundary) {
        cluster.runUntil(() -> !getAlignment().boundaries().contains(boundary), TIMEOUT_MILLIS);
        assertThat(workers.get(0).assignment.partitions().subList(0, boundary.getFormerPartitionCount()))
                .allMatch(assigned ->
                        assigned.position().offset() >= boundary.offsets().get(0));
    }

    private void assertAlignment(int expectedReaderCount, PartitionBoundary... expectedBoundaries) {
        assertThat(getAlignment().boundaries()).containsExactly(expectedBoundaries);
        assertThat(workers.get(0).assignment.partitions().stream()
                        .map(AssignedPartition::task)
                        .distinct())
                .hasSize(expectedReaderCount);
    }

    private AlignmentPlan getAlignment() {
        return workers.get(0).assignment.getAlignment(SOURCE);
    }
}
