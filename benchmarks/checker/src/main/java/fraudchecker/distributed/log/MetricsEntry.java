package fraudchecker.distributed.log;

import java.util.Map;

/**
 * One scrape of a node's Prometheus metrics, which {@code benchmarks/scrape} writes.
 *
 * @param values by {@code name{label=value,...}}, without zeros. Most are summed over tasks.
 */
public record MetricsEntry(String host, String role, long epochSecond, Map<String, Double> values) {}
