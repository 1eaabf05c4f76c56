package fraudchecker.watch;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Map;

/** README.md describes the fields. A null field could not be measured and is omitted from the JSON. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record WatchReport(
        boolean complete,
        boolean startedLate,
        long expectedEventCount,
        long eventCount,
        long offeredRate,
        Double firstOutputSeconds,
        Double lastOutputSeconds,
        Long longestGapMs,
        Latencies latencyMs,
        SteadyState steadyState) {

    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record SteadyState(
            long eventsPerSecond, long eventCount, double seconds, Latencies latencyMs, Map<String, CpuUsage> cpu) {}

    public record Latencies(Percentiles hotCard, Percentiles otherCards) {}

    public record Percentiles(
            long count,
            double p50,
            double p99,
            @JsonProperty("p99_9") double p999,
            double max) {}

    public record CpuUsage(double cpuSeconds, double cores, Long eventsPerCpuSecond) {}
}
