package io.keylane.benchmarks.store;

import java.lang.management.ManagementFactory;

/** The CPU time that the calling thread spent on one kind of operation, and the storage reads that it caused. */
final class OperationCost {
    private long operationCount;
    private long cpuNanos;
    private long readCallCount;
    private long deviceBytes;

    void measureOperations(long count, Runnable operations) {
        IoCounters before = IoCounters.readThreadCounters();
        long startNanos = getThreadCpuNanos();
        operations.run();
        cpuNanos += getThreadCpuNanos() - startNanos;
        IoCounters after = IoCounters.readThreadCounters();
        readCallCount += after.readCallCount() - before.readCallCount() - IoCounters.READ_CALLS_PER_SAMPLE;
        deviceBytes += after.deviceReadBytes() - before.deviceReadBytes();
        operationCount += count;
    }

    static long getThreadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    long getOperationCount() {
        return operationCount;
    }

    double getMicrosPerOperation() {
        return cpuNanos / 1e3 / operationCount;
    }

    @Override
    public String toString() {
        return "%.3f us, %.3f read calls, %.0f device bytes"
                .formatted(
                        getMicrosPerOperation(),
                        (double) readCallCount / operationCount,
                        (double) deviceBytes / operationCount);
    }
}
