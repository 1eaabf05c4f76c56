package fraudchecker.distributed.report;

import fraudchecker.distributed.log.HostEntry;
import fraudchecker.distributed.log.MetricsEntry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What one host, and the node on it, did in an interval. */
record HostFigures(String host, String role, List<HostEntry> samples, List<MetricsEntry> scrapes, CounterRates rates) {
    static List<HostFigures> groupByHost(List<HostEntry> samples, List<MetricsEntry> scrapes) {
        Map<String, List<MetricsEntry>> scrapesByHost =
                scrapes.stream().collect(Collectors.groupingBy(MetricsEntry::host));
        return samples.stream()
                .collect(Collectors.groupingBy(HostEntry::host, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(host -> {
                    String role = host.getValue().get(0).role();
                    List<MetricsEntry> hostScrapes = scrapesByHost.getOrDefault(host.getKey(), List.of());
                    return new HostFigures(
                            host.getKey(), role, host.getValue(), hostScrapes, new CounterRates(hostScrapes, role));
                })
                .toList();
    }

    /** Returns the increase per second of a counter of the machine. */
    double computeRate(String counterName) {
        return samples.stream()
                .collect(Collectors.averagingLong(sample -> sample.counters().getOrDefault(counterName, 0L)));
    }

    /** For a counter of milliseconds, returns cores or a share of the time. */
    double computeShare(String counterName) {
        return computeRate(counterName) / 1000;
    }

    /** Returns the mean sum of the series that start with {@code prefix}, without their unknown values. */
    double computeMeanGauge(String prefix) {
        return scrapes.stream().collect(Collectors.averagingDouble(scrape -> scrape.values().entrySet().stream()
                .filter(series -> series.getKey().startsWith(prefix) && series.getValue() > 0)
                .mapToDouble(Map.Entry::getValue)
                .sum()));
    }

    /** Returns the cores that each group of threads has used, or has waited for. */
    Map<String, Double> computeThreadCores(boolean isWaiting) {
        Map<String, Double> cores = new TreeMap<>();
        samples.forEach(sample -> sample.threads()
                .forEach((name, time) -> cores.merge(
                        name, (isWaiting ? time.runQueueMs() : time.runMs()) / 1000.0 / samples.size(), Double::sum)));
        return cores;
    }
}
