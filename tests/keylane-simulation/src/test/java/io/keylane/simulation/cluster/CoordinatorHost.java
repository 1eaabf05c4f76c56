package io.keylane.simulation.cluster;

import io.keylane.coordinator.Coordinator;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.leader.Leader;
import io.keylane.engine.model.ProgramJob;
import io.keylane.protocol.testing.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Coordinator} on the simulated consensus log. */
public final class CoordinatorHost extends Host {
    private final TestCluster cluster;
    private @Nullable Coordinator coordinator;

    CoordinatorHost(TestCluster cluster, String name) {
        super(cluster.getSimulation(), name);
        this.cluster = cluster;
    }

    @Override
    void startProcess(SimulatedNode node) {
        coordinator = cluster.getLog()
                .startCoordinator(node, cluster.getConfiguration().coordinator());
    }

    boolean isLeader() {
        return isRunning() && coordinator.isLeader();
    }

    public StatusResponse getStatus() {
        return coordinator.getLeader().getStatus(ProgramJob.NAME);
    }

    /** Makes {@code request} on the main loop, if this coordinator then leads a job. */
    <T> CompletableFuture<T> callLeader(Function<Leader, CompletableFuture<T>> request) {
        CompletableFuture<CompletableFuture<T>> response = new CompletableFuture<>();
        findNode().getMainLoop().execute(() -> {
            if (coordinator.isLeader() && coordinator.getState().findJob(ProgramJob.NAME) != null) {
                response.complete(request.apply(coordinator.getLeader()));
            }
        });
        return response.thenCompose(Function.identity());
    }
}
