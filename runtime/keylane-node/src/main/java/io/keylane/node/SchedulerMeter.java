package io.keylane.node;

import io.keylane.protocol.runtime.ProcessorMeter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the statistics of the Linux scheduler. On other systems, the usage is zero. */
final class SchedulerMeter implements ProcessorMeter {
    private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
    private static final long TEST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record ThreadTimes(long cpuNanos, long waitNanos) {}

    private final StealMeter stealMeter = new StealMeter(Path.of("/proc/stat"));
    private Map<String, ThreadTimes> timesByThread = Map.of();

    @Override
    public Usage takeUsage() {
        Map<String, ThreadTimes> newTimes = new HashMap<>();
        long cpuNanos = 0;
        long waitNanos = 0;
        for (String threadId :
                Objects.requireNonNullElse(THREAD_DIRECTORY.toFile().list(), new String[0])) {
            ThreadTimes times = readTimes(threadId);
            if (times != null) {
                ThreadTimes previous = timesByThread.getOrDefault(threadId, new ThreadTimes(0, 0));
                cpuNanos += Math.max(0, times.cpuNanos() - previous.cpuNanos());
                waitNanos += Math.max(0, times.waitNanos() - previous.waitNanos());
                newTimes.put(threadId, times);
            }
        }
        timesByThread = newTimes;
        return new Usage(
                cpuNanos, waitNanos, Runtime.getRuntime().availableProcessors(), stealMeter.takeStolenFraction());
    }

    @Override
    public CompletableFuture<Double> measureCores(int threadCount) {
        long deadlineNanos = System.nanoTime() + TEST_NANOS;
        CompletableFuture<Double> coreCount = CompletableFuture.completedFuture(0.0);
        for (int index = 0; index < threadCount; index++) {
            coreCount = coreCount.thenCombine(
                    CompletableFuture.supplyAsync(() -> spinUntil(deadlineNanos), SchedulerMeter::startThread),
                    Double::sum);
        }
        return coreCount;
    }

    /** Returns the fraction of a core that the calling thread, which must be new, has got. */
    private static double spinUntil(long deadlineNanos) {
        while (System.nanoTime() - deadlineNanos < 0) {
            Thread.onSpinWait();
        }
        return (double) ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / TEST_NANOS;
    }

    private static void startThread(Runnable action) {
        Thread thread = new Thread(action, "speed-test");
        thread.setDaemon(true);
        thread.start();
    }

    /** Returns null if the thread has ended. */
    private static @Nullable ThreadTimes readTimes(String threadId) {
        try {
            String[] fields = Files.readString(
                            THREAD_DIRECTORY.resolve(threadId).resolve("schedstat"))
                    .split(" ", 3);
            return new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        } catch (IOException e) {
            return null;
        }
    }
}
