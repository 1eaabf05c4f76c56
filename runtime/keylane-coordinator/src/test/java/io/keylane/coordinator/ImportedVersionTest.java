package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.EditMessage.EditDirective;
import io.keylane.protocol.message.EditMessage.EditStatus;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The imported state has a field that the first version lacks. */
final class ImportedVersionTest {
    private static final List<StateSchema> FIRST =
            List.of(ScriptedWorker.createSchema("profile", "record(count:long)"));
    private static final List<StateSchema> SECOND =
            List.of(ScriptedWorker.createSchema("profile", "record(count:long,limit:int)"));

    private final ScriptedCluster cluster = new ScriptedCluster(2, 3);

    @Test
    void refusesImportBesideWorkersThatLackField() {
        startWorkers(FIRST);

        EditDirective end = runImport(SECOND);

        assertThat(end.status()).isEqualTo(EditStatus.REFUSED);
        assertThat(end.reason()).contains("running workers lack field='limit'");
    }

    @Test
    void refusesWorkersThatWerePausedDuringImportUntilFirstCheckpoint() {
        List<ScriptedWorker> workers = startWorkers(FIRST);
        workers.forEach(
                worker -> cluster.simulation.findRunningNode(worker.getName()).setPaused(true));
        cluster.runForMillis(10_000);
        assertThat(runImport(SECOND).status()).isEqualTo(EditStatus.FINISHED);

        workers.forEach(
                worker -> cluster.simulation.findRunningNode(worker.getName()).setPaused(false));
        cluster.runForMillis(15_000);

        assertThat(cluster.getJob().attempt().workers()).isEmpty();
        assertThat(workers).allSatisfy(worker -> assertThat(worker.refusal).contains("lacks field='limit'"));
        assertJobRunsWith(SECOND);
        assertJobRunsWith(FIRST);
    }

    @Test
    void runsSavepointThatWasRestoredForEarlierVersion() {
        assertThat(runImport(FIRST).status()).isEqualTo(EditStatus.FINISHED);

        assertJobRunsWith(FIRST);
    }

    private void assertJobRunsWith(List<StateSchema> schemas) {
        assertThat(startWorkers(schemas)).allMatch(worker -> worker.refusal == null && worker.assignment != null);
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.RUNNING);
    }

    private List<ScriptedWorker> startWorkers(List<StateSchema> schemas) {
        List<ScriptedWorker> workers = cluster.startWorkers();
        workers.forEach(worker -> worker.schemas = schemas);
        cluster.runForMillis(5000);
        return workers;
    }

    private EditDirective runImport(List<StateSchema> commandSchemas) {
        var plan = new ImportPlan(
                "instance",
                16,
                List.of(),
                new StateCatalog(SECOND),
                true,
                null,
                Map.of(),
                0,
                commandSchemas,
                List.of(),
                null);
        return cluster.runImport(plan, new long[16]);
    }
}
