package io.keylane.api.rolling;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** The features of one key over each window. A getter throws {@link IllegalArgumentException} for an undeclared feature or window. */
public final class RollingValues {
    private final RollingState<?> state;
    private final long timeMillis;
    private final boolean isComplete;

    /** By window index, then by feature index. */
    private final Object[][] results;

    RollingValues(RollingState<?> state, long timeMillis, boolean isComplete, Object[][] results) {
        this.state = state;
        this.timeMillis = timeMillis;
        this.isComplete = isComplete;
        this.results = results;
    }

    /** Returns the time at which the windows end, which they include. */
    public long getTimeMillis() {
        return timeMillis;
    }

    /** Returns false if a window may lack records that have expired at any watermark, or that the job read without the state and no finished backfill has supplied. */
    public boolean isComplete() {
        return isComplete;
    }

    /** Returns a count or a distinct count. */
    public long getCount(String feature, Duration window) {
        return getValue(feature, window, Long.class);
    }

    public LongStatistics getStatistics(String feature, Duration window) {
        return getValue(feature, window, LongStatistics.class);
    }

    public DoubleStatistics getDoubleStatistics(String feature, Duration window) {
        return getValue(feature, window, DoubleStatistics.class);
    }

    public <R> R getValue(String feature, Duration window, Class<R> resultClass) {
        Object result = results[state.getWindowIndex(window)][state.features.getIndex(feature)];
        if (!resultClass.isInstance(result)) {
            throw new IllegalArgumentException("feature='%s' is a %s, not a %s"
                    .formatted(feature, result.getClass().getSimpleName(), resultClass.getSimpleName()));
        }
        return resultClass.cast(result);
    }

    /** Returns all results by window, such as {@code 5m} or {@code 30d}, and then by feature. Lookups have the same JSON. */
    public Map<String, Map<String, Object>> toMap() {
        Map<String, Map<String, Object>> windows = new LinkedHashMap<>();
        for (int windowIndex = 0; windowIndex < results.length; windowIndex++) {
            Map<String, Object> features = new LinkedHashMap<>();
            for (String name : state.features.getNames()) {
                features.put(name, results[windowIndex][features.size()]);
            }
            windows.put(state.windowLabels.get(windowIndex), features);
        }
        return windows;
    }

    @Override
    public String toString() {
        return toMap().toString();
    }
}
