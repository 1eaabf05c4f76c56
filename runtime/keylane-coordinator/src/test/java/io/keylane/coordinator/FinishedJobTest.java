package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Timer;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StopResponse;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands and new versions after the end of bounded input. */
final class FinishedJobTest {
    private final ScriptedCluster cluster = new ScriptedCluster(2, 3);

    @Test
    void stopsWithoutWorkers() {
        finishJob();
        cluster.crashWorkers();
        cluster.runForMillis(1000);
        String lastCheckpoint = cluster.getJob().getCompleted().toString();

        CompletableFuture<StopResponse> stop = cluster.getLeader().stopJob(null);
        cluster.runUntil(stop::isDone, 10_000);

        assertThat(stop.join().lastCheckpoint()).isEqualTo(lastCheckpoint);
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.STOPPED);
    }

    @Test
    void doesNotStopWithoutWorkersWhileOutputIsUnpublished() {
        for (ScriptedWorker worker : finishJob()) {
            worker.hasOutput = true;
            worker.isPublishing = false;
        }
        cluster.runForMillis(2000);
        cluster.crashWorkers();

        CompletableFuture<StopResponse> stop = cluster.getLeader().stopJob(null);
        cluster.runForMillis(10_000);

        assertThat(stop).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartsImportedEndOfInputWatermarksOnlyForAddedSource(boolean addsSource) {
        List<StateSchema> schemas = List.of(ScriptedWorker.createSchema("count", "long"));
        var ended = new SourcePosition(ScriptedWorker.SOURCE, 0, "file", 5, Timer.END_OF_INPUT_MILLIS);
        var added = new SourcePosition("added", 0, "file", 0, Long.MIN_VALUE);
        long[] watermarks = new long[16];
        Arrays.fill(watermarks, Timer.END_OF_INPUT_MILLIS);
        cluster.runImport(
                new ImportPlan(
                        "instance",
                        16,
                        List.of(ended),
                        new StateCatalog(schemas),
                        true,
                        null,
                        Map.of(),
                        0,
                        schemas,
                        List.of(),
                        null),
                watermarks);

        List<ScriptedWorker> workers = cluster.startWorkers();
        workers.forEach(worker -> worker.startPositions = addsSource ? List.of(ended, added) : List.of(ended));
        cluster.runUntil(() -> workers.get(0).assignment != null, 10_000);

        assertThat(workers.get(0).assignment.keyGroupWatermarks())
                .containsOnly(addsSource ? Long.MIN_VALUE : Timer.END_OF_INPUT_MILLIS);
    }

    private List<ScriptedWorker> finishJob() {
        List<ScriptedWorker> workers = cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        for (ScriptedWorker worker : workers) {
            worker.hasInputEnded = true;
            worker.hasOutput = false;
        }
        cluster.runUntilState(JobState.FINISHED, 1);
        return workers;
    }
}
