package io.keylane.benchmark.report;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The {@code timeline.csv} of the checker: one row per second of visibility. */
public record Timeline(List<Row> rows) {
    private static final double LATENCY_TARGET_MS = 250;

    /** A latency is NaN in a second without such a score. */
    public record Row(long epochMs, long eventCount, double otherP50Ms, double otherP99Ms, double hotP99Ms) {}

    public static Timeline parseCsv(List<String> lines) {
        List<String> header = List.of(lines.get(0).split(",", -1));
        List<Row> rows = new ArrayList<>();
        for (String line : lines.subList(1, lines.size())) {
            String[] fields = line.split(",", -1);
            ToDoubleFunction<String> column = name -> fields[header.indexOf(name)].isEmpty()
                    ? Double.NaN
                    : Double.parseDouble(fields[header.indexOf(name)]);
            rows.add(new Row(
                    (long) column.applyAsDouble("epoch_ms"),
                    (long) column.applyAsDouble("event_count"),
                    column.applyAsDouble("other_cards_p50_ms"),
                    column.applyAsDouble("other_cards_p99_ms"),
                    column.applyAsDouble("hot_card_p99_ms")));
        }
        return new Timeline(rows);
    }

    /** Returns the seconds from {@code startSecond} until three seconds in a row have output with a p99 of at most 250 ms. */
    public int computeRecoverySeconds(int startSecond) {
        int recoveredSecond = startSecond;
        for (int second = startSecond; second < Math.min(rows.size(), recoveredSecond + 3); second++) {
            Row row = rows.get(second);
            if (row.eventCount() == 0 || row.otherP99Ms() > LATENCY_TARGET_MS || row.hotP99Ms() > LATENCY_TARGET_MS) {
                recoveredSecond = second + 1;
            }
        }
        return recoveredSecond - startSecond;
    }

    /** Returns the number of scores visible at {@code epochMs}, interpolated within its second. */
    public double countEventsUntil(long epochMs) {
        return rows.stream()
                .mapToDouble(row -> row.eventCount() * Math.max(0, Math.min(1, (epochMs - row.epochMs()) / 1000.0)))
                .sum();
    }
}
