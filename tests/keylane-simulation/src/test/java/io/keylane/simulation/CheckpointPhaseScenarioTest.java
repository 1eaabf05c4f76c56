package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.CheckpointPhase;
import io.keylane.coordinator.admin.PhaseDuration;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.StorageMessage;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckpointPhaseScenarioTest extends Scenario {
    private static final Duration DELAY = Duration.ofMillis(800);

    /** Without input, the caches stay empty. */
    @BeforeEach
    void startIdleJob() {
        cluster.startHosts();
        cluster.waitUntil(() -> cluster.getChecker().getCompleted().epoch() > 20, "20 epochs have completed");
    }

    @Test
    void attributesLateTriggerToBarrierOfItsWorker() {
        checkDelayedMessages(ControlMessage.WorkerDirective.class, CheckpointPhase.BARRIER);
    }

    @Test
    void attributesSlowReadsToDrainOfTheirWorker() {
        checkDelayedMessages(StorageMessage.ReadResponse.class, CheckpointPhase.DRAIN);
    }

    @Test
    void attributesLateQuorumToStagingOfItsWorker() {
        checkDelayedMessages(StorageMessage.StageResponse.class, CheckpointPhase.STAGING);
    }

    @Test
    void attributesSlowSinkToPublicationOfItsWorker() {
        checkLongestPhase(getWorker(1).addLoopDelay("output", DELAY), CheckpointPhase.PUBLICATION);
    }

    private void checkDelayedMessages(Class<?> messageType, CheckpointPhase expectedPhase) {
        checkLongestPhase(
                holdMessages((receiverName, message) ->
                        receiverName.equals(getWorker(1).getName()) && messageType.isInstance(message)),
                expectedPhase);
    }

    private void checkLongestPhase(Runnable endDelay, CheckpointPhase expectedPhase) {
        runWithInput(DELAY);
        endDelay.run();
        runWithInput(Duration.ofSeconds(2));
        var response = cluster.callLeader(
                leader -> CompletableFuture.completedFuture(leader.listCheckpoints(null, null, Integer.MAX_VALUE)));
        cluster.waitUntil(response::isDone, "the leader has listed the checkpoints");

        PhaseDuration longest = response.join().phases().values().stream()
                .skip(5) // The first checkpoints wait for the start of the job.
                .flatMap(List::stream)
                .max(Comparator.comparingLong(PhaseDuration::durationMicros))
                .orElseThrow();
        assertThat(longest.phase()).isEqualTo(expectedPhase);
        assertThat(longest.slowestNode()).isEqualTo(getWorker(1).getName());
        assertThat(longest.durationMicros() / 1000).isBetween(DELAY.toMillis() / 4, 2 * DELAY.toMillis());
    }
}
