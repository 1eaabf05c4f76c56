package fraudchecker.watch;

import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Counts and latencies for each second since {@code startEpochMicros}, by time of visibility. */
final class Timeline {
    private static final String CSV_HEADER =
            "second,epoch_ms,event_count,hot_card_event_count,other_cards_p50_ms,other_cards_p99_ms,other_cards_max_ms,"
                    + "hot_card_p50_ms,hot_card_p99_ms,hot_card_max_ms";

    static final class Row {
        long eventCount;
        long hotCardEventCount;
        final LatencyHistograms latencies = new LatencyHistograms(2);
    }

    private final long startEpochMicros;
    private final List<Row> rows = new ArrayList<>();

    Timeline(long startEpochMicros) {
        this.startEpochMicros = startEpochMicros;
    }

    Row getRow(long epochMicros) {
        int second = (int) Math.max(0, (epochMicros - startEpochMicros) / 1_000_000);
        while (rows.size() <= second) {
            rows.add(new Row());
        }
        return rows.get(second);
    }

    List<String> formatCsv() {
        List<String> lines = new ArrayList<>(List.of(CSV_HEADER));
        for (int second = 0; second < rows.size(); second++) {
            Row row = rows.get(second);
            long epochMs = startEpochMicros / 1000 + second * 1000L;
            lines.add(second + "," + epochMs + "," + row.eventCount + "," + row.hotCardEventCount
                    + "," + formatPercentiles(row.latencies.otherCards())
                    + "," + formatPercentiles(row.latencies.hotCard()));
        }
        return lines;
    }

    private static String formatPercentiles(Histogram histogram) {
        WatchReport.Percentiles percentiles = LatencyHistograms.summarizeHistogram(histogram);
        return percentiles == null ? ",," : percentiles.p50() + "," + percentiles.p99() + "," + percentiles.max();
    }
}
