package fraudchecker.verify;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts the defects of one topic and keeps the first examples of each kind. Thread-safe. */
public final class Findings {
    static final int EXAMPLE_LIMIT = 5;

    private final Map<Defect, Long> counts = new EnumMap<>(Defect.class);
    private final Map<Defect, List<Supplier<String>>> examples = new EnumMap<>(Defect.class);

    /** Returns whether {@code description} was kept as an example. It is evaluated by formatExamples. */
    public synchronized boolean addDefect(Defect defect, Supplier<String> description) {
        return counts.merge(defect, 1L, Long::sum) <= EXAMPLE_LIMIT
                && examples.computeIfAbsent(defect, key -> new ArrayList<>()).add(description);
    }

    /** Returns the non-zero counts by defect label. */
    public synchronized Map<String, Long> getCounts() {
        Map<String, Long> countsByLabel = new LinkedHashMap<>();
        counts.forEach((defect, count) -> countsByLabel.put(defect.getLabel(), count));
        return countsByLabel;
    }

    public synchronized List<String> formatExamples() {
        List<String> lines = new ArrayList<>();
        examples.forEach((defect, descriptions) ->
                descriptions.forEach(description -> lines.add(defect.getLabel() + ": " + description.get())));
        return lines;
    }
}
