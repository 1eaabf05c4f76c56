package fraudchecker.watch;

import java.util.LinkedHashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Latencies in microseconds, separately for the hot card and for all other cards. */
public record LatencyHistograms(Histogram hotCard, Histogram otherCards) {
    public LatencyHistograms(int significantDigits) {
        this(new Histogram(significantDigits), new Histogram(significantDigits));
    }

    public void addLatency(boolean isHotCard, long latencyMicros) {
        (isHotCard ? hotCard : otherCards).recordValue(latencyMicros);
    }

    public WatchReport.Latencies summarizeLatencies() {
        return new WatchReport.Latencies(summarizeHistogram(hotCard), summarizeHistogram(otherCards));
    }

    public WatchReport.@Nullable Percentiles summarizeAllCards() {
        Histogram sum = otherCards.copy();
        sum.setAutoResize(true);
        sum.add(hotCard);
        return summarizeHistogram(sum);
    }

    /** Omits the empty histograms. */
    public static <K> Map<K, WatchReport.Percentiles> summarizeHistograms(Map<K, Histogram> histograms) {
        Map<K, WatchReport.Percentiles> summaries = new LinkedHashMap<>();
        histograms.forEach((name, histogram) -> {
            WatchReport.Percentiles percentiles = summarizeHistogram(histogram);
            if (percentiles != null) {
                summaries.put(name, percentiles);
            }
        });
        return summaries;
    }

    /** Returns null for an empty histogram. */
    public static WatchReport.@Nullable Percentiles summarizeHistogram(Histogram histogram) {
        if (histogram.getTotalCount() == 0) {
            return null;
        }
        return new WatchReport.Percentiles(
                histogram.getTotalCount(),
                toMillis(histogram.getValueAtPercentile(50)),
                toMillis(histogram.getValueAtPercentile(99)),
                toMillis(histogram.getValueAtPercentile(99.9)),
                toMillis(histogram.getMaxValue()));
    }

    private static double toMillis(long micros) {
        return Math.round(micros / 100.0) / 10.0;
    }
}
