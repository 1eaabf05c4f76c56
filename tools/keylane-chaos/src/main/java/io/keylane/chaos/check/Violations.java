package io.keylane.chaos.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Counts the violations of each promise and keeps the first ones. Thread-safe. */
public final class Violations {
    private static final int MAX_EXAMPLE_COUNT = 10;

    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final List<String> examples = new ArrayList<>();
    private final Consumer<String> exampleListener;

    public Violations(Consumer<String> exampleListener) {
        this.exampleListener = exampleListener;
    }

    public synchronized void addViolation(Promise promise, String description) {
        if (counts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLE_COUNT) {
            String example = promise + " violated: " + description;
            examples.add(example);
            exampleListener.accept(example);
        }
    }

    public synchronized long getCount(Promise promise) {
        return counts.getOrDefault(promise, 0L);
    }

    public synchronized List<String> getExamples() {
        return List.copyOf(examples);
    }

    public synchronized boolean isEmpty() {
        return counts.isEmpty();
    }
}
