package io.keylane.benchmark.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sums the CPU time of other processes' threads by role and thread name. */
public final class ThreadCpuMeter {
    /** Linux reports times in units of 1/USER_HZ seconds, and USER_HZ is 100. */
    private static final long MICROS_PER_TICK = 10_000;

    /** The index of {@code utime} among the fields of a {@code stat} file after the name. {@code stime} follows it. */
    private static final int USER_TIME_INDEX = 11;

    private static final Pattern NAME_SUFFIX = Pattern.compile("[-#_ ]\\d.*|[-#_ \\d]+$");

    /** The threads of one role whose names are equal up to their first number. */
    public record Group(String role, String name) {}

    public record CpuTime(long userMicros, long systemMicros) {
        public static final CpuTime ZERO = new CpuTime(0, 0);

        CpuTime addTime(CpuTime other) {
            return new CpuTime(userMicros + other.userMicros, systemMicros + other.systemMicros);
        }
    }

    private final Path procDirectory;
    private final Map<String, List<Long>> processIdsByRole;
    private final Map<Path, Map.Entry<Group, CpuTime>> latestTimes = new HashMap<>();

    public ThreadCpuMeter(Path procDirectory, Map<String, List<Long>> processIdsByRole) {
        this.procDirectory = procDirectory;
        this.processIdsByRole = processIdsByRole;
    }

    /** Returns the cumulative time of each group. A thread that has ended counts with its time at the last call. */
    public Map<Group, CpuTime> readTimes() {
        processIdsByRole.forEach((role, pids) ->
                pids.forEach(pid -> listThreads(pid).forEach(directory -> readThread(role, directory))));
        return latestTimes.values().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, CpuTime::addTime));
    }

    private List<Path> listThreads(long pid) {
        try (Stream<Path> directories = Files.list(procDirectory.resolve(pid + "/task"))) {
            return directories.toList();
        } catch (IOException | UncheckedIOException processEnded) {
            return List.of();
        }
    }

    private void readThread(String role, Path directory) {
        String line;
        try {
            line = Files.readString(directory.resolve("stat"), StandardCharsets.ISO_8859_1);
        } catch (IOException threadEnded) {
            return;
        }
        int nameEnd = line.lastIndexOf(')');
        String name = line.substring(line.indexOf('(') + 1, nameEnd);
        String[] fields = line.substring(nameEnd + 2).split(" ", -1);
        latestTimes.put(
                directory,
                Map.entry(
                        new Group(role, NAME_SUFFIX.matcher(name).replaceFirst("")),
                        new CpuTime(
                                Long.parseLong(fields[USER_TIME_INDEX]) * MICROS_PER_TICK,
                                Long.parseLong(fields[USER_TIME_INDEX + 1]) * MICROS_PER_TICK)));
    }
}
