package io.keylane.protocol.message;

import io.keylane.protocol.NodeEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages with which the leader finds nodes that are alive, but slow or only partly connected. */
public sealed interface HealthMessage extends Message {
    @Override
    default TrafficClass getTrafficClass() {
        return TrafficClass.CONTROL;
    }

    /**
     * How a worker's process ran during one period.
     *
     * @param pausedFraction the share of the period in which it was stopped, throttled, collecting garbage or denied
     *     its cores by a hypervisor
     * @param usedCores its CPU time per second
     * @param waitingThreads the mean number of its threads that were runnable without a core
     */
    record ProcessorSample(double pausedFraction, double usedCores, double waitingThreads, int coreCount) {}

    /**
     * Sent by each worker to all coordinators, periodically and when {@code unreachableNodes} changes.
     *
     * @param targetsId that of its latest {@link ProbeTargets}, or 0
     * @param unreachableNodes the coordinators and probe targets that it does not hear
     * @param testedCores the result of its latest {@link SpeedTest} since it last got tasks, or 0
     */
    record HealthReport(
            String jobName,
            long incarnation,
            int targetsId,
            List<String> unreachableNodes,
            @Nullable ProcessorSample processor,
            double testedCores)
            implements HealthMessage {}

    /** The nodes that a worker must reach to run tasks. {@code targetsId} is a checksum of them. */
    record ProbeTargets(int targetsId, List<NodeEndpoint> workers, List<NodeEndpoint> storageNodes)
            implements HealthMessage {}

    /** Asks a worker without tasks to measure how many cores {@code threadCount} busy threads get. */
    record SpeedTest(int threadCount) implements HealthMessage {}

    /** Tells the leader which workers and storage nodes a follower can exchange messages with. {@code incarnation} identifies its process. */
    record FollowerReport(
            int reachableNodeCount, List<String> reachableNodes, String failure, long uptimeMillis, long incarnation)
            implements HealthMessage {}
}
