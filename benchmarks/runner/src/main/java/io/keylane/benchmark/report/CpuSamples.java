package io.keylane.benchmark.report;

import io.keylane.benchmark.process.ThreadCpuMeter.CpuTime;
import io.keylane.benchmark.process.ThreadCpuMeter.Group;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Relates periodic {@code samples} of the system's cumulative CPU time to the events of {@code timeline}. */
public record CpuSamples(List<Sample> samples, Timeline timeline) {
    private static final int MIN_TREND_SAMPLE_COUNT = 11;

    public record Sample(long epochMs, double cpuSeconds, Map<Group, CpuTime> threadTimes) {}

    private record ThreadRow(Group group, double userMicros, double systemMicros) {
        String formatCsv() {
            return String.format(
                    Locale.ROOT,
                    "%s,%s,%.2f,%.2f",
                    group.role(),
                    group.name().replace(',', ' '),
                    userMicros + systemMicros,
                    systemMicros);
        }
    }

    /** Returns the events per CPU-second of the last fifth over those of the second, or NaN with too few samples. */
    public double computeEfficiencyTrend() {
        return samples.size() < MIN_TREND_SAMPLE_COUNT ? Double.NaN : computeEfficiency(4) / computeEfficiency(1);
    }

    /** Returns the CPU time per event of each thread group, highest first, without the first and last 10% of the events. */
    public List<String> formatThreadCsv() {
        double totalEventCount =
                timeline.rows().stream().mapToLong(Timeline.Row::eventCount).sum();
        List<Sample> steadySamples = samples.stream()
                .filter(sample -> Math.abs(timeline.countEventsUntil(sample.epochMs()) / totalEventCount - 0.5) <= 0.4)
                .toList();
        return Stream.concat(
                        Stream.of("role,threads,us_per_event,kernel_us_per_event"),
                        steadySamples.size() < 2
                                ? Stream.empty()
                                : formatThreadRows(steadySamples.get(0), steadySamples.get(steadySamples.size() - 1)))
                .toList();
    }

    private Stream<String> formatThreadRows(Sample first, Sample last) {
        double eventCount = countEvents(first, last);
        return last.threadTimes().entrySet().stream()
                .map(entry -> {
                    CpuTime start = first.threadTimes().getOrDefault(entry.getKey(), CpuTime.ZERO);
                    return new ThreadRow(
                            entry.getKey(),
                            (entry.getValue().userMicros() - start.userMicros()) / eventCount,
                            (entry.getValue().systemMicros() - start.systemMicros()) / eventCount);
                })
                .sorted(Comparator.comparingDouble(row -> -row.userMicros() - row.systemMicros()))
                .map(ThreadRow::formatCsv);
    }

    private double computeEfficiency(int fifthIndex) {
        Sample first = samples.get((samples.size() - 1) * fifthIndex / 5);
        Sample last = samples.get((samples.size() - 1) * (fifthIndex + 1) / 5);
        return countEvents(first, last) / (last.cpuSeconds() - first.cpuSeconds());
    }

    private double countEvents(Sample first, Sample last) {
        return timeline.countEventsUntil(last.epochMs()) - timeline.countEventsUntil(first.epochMs());
    }
}
