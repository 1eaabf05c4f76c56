package fraudchecker.distributed.report;

import fraudchecker.distributed.log.MetricsEntry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The increase per second of each Prometheus counter of one role, summed over its hosts. */
final class CounterRates {
    private final NavigableMap<String, Double> rates = new TreeMap<>();

    /** {@code entries} is in the order of time. */
    CounterRates(List<MetricsEntry> entries, String role) {
        entries.stream()
                .filter(entry -> entry.role().equals(role))
                .collect(Collectors.groupingBy(MetricsEntry::host))
                .values()
                .forEach(this::addHost);
    }

    /** Returns the sum over all series that start with {@code prefix}. */
    double sumRates(String prefix) {
        return rates.subMap(prefix, prefix + Character.MAX_VALUE).values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }

    /** Returns the sums of one counter by the value of its first label, which is {@code label}. */
    Map<String, Double> groupRates(String name, String label) {
        String prefix = name + "{" + label + "=";
        Map<String, Double> sums = new TreeMap<>();
        rates.subMap(prefix, prefix + Character.MAX_VALUE)
                .forEach((series, rate) ->
                        sums.merge(series.substring(prefix.length()).split("[,}]", 2)[0], rate, Double::sum));
        return sums;
    }

    /** Returns the mean of a timer in milliseconds, or NaN if it has recorded nothing. */
    double computeMeanMillis(String timerName, String labels) {
        return 1000 * sumRates(timerName + "_sum" + labels) / sumRates(timerName + "_count" + labels);
    }

    private void addHost(List<MetricsEntry> entries) {
        long seconds =
                entries.get(entries.size() - 1).epochSecond() - entries.get(0).epochSecond();
        for (int index = 1; index < entries.size(); index++) {
            MetricsEntry previous = entries.get(index - 1);
            entries.get(index).values().forEach((name, value) -> {
                double increase = value - previous.values().getOrDefault(name, 0.0);
                // A counter starts again at 0 with its process or attempt.
                rates.merge(name, (increase < 0 ? value : increase) / seconds, Double::sum);
            });
        }
    }
}
