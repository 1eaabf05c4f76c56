package fraudchecker.watch;

import fraudchecker.util.Clocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples the user plus system CPU time of named groups of processes, including their descendants. */
final class CpuSampler {
    private static final class Group {
        final List<ProcessHandle> roots = new ArrayList<>();

        /** An exited process keeps its last value, so that the total never decreases. */
        final Map<ProcessHandle, Long> cpuNanosByProcess = new HashMap<>();

        final NavigableMap<Long, Long> totalNanosByEpochMicros = new TreeMap<>();
    }

    private final Map<String, Group> groups = new LinkedHashMap<>();

    /** Each assignment has the form NAME=PID. A name may occur more than once. */
    CpuSampler(List<String> assignments) {
        for (String assignment : assignments) {
            if (!assignment.matches("[^=]+=\\d{1,9}")) {
                throw new IllegalArgumentException("--pids entry " + assignment + " does not have the form NAME=PID");
            }
            String[] parts = assignment.split("=", 2);
            ProcessHandle process = ProcessHandle.of(Long.parseLong(parts[1]))
                    .orElseThrow(
                            () -> new IllegalArgumentException("--pids entry " + assignment + ": no such process"));
            groups.computeIfAbsent(parts[0], name -> new Group()).roots.add(process);
        }
    }

    void takeSample() {
        for (Group group : groups.values()) {
            for (ProcessHandle process :
                    group.roots.stream().flatMap(CpuSampler::streamProcessTree).toList()) {
                process.info().totalCpuDuration().ifPresent(cpu -> group.cpuNanosByProcess.put(process, cpu.toNanos()));
            }
            long totalNanos = group.cpuNanosByProcess.values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            group.totalNanosByEpochMicros.put(Clocks.getEpochMicros(), totalNanos);
        }
    }

    /** Returns the usage of each group and, under the name "total", their sum. Returns null without groups. */
    @Nullable
    Map<String, WatchReport.CpuUsage> computeUsage(ProgressCurve.Interval interval) {
        if (groups.isEmpty()) {
            return null;
        }
        Map<String, WatchReport.CpuUsage> usage = new LinkedHashMap<>();
        double totalSeconds = 0;
        for (var entry : groups.entrySet()) {
            NavigableMap<Long, Long> samples = entry.getValue().totalNanosByEpochMicros;
            double seconds = interpolateSeconds(samples, interval.endEpochMicros())
                    - interpolateSeconds(samples, interval.startEpochMicros());
            usage.put(entry.getKey(), createUsage(seconds, interval));
            totalSeconds += seconds;
        }
        usage.putIfAbsent("total", createUsage(totalSeconds, interval));
        return usage;
    }

    private static Stream<ProcessHandle> streamProcessTree(ProcessHandle root) {
        return Stream.concat(Stream.of(root), root.descendants());
    }

    /** There is a sample before the first score and one after the last, so both neighbors exist. */
    private static double interpolateSeconds(NavigableMap<Long, Long> samples, long epochMicros) {
        var before = samples.floorEntry(epochMicros);
        var after = samples.ceilingEntry(epochMicros);
        double fraction = (double) (epochMicros - before.getKey()) / Math.max(1, after.getKey() - before.getKey());
        return (before.getValue() + fraction * (after.getValue() - before.getValue())) / 1e9;
    }

    private static WatchReport.CpuUsage createUsage(double cpuSeconds, ProgressCurve.Interval interval) {
        return new WatchReport.CpuUsage(
                Math.round(cpuSeconds * 100) / 100.0,
                Math.round(cpuSeconds / interval.getSeconds() * 100) / 100.0,
                cpuSeconds > 0 ? Long.valueOf(Math.round(interval.eventCount() / cpuSeconds)) : null);
    }
}
