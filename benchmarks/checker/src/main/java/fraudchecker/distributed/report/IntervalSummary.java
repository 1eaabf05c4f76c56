package fraudchecker.distributed.report;

import fraudchecker.distributed.log.HostEntry;
import fraudchecker.distributed.log.WatchEntry;
import fraudchecker.watch.LatencyHistograms;
import fraudchecker.watch.WatchReport;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The scores that became visible in an interval, and the resources that all hosts used in it.
 *
 * @param processCores the mean number of busy cores, by process name
 * @param hosts by the hosts' role
 */
public record IntervalSummary(
        long seconds,
        long eventsPerSecond,
        WatchReport.@Nullable Percentiles allLatencyMs,
        WatchReport.Latencies latencyMs,
        Map<Integer, WatchReport.Percentiles> partitionLatencyMs,
        long longestPartitionGapMs,
        Map<String, Double> processCores,
        long eventsPerCpuSecond,
        Map<String, HostUsage> hosts) {
    /** The processes of the system under test, which {@code eventsPerCpuSecond} covers. */
    private static final List<String> SYSTEM_PROCESSES = List.of("worker", "storage", "coordinator");

    /** The rate per second of each counter: summed over the hosts, and on the host where it is highest. */
    public record HostUsage(int hostCount, Map<String, Long> sum, Map<String, Long> max) {}

    /** The entries are those of an interval of {@code seconds}. */
    public static IntervalSummary summarizeEntries(
            long seconds, List<WatchEntry> watchEntries, List<HostEntry> hostEntries) {
        LatencyHistograms latencies = mergeLatencies(watchEntries);
        long eventCount =
                latencies.hotCard().getTotalCount() + latencies.otherCards().getTotalCount();
        Map<String, Long> cpuMs = sumByName(hostEntries.stream().map(HostEntry::processCpuMs));
        long systemCpuMs = SYSTEM_PROCESSES.stream()
                .mapToLong(name -> cpuMs.getOrDefault(name, 0L))
                .sum();
        Map<String, Double> cores = new TreeMap<>();
        cpuMs.forEach((name, totalMs) -> cores.put(name, Math.round(totalMs / 10.0 / seconds) / 100.0));
        Map<String, HostUsage> hosts = new TreeMap<>();
        hostEntries.stream()
                .collect(Collectors.groupingBy(HostEntry::role, Collectors.groupingBy(HostEntry::host)))
                .forEach((role, entriesByHost) -> hosts.put(role, summarizeHosts(seconds, entriesByHost.values())));
        return new IntervalSummary(
                seconds,
                eventCount / seconds,
                latencies.summarizeAllCards(),
                latencies.summarizeLatencies(),
                summarizePartitions(watchEntries),
                watchEntries.stream().mapToLong(WatchEntry::longestGapMs).max().orElse(0),
                cores,
                systemCpuMs == 0 ? 0 : eventCount * 1000 / systemCpuMs,
                hosts);
    }

    static LatencyHistograms mergeLatencies(List<WatchEntry> entries) {
        LatencyHistograms latencies = new LatencyHistograms(WatchEntry.SIGNIFICANT_DIGITS);
        entries.forEach(entry -> entry.addLatenciesTo(latencies));
        return latencies;
    }

    /** Returns the p99 of the partition at {@code quantile}, by ascending p99, or NaN if there was no score. */
    double selectPartitionP99(double quantile) {
        return WatchReport.selectQuantile(partitionLatencyMs.values(), WatchReport.Percentiles::p99, quantile);
    }

    private static Map<Integer, WatchReport.Percentiles> summarizePartitions(List<WatchEntry> entries) {
        Map<Integer, Histogram> histograms = new TreeMap<>();
        entries.forEach(entry -> entry.addPartitionLatenciesTo(histograms));
        return LatencyHistograms.summarizeHistograms(histograms);
    }

    private static HostUsage summarizeHosts(long seconds, Collection<List<HostEntry>> hosts) {
        Map<String, Long> sum = new TreeMap<>();
        Map<String, Long> max = new TreeMap<>();
        for (List<HostEntry> entries : hosts) {
            sumByName(entries.stream().map(HostEntry::counters)).forEach((name, total) -> {
                sum.merge(name, total / seconds, Long::sum);
                max.merge(name, total / seconds, Math::max);
            });
        }
        return new HostUsage(hosts.size(), sum, max);
    }

    private static Map<String, Long> sumByName(Stream<Map<String, Long>> values) {
        return values.flatMap(map -> map.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
    }
}
