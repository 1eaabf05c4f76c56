package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.message.ExchangeMessage.Frame;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage.SectionResponse;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.protocol.message.StorageMessage.StageResponse;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.StateExport;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An export of a running job pins a cut. The cluster compares each export with the model. */
class CutScenarioTest extends Scenario {
    private final Set<EpochKind> stagedKinds = EnumSet.noneOf(EpochKind.class);
    private long cutEpoch;
    private int frameCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exportsWithoutJobWideEpoch(boolean pullsSections) {
        startLanes(pullsSections);
        int attempt = getAttempt();

        for (int count = 0; count < 5; count++) {
            finishExport(cluster.startExport());
            runWithInput(Duration.ofMillis(600));
        }

        assertThat(stagedKinds).containsExactlyInAnyOrder(EpochKind.LANE, EpochKind.CUT);
        assertThat(frameCount == 0).isEqualTo(pullsSections);
        assertThat(getAttempt()).isEqualTo(attempt);
        cluster.waitUntilCaughtUp();
    }

    @Test
    void publishesOutputWhileExportWaitsForPausedWorker() {
        startLanes(true);
        getWorker(0).setPaused(true);
        CompletableFuture<StateExport> export = cluster.startExport();
        runWithInput(Duration.ofMillis(200));
        long publishedCount = cluster.getChecker().getPublishedCount();

        runWithInput(Duration.ofMillis(600));

        assertThat(cluster.getChecker().getPublishedCount()).isGreaterThan(publishedCount);
        getWorker(0).setPaused(false);
        finishExport(export);
        assertThat(stagedKinds).doesNotContain(EpochKind.JOB_WIDE);
    }

    /** The cursors of a cut precede it, so storage must keep its sections although the checkpoint is aligned. */
    @Test
    void readsSectionsOfCutAfterItIsRecorded() {
        startLanes(true);
        CompletableFuture<StateExport> export = cluster.startExport();
        runWithInputUntil(() -> cutEpoch > 0);
        SimulatedNetwork.Interceptor truncation =
                (sender, receiver, message) -> message instanceof SectionResponse response
                        ? new SectionResponse(
                                response.client(),
                                response.requestId(),
                                response.status(),
                                response.sections().stream()
                                        .filter(section -> section.epoch() < cutEpoch)
                                        .toList(),
                                false)
                        : message;
        cluster.getNetwork().addInterceptor(truncation);
        // The record of the cut then shows that its output is published.
        Runnable releaseReports = holdMessages((receiver, message) -> message instanceof WorkerReport);
        runWithInput(Duration.ofMillis(400));
        releaseReports.run();
        finishExport(export);
        runWithInput(Duration.ofMillis(800));

        cluster.getNetwork().removeInterceptor(truncation);

        cluster.waitUntilCaughtUp();
    }

    /** The lanes commit declined epochs, whose records are never aligned. */
    @Test
    void finishesBoundedInputAlthoughEachEpochExceedsTimeout() {
        startLanes(false);
        long delayNanos = cluster.getConfiguration()
                .coordinator()
                .checkpoints()
                .timeout()
                .plusSeconds(1)
                .toNanos();
        Set<Message> delayed = Collections.newSetFromMap(new IdentityHashMap<>());
        cluster.getNetwork().addInterceptor((sender, receiver, message) -> {
            if (!(message instanceof StageResponse) || !delayed.add(message)) {
                return message;
            }
            cluster.getSimulation()
                    .schedule(delayNanos, () -> cluster.getNetwork().deliverMessage(sender, receiver, message));
            return null;
        });
        runWithInput(Duration.ofMillis(500));

        cluster.finishInput();

        assertThat(cluster.getJobRecord().recoveryPoint().isFinished()).isTrue();
    }

    private void startLanes(boolean pullsSections) {
        ClusterConfiguration configuration =
                ClusterConfiguration.createDefault().withElasticCheckpoints();
        configuration = pullsSections ? configuration.withPulledSections() : configuration;
        // Storage deletes each log record as soon as it may.
        StorageSettings storage = configuration.storage().withLog(new StorageSettings.Log(1, 1, 0));
        cluster = new TestCluster(new SimulatedCluster(1), configuration.withSettings(configuration.worker(), storage));
        startJob();
        runWithInput(Duration.ofSeconds(2));
        cluster.getNetwork().addInterceptor((sender, receiver, message) -> {
            if (message instanceof StageRequest request) {
                stagedKinds.add(request.kind());
                cutEpoch =
                        request.kind() == EpochKind.CUT ? request.checkpoint().epoch() : cutEpoch;
            }
            frameCount += message instanceof Frame ? 1 : 0;
            return message;
        });
    }

    private void finishExport(CompletableFuture<StateExport> export) {
        runWithInputUntil(() -> export.isDone() && export.join().isFinished());
    }
}
