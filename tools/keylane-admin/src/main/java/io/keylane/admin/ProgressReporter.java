package io.keylane.admin;

import java.io.PrintStream;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Prints the progress of a long command to standard error, every 2 s. A short command prints nothing. */
public final class ProgressReporter {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final String activity;
    private final LongSupplier nanosClock;
    private final PrintStream output;
    private final long startNanos;
    private long lastReportNanos;
    private double startFraction = Double.NaN;
    private long byteCount;

    public ProgressReporter(String activity) {
        this(activity, System::nanoTime, System.err);
    }

    public ProgressReporter(String activity, LongSupplier nanosClock, PrintStream output) {
        this.activity = activity;
        this.nanosClock = nanosClock;
        this.output = output;
        startNanos = nanosClock.getAsLong();
        lastReportNanos = startNanos;
    }

    /** Records {@code addedBytes} more. {@code fraction} is the finished part of the work, from 0 to 1. */
    public void recordProgress(double fraction, long addedBytes) {
        byteCount += addedBytes;
        startFraction = Double.isNaN(startFraction) ? fraction : startFraction;
        double seconds = (nanosClock.getAsLong() - startNanos) / 1e9;
        double rate = (fraction - startFraction) / seconds;
        printMessage(() -> String.format(
                Locale.ROOT,
                "%.0f%%, %,.0f MB at %,.0f MB/s%s",
                Math.floor(100 * fraction),
                byteCount / 1e6,
                byteCount / 1e6 / seconds,
                rate > 0 ? ", about %d s left".formatted((long) Math.ceil((1 - fraction) / rate)) : ""));
    }

    /** Like {@link #recordProgress}, for work that has no size. */
    public void recordFraction(double fraction) {
        printMessage(() -> (int) (100 * fraction) + "%");
    }

    public void recordWait(String reason) {
        printMessage(() -> "waiting for " + reason);
    }

    private void printMessage(Supplier<String> message) {
        if (nanosClock.getAsLong() - lastReportNanos >= INTERVAL_NANOS) {
            lastReportNanos = nanosClock.getAsLong();
            output.println(activity + ": " + message.get());
        }
    }
}
