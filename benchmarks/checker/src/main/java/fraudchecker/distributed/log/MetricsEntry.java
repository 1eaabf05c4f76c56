package fraudchecker.distributed.log;

import java.util.Map;

/**
 * One scrape of a node's Prometheus metrics, which {@code benchmarks/scenario} writes.
 *
 * @param values by {@code name{label=value,...}}, summed over tasks
 */
public record MetricsEntry(String host, String role, long epochSecond, Map<String, Double> values) {}
