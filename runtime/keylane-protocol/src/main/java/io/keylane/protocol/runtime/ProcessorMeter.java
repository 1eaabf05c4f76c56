package io.keylane.protocol.runtime;

import java.util.concurrent.CompletableFuture;

/** Measures the CPU time that this process gets. One thread calls it. */
public interface ProcessorMeter {
    /** For simulated processes, whose actions take no CPU time. */
    ProcessorMeter UNLIMITED = new ProcessorMeter() {
        @Override
        public Usage takeUsage() {
            return new Usage(0, 0, 1, 0);
        }

        @Override
        public CompletableFuture<Double> measureCores(int threadCount) {
            return CompletableFuture.completedFuture((double) threadCount);
        }
    };

    /**
     * @param waitNanos the time for which threads were runnable without a core; like {@code cpuNanos}, a sum over all
     * @param stolenFraction the share of the machine's demand for CPU time that its hypervisor withheld
     */
    record Usage(long cpuNanos, long waitNanos, int coreCount, double stolenFraction) {}

    /** Returns the usage since the previous call. It may block for milliseconds. */
    Usage takeUsage();

    /** Keeps {@code threadCount} new threads busy for a short time. The result is their CPU time per second. */
    CompletableFuture<Double> measureCores(int threadCount);
}
