package fraudchecker.util;

import java.time.Instant;

public final class Clocks {
    private Clocks() {}

    public static long getEpochMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
    }

    /** Returns the seconds since {@code startNanos}, a value of System.nanoTime, with millisecond resolution. */
    public static double getElapsedSeconds(long startNanos) {
        return (System.nanoTime() - startNanos) / 1_000_000 / 1000.0;
    }
}
