package io.keylane.benchmarks.store;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;

/** The CPU time that the calling thread spent on one kind of operation, and the storage reads that it caused. */
final class OperationCost {
    private final Counter reads;
    private final Counter deviceReads;
    private long operationCount;
    private long cpuNanos;
    private double readCount;
    private double deviceReadCount;
    private long deviceBytes;

    /** The counts include the reads of merges that run during the operations. */
    OperationCost(MeterRegistry meters) {
        reads = meters.counter("keylane.store.disk.reads");
        deviceReads = meters.counter("keylane.store.device.reads");
    }

    void measureOperations(long count, Runnable operations) {
        IoCounters before = IoCounters.readThreadCounters();
        readCount -= reads.count();
        deviceReadCount -= deviceReads.count();
        long startNanos = getThreadCpuNanos();
        operations.run();
        cpuNanos += getThreadCpuNanos() - startNanos;
        IoCounters after = IoCounters.readThreadCounters();
        readCount += reads.count();
        deviceReadCount += deviceReads.count();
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
        return "%.3f us, %.3f reads, %.3f device reads, %.0f device bytes"
                .formatted(
                        getMicrosPerOperation(),
                        readCount / operationCount,
                        deviceReadCount / operationCount,
                        (double) deviceBytes / operationCount);
    }
}
