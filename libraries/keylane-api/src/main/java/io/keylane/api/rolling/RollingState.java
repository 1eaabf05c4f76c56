package io.keylane.api.rolling;

import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.MergeableFunction;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Declares features of a key's records over windows that can end at any millisecond. The window of size {@code w} that ends at
 * {@code t} has the records that have arrived so far with a time above {@code t - w} and at most {@code t}, whatever their order.
 * Instances are immutable and hold no data.
 *
 * <pre>{@code
 * static final RollingState<Payment> FEATURES = RollingState.builder("features", Payment::time)
 *         .setWindows(Duration.ofMinutes(5), Duration.ofDays(30))
 *         .addStatistics("amount", Payment::amount)
 *         .addCount("declines", Payment::isDeclined)
 *         .build();
 * }</pre>
 */
public final class RollingState<T> {
    private static final long MAX_DEFAULT_LATENESS_MILLIS = Duration.ofHours(1).toMillis();
    private static final List<Map.Entry<String, Long>> LABEL_UNITS = List.of(
            Map.entry("d", 86_400_000L), Map.entry("h", 3_600_000L), Map.entry("m", 60_000L), Map.entry("s", 1000L));

    final ToLongFunction<? super T> eventTimeMillis;
    final FeatureSet<T> features;

    /** Ascending. */
    final long[] windowMillis;

    final List<String> windowLabels;
    final ValueState<Head> head;
    final MapState<Long, List<Span>> nodes;

    private RollingState(Builder<T> builder) {
        eventTimeMillis = builder.eventTimeMillis;
        features = new FeatureSet<>(builder.aggregates);
        windowMillis = builder.windowMillis;
        windowLabels =
                Arrays.stream(windowMillis).mapToObj(RollingState::formatWindow).toList();
        long longestMillis = windowMillis[windowMillis.length - 1];
        Duration ttl = Objects.requireNonNullElse(
                        builder.lateness, Duration.ofMillis(Math.min(longestMillis, MAX_DEFAULT_LATENESS_MILLIS)))
                .plusMillis(longestMillis);
        head = ValueState.declare(builder.name, new HeadSerializer(this)).withTtl(ttl, Head::getLatestTime);
        nodes = MapState.declare(builder.name + "-nodes", Serializers.LONG, new NodeSerializer(this))
                .withTtl(ttl, spans -> Span.getLast(spans).maxTime());
    }

    /** {@code eventTimeMillis} must follow the time of the job's watermark, which expires the records. */
    public static <T> Builder<T> builder(String name, ToLongFunction<T> eventTimeMillis) {
        return new Builder<>(name, eventTimeMillis);
    }

    /** For tools: returns the rolling state that has {@code state} among its {@link #getStates}, or null. */
    public static @Nullable RollingState<?> findOwner(@Nullable State<?> state) {
        Serializer<?> serializer = state == null ? null : state.getValueSerializer();
        if (serializer instanceof HeadSerializer headSerializer) {
            return headSerializer.owner();
        }
        return serializer instanceof NodeSerializer nodeSerializer ? nodeSerializer.owner() : null;
    }

    public String getName() {
        return head.getName();
    }

    public String getNodeStateName() {
        return nodes.getName();
    }

    /** For tools: returns the windows in ascending order. */
    public List<Long> listWindowMillis() {
        return Arrays.stream(windowMillis).boxed().toList();
    }

    /** Returns the result for {@link KeyedFunction#getStates}: the states that store this one, and {@code otherStates}. */
    public List<State<?>> getStates(State<?>... otherStates) {
        return Stream.concat(Stream.<State<?>>of(head, nodes), Stream.of(otherStates))
                .toList();
    }

    /** Requests the state of the current key. A record or timer calls it at most once, usually in the function's body. */
    public RollingAccess<T> read(StateReader reader) {
        return new RollingAccess<>(this, reader.read(head));
    }

    int getWindowIndex(Duration window) {
        int index = Arrays.binarySearch(windowMillis, window.toMillis());
        if (index < 0) {
            throw new IllegalArgumentException("Rolling state '%s' has no window=%s; it has %s"
                    .formatted(getName(), formatWindow(window.toMillis()), windowLabels));
        }
        return index;
    }

    /** Returns the latest event time whose entries are expired at {@code expiryWatermark}. */
    long computeExpiredTime(long expiryWatermark) {
        return subtractSaturating(expiryWatermark, head.getTtlMillis() - 1);
    }

