package io.keylane.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Measures the CPU time that a hypervisor withholds from this machine, which no statistic of a thread shows. */
final class StealMeter {
    /** The fields of the first line are user, nice, system, idle, iowait, irq, softirq and steal. */
    private static final int[] BUSY_INDEXES = {0, 1, 2, 5, 6};

    private static final int STEAL_INDEX = 7;
    /** Half a core for one second, so that the few ticks of an idle machine give no large fraction. */
    private static final long IDLE_TICKS = 50;

    private final Path statisticsFile;
    private long busyTicks;
    private long stolenTicks;

    /** {@code statisticsFile} has the format of {@code /proc/stat}. */
    StealMeter(Path statisticsFile) {
        this.statisticsFile = statisticsFile;
    }

    /** Returns the stolen share of the demand since the previous call, or 0 on a system without the file. */
    double takeStolenFraction() {
        long[] ticks;
        try (var lines = Files.lines(statisticsFile)) {
            ticks = lines.limit(1)
                    .flatMap(line -> Arrays.stream(line.split(" +", -1)).skip(1))
                    .mapToLong(Long::parseLong)
                    .toArray();
        } catch (IOException e) {
            return 0;
        }
        if (ticks.length <= STEAL_INDEX) {
            return 0;
        }
        long newBusyTicks =
                Arrays.stream(BUSY_INDEXES).mapToLong(index -> ticks[index]).sum();
        long busyDelta = Math.max(0, newBusyTicks - busyTicks);
        long stolenDelta = Math.max(0, ticks[STEAL_INDEX] - stolenTicks);
        busyTicks = newBusyTicks;
        stolenTicks = ticks[STEAL_INDEX];
        return (double) stolenDelta / (stolenDelta + busyDelta + IDLE_TICKS);
    }
}
