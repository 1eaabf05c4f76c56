package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import io.keylane.protocol.BroadcastIdentity;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage.WorkerPhase;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class BroadcastAdmissionTest {
    private static final BroadcastIdentity TOPIC = new BroadcastIdentity("rules", 750, "topic");
    private static final BroadcastIdentity OTHER_TOPIC = new BroadcastIdentity("rules", 750, "other");
    private static final BroadcastIdentity FILE = new BroadcastIdentity("rules", 0, "file");
    private static final BroadcastIdentity OTHER_FILE = new BroadcastIdentity("rules", 0, "other");

    private final ScriptedCluster cluster = new ScriptedCluster(2, 3);

    @Test
    void refusesChangedFileAfterCrash() {
        runWorker(FILE);

        assertThat(runWorker(OTHER_FILE).refusal).contains("'rules' has changed");
        assertThat(runWorker(FILE).assignment).isNotNull();
    }

    @Test
    void refusesChangedDelayAfterCrash() {
        runWorker(TOPIC);

        assertThat(runWorker(new BroadcastIdentity("rules", 2000, "topic")).refusal)
                .contains("activation delay");
    }

    @Test
    void acceptsChangedFileAfterStop() {
        stopJob(runWorker(FILE));

        assertThat(runWorker(OTHER_FILE).assignment).isNotNull();
        assertThat(runWorker(FILE).refusal).isNotNull();
    }

    @Test
    void acceptsOtherTopicOnlyWithConfirmation() {
        stopJob(runWorker(TOPIC));
        assertThat(runWorker(OTHER_TOPIC).refusal).contains("worker.confirmed-removals=rules");

        ScriptedWorker confirming = startConfirmingWorker();
        cluster.runForMillis(20_000);

        assertThat(confirming.assignment).isNotNull();
        assertThat(runWorker(OTHER_TOPIC).assignment).isNotNull();
        assertThat(runWorker(TOPIC).refusal).isNotNull();
    }

    @Test
    void returnsToTopicOfLastCheckpoint() {
        stopJob(runWorker(TOPIC));
        ScriptedWorker confirming = startConfirmingWorker();
        confirming.isAcknowledging = false;
        cluster.runUntil(() -> confirming.assignment != null, 20_000);

        assertThat(runWorker(TOPIC).assignment).isNotNull();
    }

    private ScriptedWorker startWorker(BroadcastIdentity identity) {
        ScriptedWorker worker = cluster.startWorker("worker-0");
        worker.broadcasts = List.of(identity);
        worker.graphFingerprint = identity.toString();
        return worker;
    }

    private ScriptedWorker startConfirmingWorker() {
        ScriptedWorker worker = startWorker(OTHER_TOPIC);
        worker.schemas = Stream.concat(worker.schemas.stream(), Stream.of(StateSchema.confirmRemoval("rules")))
                .toList();
        return worker;
    }

    private ScriptedWorker runWorker(BroadcastIdentity identity) {
        ScriptedWorker worker = startWorker(identity);
        cluster.runForMillis(20_000);
        return worker;
    }

    private void stopJob(ScriptedWorker worker) {
        worker.phase = WorkerPhase.LEAVING;
        cluster.runUntilState(JobState.STOPPED, 1);
    }
}
