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
        return convertToSeconds((System.nanoTime() - startNanos) / 1000);
    }

    /** Converts with millisecond resolution. */
    public static double convertToSeconds(long micros) {
        long millis = micros / 1000;
        return millis / 1000.0;
    }
}
