package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.Limits;
import io.keylane.coordinator.admin.JobState;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.message.EditMessage.EditStatus;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A job with a key group count that release 0.4.0 chose for too many input files. */
final class KeyGroupLimitTest {
    private static final int KEY_GROUP_COUNT = Limits.MAX_KEY_GROUP_COUNT + 1;

    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, Duration.ofMinutes(1), KEY_GROUP_COUNT);

    @Test
    void failsJobForEachNewWorkerUntilItIsDeleted() {
        for (int startCount = 0; startCount < 2; startCount++) {
            List<ScriptedWorker> workers = cluster.startWorkers();
            cluster.runForMillis(2000);

            assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.FAILED);
            assertThat(cluster.getJob().lifecycle().failure().message())
                    .contains("keyGroupCount=32769", "lost the state");
            assertThat(workers).allMatch(worker -> worker.assignment == null);
        }
        cluster.crashWorkers();
        cluster.runForMillis(2000);
        cluster.runUntil(cluster.getLeader().deleteJob("job", false)::isDone, 2000);
        assertThat(cluster.getJob()).isNull();
    }

    @Test
    void refusesRestoreOfSuchJob() {
        var plan = new ImportPlan(
                "instance",
                KEY_GROUP_COUNT,
                List.of(),
                StateCatalog.EMPTY,
                true,
                null,
                Map.of(),
                0,
                List.of(),
                List.of(),
                null);

        var directive = cluster.runImport(plan, new long[KEY_GROUP_COUNT]);

        assertThat(directive.status()).isEqualTo(EditStatus.REFUSED);
        assertThat(directive.reason()).contains("keyGroupCount=32769");
    }
}
