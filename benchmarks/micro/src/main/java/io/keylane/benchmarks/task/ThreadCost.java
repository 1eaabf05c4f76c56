package io.keylane.benchmarks.task;

import java.lang.management.ManagementFactory;

/** The CPU time and allocation of the current thread, without those of the benchmark's own work. */
final class ThreadCost {
    private final com.sun.management.ThreadMXBean threads =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    private long excludedNanos;
    private long excludedBytes;

    void runExcluded(Runnable action) {
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        long startNanos = threads.getCurrentThreadCpuTime();
        action.run();
        excludedNanos += threads.getCurrentThreadCpuTime() - startNanos;
        excludedBytes += threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    long getCpuNanos() {
        return threads.getCurrentThreadCpuTime() - excludedNanos;
    }

    long getAllocatedBytes() {
        return threads.getCurrentThreadAllocatedBytes() - excludedBytes;
    }
}
