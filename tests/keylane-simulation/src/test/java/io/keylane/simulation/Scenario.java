package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The steps of scripted tests. The cluster checks the promises during each step, so a script need not repeat them. */
abstract class Scenario {
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration INPUT_INTERVAL = Duration.ofMillis(20);

    TestCluster cluster = new TestCluster(new SimulatedCluster(1), ClusterConfiguration.createDefault());

    /** Starts the cluster, and commits enough input for state and timers to exist. */
    final void startJob() {
        cluster.startHosts();
        runWithInput(Duration.ofSeconds(2));
        cluster.waitUntilCaughtUp();
    }

    final void runWithInput(Duration duration) {
        long endNanos = cluster.getSimulation().getNanos() + duration.toNanos();
        runWithInputUntil(() -> cluster.getSimulation().getNanos() >= endNanos, duration);
    }

    /** Returns directly after the event that makes {@code condition} true. */
    final void runWithInputUntil(BooleanSupplier condition) {
        runWithInputUntil(condition, STEP_TIMEOUT);
    }

    final void runUntilNextCheckpoint() {
        CheckpointId completed = cluster.getChecker().getCompleted();
        runWithInputUntil(() -> cluster.getChecker().getCompleted().isAfter(completed));
    }

    final void runUntilNextAttempt() {
        int attempt = getAttempt();
        runWithInputUntil(() -> getAttempt() > attempt);
    }

    final int getAttempt() {
        return cluster.getJobRecord().attempt().number();
    }

    final Host getWorker(int index) {
        return cluster.getWorkers().get(index);
    }

    /** Withholds the messages that {@code filter} selects by their receiver. The result delivers them, and ends that. */
    final Runnable holdMessages(BiPredicate<String, Message> filter) {
        List<Runnable> deliveries = new ArrayList<>();
        SimulatedNetwork.Interceptor interceptor = (senderName, receiverName, message) -> {
            if (!filter.test(receiverName, message)) {
                return message;
            }
            deliveries.add(() -> cluster.getNetwork().deliverMessage(senderName, receiverName, message));
            return null;
        };
        cluster.getNetwork().addInterceptor(interceptor);
        return () -> {
            assertThat(deliveries).as("held messages").isNotEmpty();
            cluster.getNetwork().removeInterceptor(interceptor);
            deliveries.forEach(Runnable::run);
        };
    }

    private void runWithInputUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = cluster.getSimulation().getNanos() + timeout.toNanos();
        do {
            assertThat(cluster.getSimulation().getNanos()).as("time in ns").isLessThanOrEqualTo(deadlineNanos);
            cluster.appendRecords(3);
            cluster.checkMemory();
        } while (!cluster.getSimulation().tryRunUntil(condition, INPUT_INTERVAL));
    }

    final StatusResponse getStatus() {
        return cluster.findLeader().orElseThrow().getStatus();
    }

    protected List<CheckpointSummary> listCheckpoints(@Nullable HistoryPosition after) {
        var response = cluster.callLeader(
                leader -> CompletableFuture.completedFuture(leader.listCheckpoints(null, after, Integer.MAX_VALUE)));
        cluster.getSimulation().runUntil(response::isDone, Duration.ofSeconds(1));
        return response.join().checkpoints();
    }
}
