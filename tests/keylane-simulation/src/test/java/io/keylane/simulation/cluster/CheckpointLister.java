package io.keylane.simulation.cluster;

import static io.keylane.engine.model.PromiseViolation.Promise.P3;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.engine.model.ProgramJob;
import io.keylane.engine.model.PromiseViolation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Lists the checkpoints as the admin route does, and requires that the newest one covers all output that was visible at the request. */
public final class CheckpointLister {
    private static final Duration INTERVAL = Duration.ofMillis(130);

    private final TestCluster cluster;
    private int answerCount;

    public CheckpointLister(TestCluster cluster) {
        this.cluster = cluster;
    }

    /** Repeats the request for the rest of the run. */
    public void startRequests() {
        Map<Integer, Long> visibleOffsets = cluster.getChecker().getHighestVisibleOffsets();
        cluster.callLeader(leader -> leader.awaitRecord(ProgramJob.NAME)
                        .thenApply(unused -> leader.listCheckpoints(ProgramJob.NAME, null, Integer.MAX_VALUE)))
                // A future would hide the violation.
                .thenAccept(response ->
                        cluster.getSimulation().schedule(0, () -> checkListing(response.checkpoints(), visibleOffsets)))
                .isDone();
        cluster.getSimulation().schedule(INTERVAL.toNanos(), this::startRequests);
    }

    public int getAnswerCount() {
        return answerCount;
    }

    private void checkListing(List<CheckpointSummary> checkpoints, Map<Integer, Long> visibleOffsets) {
        answerCount++;
        Map<Integer, Long> listedOffsets = new HashMap<>();
        checkpoints.forEach(checkpoint ->
                checkpoint.sourceOffsets().forEach(offset -> listedOffsets.put(offset.partition(), offset.offset())));
        visibleOffsets.forEach((partition, offset) -> {
            if (listedOffsets.getOrDefault(partition, 0L) <= offset) {
                throw new PromiseViolation(
                        P3,
                        "The output of partition=%d offset=%d was visible, but the listing ends at %s",
                        partition,
                        offset,
                        listedOffsets);
            }
        });
    }
}