    /** Returns the time before the longest window that ends at {@code endTime}. */
    long computeEarliestStart(long endTime) {
        return subtractSaturating(endTime, windowMillis[windowMillis.length - 1]);
    }

    static long subtractSaturating(long timeMillis, long durationMillis) {
        return Math.max(timeMillis, Long.MIN_VALUE + durationMillis) - durationMillis;
    }

    private static String formatWindow(long millis) {
        for (Map.Entry<String, Long> unit : LABEL_UNITS) {
            if (millis % unit.getValue() == 0) {
                return millis / unit.getValue() + unit.getKey();
            }
        }
        return millis + "ms";
    }

    /** Collects windows and features. The names and types of the features identify stored data; their order does not. */
    public static final class Builder<T> {
        private final String name;
        private final ToLongFunction<? super T> eventTimeMillis;
        private final NavigableMap<String, RollingAggregate<? super T, ?>> aggregates = new TreeMap<>();
        private long[] windowMillis = {};
        private @Nullable Duration lateness;

        private Builder(String name, ToLongFunction<? super T> eventTimeMillis) {
            this.name = name;
            this.eventTimeMillis = eventTimeMillis;
        }

        /** Each feature is computed over each window. */
        public Builder<T> setWindows(Duration... windows) {
            windowMillis = Stream.of(windows)
                    .mapToLong(Duration::toMillis)
                    .sorted()
                    .distinct()
                    .toArray();
            if (windowMillis.length > 0 && windowMillis[0] < 1) {
                throw new IllegalArgumentException(
                        "Each of windows=%s must be at least 1 ms".formatted(List.of(windows)));
            }
            return this;
        }

        /** Sets how far behind the watermark a time still has complete values. The default is the longest window, up to 1 hour. */
        public Builder<T> setAllowedLateness(Duration newLateness) {
            if (newLateness.isNegative()) {
                throw new IllegalArgumentException("lateness=%s must not be negative".formatted(newLateness));
            }
            lateness = newLateness;
            return this;
        }

        public Builder<T> addCount(String feature) {
            return addFeature(feature, new CountAggregate<>());
        }

        public Builder<T> addCount(String feature, Predicate<? super T> filter) {
            return addFeature(feature, new CountAggregate<T>().withFilter(filter));
        }

        /** Adds the count, sum, minimum, maximum, mean and variance of {@code value}. */
        public Builder<T> addStatistics(String feature, ToLongFunction<? super T> value) {
            return addFeature(feature, new LongStatisticsAggregate<T>(value));
        }

        public Builder<T> addStatistics(String feature, ToLongFunction<? super T> value, Predicate<? super T> filter) {
            return addFeature(feature, new LongStatisticsAggregate<T>(value).withFilter(filter));
        }

        /** A value that is not finite makes its record invalid. */
        public Builder<T> addDoubleStatistics(String feature, ToDoubleFunction<? super T> value) {
            return addFeature(feature, new DoubleStatisticsAggregate<T>(value));
        }

        public Builder<T> addDoubleStatistics(
                String feature, ToDoubleFunction<? super T> value, Predicate<? super T> filter) {
            return addFeature(feature, new DoubleStatisticsAggregate<T>(value).withFilter(filter));
        }

        /** Adds a job's own aggregate. The state stores about one accumulator per record, so that of one record should be small. */
        public <A> Builder<T> addFeature(
                String feature, MergeableFunction<? super T, A, ?> function, Serializer<A> accumulatorSerializer) {
            return addFeature(feature, new FunctionAggregate<>(function, accumulatorSerializer));
        }

        public Builder<T> addFeature(String feature, RollingAggregate<? super T, ?> aggregate) {
            if (aggregates.putIfAbsent(feature, aggregate) != null) {
                throw new IllegalArgumentException(
                        "Rolling state '%s' declares feature='%s' twice".formatted(name, feature));
            }
            return this;
        }

        public RollingState<T> build() {
            if (windowMillis.length == 0 || aggregates.isEmpty()) {
                throw new IllegalArgumentException(
                        "Rolling state '%s' needs a window and a feature, but has windowCount=%d and featureCount=%d"
                                .formatted(name, windowMillis.length, aggregates.size()));
            }
            return new RollingState<>(this);
        }
    }
}
