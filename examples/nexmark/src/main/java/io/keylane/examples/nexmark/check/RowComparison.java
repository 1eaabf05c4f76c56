package io.keylane.examples.nexmark.check;

import io.keylane.examples.nexmark.model.Row;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares a job's output with the result of {@link SequentialQueries}. */
public final class RowComparison {
    private RowComparison() {}

    /** Returns the first row whose number of occurrences differs, or null if the output is right. */
    public static @Nullable String findDifference(List<Row> expectedRows, List<Row> actualRows) {
        Map<Row, Long> surplusCounts = new LinkedHashMap<>();
        Map<Long, Long> updateCounts = new HashMap<>();
        Map<Long, Row> latestAverages = new HashMap<>();
        for (Row row : actualRows) {
            // Only the last average of a category is independent of the order in which its auctions closed.
            if (row instanceof Row.CategoryAverage average) {
                if (updateCounts.merge(average.category(), 1L, Long::sum) != average.auctionCount()) {
                    return row + " does not follow the previous row of its category";
                }
                latestAverages.put(average.category(), row);
            } else {
                surplusCounts.merge(row, 1L, Long::sum);
            }
        }
        latestAverages.values().forEach(row -> surplusCounts.put(row, 1L));
        expectedRows.forEach(row -> surplusCounts.merge(row, -1L, Long::sum));
        return surplusCounts.entrySet().stream()
                .filter(entry -> entry.getValue() != 0)
                .map(entry -> entry.getKey() + (entry.getValue() > 0 ? " is unexpected" : " is missing"))
                .findFirst()
                .orElse(null);
    }
}
