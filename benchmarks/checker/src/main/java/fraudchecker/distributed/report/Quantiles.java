package fraudchecker.distributed.report;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** The exact quantiles of a set of figures. */
public final class Quantiles {
    private static final int MAX_LISTED_COUNT = 8;

    private final double[] sortedValues;

    /** Ignores values that are not finite. */
    public Quantiles(DoubleStream values) {
        sortedValues = values.filter(Double::isFinite).sorted().toArray();
    }

    /** Returns the higher of two candidates, or NaN without a value. */
    public double getValue(double fraction) {
        return sortedValues.length == 0
                ? Double.NaN
                : sortedValues[Math.min(sortedValues.length - 1, (int) (fraction * sortedValues.length))];
    }

    public String formatValues(double... fractions) {
        return Arrays.stream(fractions)
                .mapToObj(fraction -> formatNumber(getValue(fraction)))
                .collect(Collectors.joining(" / "));
    }

    /** Lists the largest {@code values} with their names, each followed by the suffix for its name. */
    public static String formatLargest(Map<String, Double> values, Function<String, String> getSuffix) {
        return values.entrySet().stream()
                .filter(entry -> entry.getValue() >= 0.005)
                .sorted(Map.Entry.<String, Double>comparingByValue()
                        .reversed()
                        .thenComparing(Map.Entry.comparingByKey()))
                .limit(MAX_LISTED_COUNT)
                .map(entry -> entry.getKey() + " " + formatNumber(entry.getValue()) + getSuffix.apply(entry.getKey()))
                .collect(Collectors.joining("; "));
    }

    /** Returns two or three significant digits, and "-" for a figure that was not measured. */
    public static String formatNumber(double value) {
        if (!Double.isFinite(value)) {
            return "-";
        }
        double magnitude = Math.abs(value);
        String format = magnitude >= 20 || value == Math.rint(value) ? "%,.0f" : magnitude >= 2 ? "%.1f" : "%.2f";
        return String.format(Locale.ROOT, format, value);
    }
}
