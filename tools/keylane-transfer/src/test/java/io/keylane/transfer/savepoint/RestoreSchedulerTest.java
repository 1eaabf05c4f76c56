package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.RepairMessage.CopyProgress;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.RestoreStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Restores one shard, whose first replica answers but has a stalled disk. */
class RestoreSchedulerTest {
    private static final Placement PLACEMENT = new Placement(
            1,
            IntStream.range(0, 3)
                    .mapToObj(index -> new NodeEndpoint("storage-" + index, "localhost", 1 + index))
                    .toList(),
            new int[] {0, 1, 2},
            List.of());

    private final AtomicLong clockNanos = new AtomicLong();
    private final RestoreScheduler scheduler = new RestoreScheduler(
            null,
            null,
            new RunSource(
                    new SavepointDirectory(Path.of("savepoint"), SavepointAccess.LOCAL),
                    new SavepointRuns(1, List.of(List.of(new SavepointRuns.SavedRun("0", 100, null, null))), null)),
            null,
            new AtomicLong(),
            clockNanos::get);

    @Test
    void offersShardToOtherReplicasAfterStall() {
        assertThat(isCompleteAfter(5, false, false, false)).isFalse();
        assertThat(listOfferedNodes()).containsExactly(0);

        assertThat(isCompleteAfter(20, false, false, false)).isFalse();
        assertThat(listOfferedNodes()).containsExactly(0, 1, 2);
    }

    @Test
    void endsAfterStallOnlyWithQuorum() {
        assertThat(isCompleteAfter(1, false, true, false)).isFalse();
        assertThat(isCompleteAfter(25, false, true, false)).isFalse();
        assertThat(isCompleteAfter(1, false, true, true)).isFalse();

        assertThat(isCompleteAfter(25, false, true, true)).isTrue();
    }

    @Test
    void failsOnlyWhenNoReplicaCanReadObjectStorage() {
        scheduler.handleReadFailure("storage-0", "Connection refused");
        assertThat(isCompleteAfter(25, false, false, false)).isFalse();
        assertThat(listOfferedNodes()).containsExactly(1, 2);

        scheduler.handleReadFailure("storage-1", "damaged");
        scheduler.handleReadFailure("storage-2", "damaged");
        assertThatThrownBy(() -> isCompleteAfter(1, false, false, false)).hasMessageContaining("storage-2: damaged");
        assertThat(isCompleteAfter(1, true, true, true)).isTrue();
    }

    @Test
    void measuresProgressWithinShardFromFirstStatus() {
        assertThat(scheduler.computeRestoredFraction(PLACEMENT)).isEmpty();

        isCompleteAfter(1, true, false);
        assertThat(scheduler.computeRestoredFraction(PLACEMENT)).hasValue(0.5);

        scheduler.handleStatus(
                "storage-1",
                new RestoreStatus(1, 0, JobProgress.NONE, new int[0], 0, List.of(new CopyProgress(0, 500))));
        assertThat(scheduler.computeRestoredFraction(PLACEMENT)).hasValue(0.75);
    }

    private boolean isCompleteAfter(int seconds, boolean... isRestoredByNode) {
        clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(seconds));
        for (int index = 0; index < isRestoredByNode.length; index++) {
            scheduler.handleStatus(
                    "storage-" + index,
                    new RestoreStatus(1, 0, JobProgress.NONE, new int[isRestoredByNode[index] ? 1 : 0], 0, List.of()));
        }
        return scheduler.checkCompletion(PLACEMENT);
    }

    private List<Integer> listOfferedNodes() {
        return IntStream.range(0, 3)
                .filter(index -> scheduler.selectShards(PLACEMENT, index, shard -> true).length > 0)
                .boxed()
                .toList();
    }
}
