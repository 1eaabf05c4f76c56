package io.keylane.benchmark.process;

import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Stops and continues processes on a schedule. After {@link #close}, none is stopped. */
public final class ProcessStalls implements AutoCloseable {
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;

    /** The times count from the creation of the {@link ProcessStalls}. */
    public record Stall(double startSeconds, double endSeconds) {}

    /** Starting the {@code kill} command would take longer than many stalls. */
    private interface Libc extends Library {
        int kill(int pid, int signal);
    }

    private final Libc libc = Native.load(Platform.C_LIBRARY_NAME, Libc.class);
    private final long startNanos = System.nanoTime();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final List<Thread> threads = new ArrayList<>();

    public void scheduleStalls(long pid, List<Stall> stalls) {
        Thread thread = new Thread(() -> runStalls(Math.toIntExact(pid), stalls), "stalls-" + pid);
        threads.add(thread);
        thread.start();
    }

    @Override
    public void close() {
        closed.countDown();
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void runStalls(int pid, List<Stall> stalls) {
        try {
            for (Stall stall : stalls) {
                if (awaitClose(stall.startSeconds())) {
                    return;
                }
                libc.kill(pid, SIGSTOP);
                try {
                    awaitClose(stall.endSeconds());
                } finally {
                    libc.kill(pid, SIGCONT);
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns false if the schedule reaches {@code seconds} first. */
    private boolean awaitClose(double seconds) throws InterruptedException {
        return closed.await(startNanos + Math.round(seconds * 1e9) - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
}
