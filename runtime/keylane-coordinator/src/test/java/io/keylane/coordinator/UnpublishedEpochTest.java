package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.leader.checkpoint.CheckpointTracker;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The job has 64 tasks. */
final class UnpublishedEpochTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, Duration.ofMinutes(10), 64);
    private final List<ScriptedWorker> workers = cluster.startWorkers();

    @Test
    void permitsMoreEpochsWithFewerTasks() {
        assertThat(Stream.of(1, 8, 16, 64, 1000).map(CheckpointTracker::computeUnpublishedLimit))
                .containsExactly(32_768, 32_768, 16_384, 4096, 4096);
    }

    @Test
    void slowsCheckpointsMoreWithMoreTasks() {
        assertThat(Stream.of(1, 64, 128, 512, 1000)
                        .map(CheckpointTracker::computeExcessEpochNanos)
                        .map(nanos -> nanos / 1_000_000))
                .containsExactly(10L, 10L, 40L, 640L, 1000L);
    }

    @Test
    void slowsCheckpointsWhileOutputStaysUnpublished() {
        long startEpoch = blockOutputBeyondLimit();
        long blockedEpoch = getCompletedEpoch();
        assertThat(blockedEpoch - startEpoch).isBetween(4150L, 4200L);
        // Epoch n beyond the limit waits n times 10 ms, so 1,000 s in all admit about 400 of them.
        cluster.runForMillis(760_000);
        blockedEpoch = getCompletedEpoch();
        assertThat(blockedEpoch - startEpoch).isBetween(4450L, 4520L);

        workers.forEach(worker -> worker.isPublishing = true);
        cluster.runForMillis(2000);

        assertThat(getCompletedEpoch()).isGreaterThan(blockedEpoch + 10);
    }

    @KnownIssue(
            "endpoints-9: storage indexes each unpublished epoch, so the slowest destination limits the checkpoints of all.")
    @Test
    void failsToKeepIntervalWhileOneDestinationLags() {
        blockOutputBeyondLimit();
        long epoch = getCompletedEpoch();

        cluster.runForMillis(2000);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(getCompletedEpoch()).isGreaterThan(epoch + 10));
    }

    /** Returns the epoch at which the output was blocked. */
    private long blockOutputBeyondLimit() {
        workers.forEach(worker -> worker.taskCount = 32);
        cluster.runUntilState(JobState.RUNNING, 1);
        workers.forEach(worker -> worker.isPublishing = false);
        long startEpoch = getCompletedEpoch();
        cluster.runForMillis(240_000);
        return startEpoch;
    }

    private long getCompletedEpoch() {
        return cluster.getJob().getCompleted().epoch();
    }
}
