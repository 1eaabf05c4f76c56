package fraudchecker.workload;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Reads numeric properties with range checks, and detects properties that were never read. */
final class PropertyReader {
    private final Map<String, String> unreadProperties = new TreeMap<>();

    PropertyReader(Map<?, ?> properties) {
        properties.forEach((name, value) ->
                unreadProperties.put(name.toString(), value.toString().trim()));
    }

    long readLong(String name, long defaultValue, long minimum) {
        long value = readNumber(name, defaultValue, Long::valueOf);
        if (value < minimum) {
            throw new IllegalArgumentException(name + "=" + value + " is less than " + minimum);
        }
        return value;
    }

    int readInt(String name, int defaultValue, int minimum) {
        long value = readLong(name, defaultValue, minimum);
        if (value >= Integer.MAX_VALUE) {
            throw new IllegalArgumentException(name + "=" + value + " is not less than " + Integer.MAX_VALUE);
        }
        return (int) value;
    }

    double readDouble(String name, double defaultValue, double maximum) {
        double value = readNumber(name, defaultValue, Double::valueOf);
        if (!(value >= 0 && value <= maximum)) {
            throw new IllegalArgumentException(name + "=" + value + " is not in the range 0 to " + maximum);
        }
        return value;
    }

    Partitioner readPartitioner(String name) {
        String text = unreadProperties.remove(name);
        try {
            return text == null ? Partitioner.MURMUR2 : Partitioner.valueOf(text.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(name + "=" + text + " is neither murmur2 nor crc32", exception);
        }
    }

    void rejectUnknownProperties() {
        if (!unreadProperties.isEmpty()) {
            throw new IllegalArgumentException("unknown workload properties: " + unreadProperties.keySet());
        }
    }

    private <T> T readNumber(String name, T defaultValue, Function<String, T> parser) {
        String text = unreadProperties.remove(name);
        try {
            return text == null ? defaultValue : parser.apply(text);
        } catch (NumberFormatException exception) {
            throw new IllegalArgumentException(name + "=" + text + " is not a valid number");
        }
    }
}
