package io.keylane.protocol.runtime;

import java.util.concurrent.CompletableFuture;

/** Measures the CPU time that this process gets. One thread calls it. */
public interface ProcessorMeter {
    /** For simulated processes, whose actions take no CPU time. */
    ProcessorMeter UNLIMITED = new ProcessorMeter() {
        @Override
        public Usage takeUsage() {
            return new Usage(0, 0, 1);
        }

        @Override
        public CompletableFuture<Double> measureCores(int threadCount) {
            return CompletableFuture.completedFuture((double) threadCount);
        }
    };

    /** {@code waitNanos} is the time for which threads were runnable without a core. Both are sums over all threads. */
    record Usage(long cpuNanos, long waitNanos, int coreCount) {}

    /** Returns the usage since the previous call. It may block for milliseconds. */
    Usage takeUsage();

    /** Keeps {@code threadCount} new threads busy for a short time. The result is their CPU time per second. */
    CompletableFuture<Double> measureCores(int threadCount);
}
