package fraudchecker.rules;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The model of a broadcast state whose values are integers. A key has the value of its last valid record that is active. */
public final class RuleHistory {
    private static final long ACTIVATION_DELAY_MILLIS = 750;

    private record Version(
            long activationMillis,
            @Nullable Long value,
            @Nullable Version previous) {}

    private final Map<String, Version> newestVersions = new HashMap<>();

    /** The records of a key must be in offset order. */
    public void addRecord(RuleTopics.TextRecord record) {
        String text = record.value();
        if (text == null || text.matches("[0-9]+")) {
            Long value = text == null ? null : Long.valueOf(text);
            newestVersions.compute(
                    record.key(),
                    (key, previous) -> new Version(record.timeMillis() + ACTIVATION_DELAY_MILLIS, value, previous));
        }
    }

    public @Nullable Long findValue(String key, long timeMillis) {
        Version version = newestVersions.get(key);
        while (version != null && version.activationMillis() > timeMillis) {
            version = version.previous();
        }
        return version == null ? null : version.value();
    }

    public SortedMap<String, Long> listValues(long timeMillis) {
        SortedMap<String, Long> values = new TreeMap<>();
        newestVersions.keySet().forEach(key -> values.computeIfAbsent(key, unused -> findValue(key, timeMillis)));
        return values;
    }
}
