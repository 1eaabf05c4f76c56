package fraudchecker.distributed.load;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Sums the delays of short sleeps. In a process with real-time priority, only the hypervisor and the kernel cause them. */
final class StallProbe {
    private static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MIN_STALL_MS = 10;

    private final AtomicLong stalledMs = new AtomicLong();

    /** The probe runs until the process ends. */
    void start() {
        Thread thread = new Thread(this::recordStalls, "stall-probe");
        thread.setDaemon(true);
        thread.start();
    }

    long getStalledMs() {
        return stalledMs.get();
    }

    private void recordStalls() {
        while (true) {
            long startNanos = System.nanoTime();
            LockSupport.parkNanos(SLEEP_NANOS);
            long delayMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos - SLEEP_NANOS);
            if (delayMs >= MIN_STALL_MS) {
                stalledMs.addAndGet(delayMs);
            }
        }
    }
}
