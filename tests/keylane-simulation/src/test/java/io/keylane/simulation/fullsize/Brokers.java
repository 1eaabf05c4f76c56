package io.keylane.simulation.fullsize;

import java.util.List;
import java.util.random.RandomGenerator;

/** The times at which Kafka's requests end. A request takes a random CPU time, which the stalls of its broker lengthen. */
record Brokers(List<Machine> machines, RandomGenerator random) {
    private static final double MEDIAN_REQUEST_NANOS = 4e6;
    private static final double REQUEST_LOG_DEVIATION = 0.9;

    /** Returns the end of a request to the leader of {@code partition}. */
    long callLeader(int partition, long startNanos) {
        return callBroker(partition, startNanos);
    }

    /** Returns when both followers have the records that the leader had at {@code startNanos}, and the leader knows it. */
    long replicateRecords(int partition, long startNanos) {
        return callBroker(
                partition, Math.max(callBroker(partition + 1, startNanos), callBroker(partition + 2, startNanos)));
    }

    long callAllBrokers(long startNanos) {
        long endNanos = startNanos;
        for (int index = 0; index < machines.size(); index++) {
            endNanos = Math.max(endNanos, callBroker(index, startNanos));
        }
        return endNanos;
    }

    private long callBroker(int index, long startNanos) {
        long cpuNanos = (long) (MEDIAN_REQUEST_NANOS * Math.exp(REQUEST_LOG_DEVIATION * random.nextGaussian()));
        Machine machine = machines.get(index % machines.size());
        // A request passes a network thread and a handler thread.
        return machine.stalls.computeEndNanos(
                startNanos + machine.drawWakeUpNanos() + machine.drawWakeUpNanos(), cpuNanos);
    }
}
