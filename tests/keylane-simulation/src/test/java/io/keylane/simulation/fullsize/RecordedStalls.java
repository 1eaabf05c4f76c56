package io.keylane.simulation.fullsize;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Replays the CPU time that a hypervisor took from the machines of a full-size run. Further machines and seconds repeat the record. */
final class RecordedStalls {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MIN_SLICE_NANOS = Duration.ofMillis(2).toNanos();
    private static final long MAX_SLICE_NANOS = Duration.ofMillis(10).toNanos();
    private static final double CORES_PER_DIGIT = 0.07;

    private final List<String> lines;
    private final RandomGenerator random;

    RecordedStalls(RandomGenerator random) {
        this.random = random;
        try (var stream = RecordedStalls.class.getResourceAsStream("/stolen-cores.txt")) {
            lines = new String(stream.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void scheduleStalls(Machine machine, int machineIndex, int secondCount) {
        MachineRole role = machine.role;
        List<String> records = lines.stream()
                .filter(line -> line.startsWith(role.getLabel() + " "))
                .toList();
        String digits = records.get(machineIndex % records.size())
                .substring(role.getLabel().length() + 1);
        long delayNanos = 0;
        for (int second = 0; second < secondCount; second++) {
            int digitIndex = (second + 13 * (machineIndex / records.size())) % digits.length();
            double stolenCores = CORES_PER_DIGIT * Character.digit(digits.charAt(digitIndex), Character.MAX_RADIX);
            double meanRunNanos = (MIN_SLICE_NANOS + MAX_SLICE_NANOS) / 2.0 * role.recordedBusyCores / stolenCores;
            machine.scheduleStolenCores(second * SECOND_NANOS, stolenCores);
            long endNanos = (second + 1) * SECOND_NANOS;
            while (stolenCores > 0 && (delayNanos += 1 + (long) (meanRunNanos * random.nextExponential())) < endNanos) {
                long sliceNanos = random.nextLong(MIN_SLICE_NANOS, MAX_SLICE_NANOS);
                machine.stalls.scheduleStall(delayNanos, sliceNanos);
                delayNanos += sliceNanos;
                endNanos = Math.max(endNanos, delayNanos);
            }
            delayNanos = endNanos;
        }
    }
}
