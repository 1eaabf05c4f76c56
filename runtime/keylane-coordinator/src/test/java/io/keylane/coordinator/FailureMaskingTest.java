package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import io.keylane.protocol.Failure;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FailureMaskingTest {
    private static final String CARD_NUMBER = "4242424242424242";

    @Test
    void showsExceptionMessageOfOperatorOnlyToAdminCredential() {
        ScriptedCluster cluster = new ScriptedCluster(2, 3);
        List<ScriptedWorker> workers = cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        workers.get(0).isAcknowledging = false;
        cluster.runForMillis(500);

        workers.get(0).failure = new Failure(false, "java.lang.NumberFormatException: " + CARD_NUMBER, "card", 3, 42);
        cluster.runUntil(() -> cluster.getLeader().getStatus(null).failure() != null, 2000);

        assertThat(cluster.getLeader().getDashboard(null, false).toString())
                .contains("offset 42 of partition 3", "The attempt failed: java.lang.NumberFormatException")
                .doesNotContain(CARD_NUMBER);
        assertThat(cluster.getLeader().getDashboard(null, true).status().diagnosis())
                .contains(CARD_NUMBER);
        assertThat(cluster.getLeader().getStatus(null).diagnosis()).contains(CARD_NUMBER);
    }
}
