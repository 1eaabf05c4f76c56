package fraudchecker.watch;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** README.md describes the fields. A null field could not be measured and is omitted from the JSON. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record WatchReport(
        boolean complete,
        boolean startedLate,
        long expectedEventCount,
        long eventCount,
        long offeredRate,
        @Nullable Double firstOutputSeconds,
        @Nullable Double lastOutputSeconds,
        @Nullable Long longestGapMs,
        @Nullable Long longestPartitionGapMs,
        @Nullable List<Long> partitionGapsMs,
        @Nullable Latencies latencyMs,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Percentiles> windowLatencyMs,
        @Nullable SteadyState steadyState) {

    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record SteadyState(
            long eventsPerSecond,
            long eventCount,
            double seconds,
            @Nullable Latencies latencyMs,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Percentiles> groupLatencyMs,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Percentiles> timerLatencyMs,
            @Nullable Map<String, CpuUsage> cpu) {}

    public record Latencies(
            @Nullable Percentiles hotCard, @Nullable Percentiles otherCards) {}

    public record Percentiles(
            long count,
            double p50,
            double p99,
            @JsonProperty("p99_9") double p999,
            double max) {}

    public record CpuUsage(
            double cpuSeconds, double cores, @Nullable Long eventsPerCpuSecond) {}

    /** Returns the {@code quantile} of {@code figure} over {@code groups}, the higher of two candidates, or NaN without a group. */
    public static double selectQuantile(
            Collection<Percentiles> groups, ToDoubleFunction<Percentiles> figure, double quantile) {
        return groups.stream()
                .mapToDouble(figure)
                .sorted()
                .skip((long) Math.ceil(quantile * Math.max(0, groups.size() - 1)))
                .findFirst()
                .orElse(Double.NaN);
    }
}
