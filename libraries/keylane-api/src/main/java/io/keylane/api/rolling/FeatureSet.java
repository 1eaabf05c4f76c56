package io.keylane.api.rolling;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Collectors;

/** The named features of a rolling state. A span has one partial of each, in the order of their names. Immutable. */
final class FeatureSet<T> {
    private final List<String> names;
    private final List<RollingAggregate<? super T, ?>> aggregates;
    private final Map<String, Integer> indexesByName = new HashMap<>();

    FeatureSet(NavigableMap<String, RollingAggregate<? super T, ?>> aggregatesByName) {
        names = List.copyOf(aggregatesByName.keySet());
        aggregates = List.copyOf(aggregatesByName.values());
        names.forEach(name -> indexesByName.put(name, indexesByName.size()));
    }

    List<String> getNames() {
        return names;
    }

    int getIndex(String name) {
        Integer index = indexesByName.get(name);
        if (index == null) {
            throw new IllegalArgumentException(
                    "The rolling state has no feature='%s'; it has %s".formatted(name, names));
        }
        return index;
    }

    String getFormat() {
        return names.stream()
                .map(name -> name + "=" + aggregates.get(getIndex(name)).getFormat())
                .collect(Collectors.joining(","));
    }

    Span createPoint(T record, long timeMillis) {
        ByteWriter partials = new ByteWriter();
        for (RollingAggregate<? super T, ?> aggregate : aggregates) {
            aggregate.writePartial(record, partials);
        }
        return Span.create(timeMillis, timeMillis, NodeIds.NONE, partials);
    }

    /** {@code spans} must be in ascending order, and not empty. */
    Span mergeSpans(List<Span> spans, long nodeId) {
        ByteWriter partials = new ByteWriter();
        for (RollingAggregate.Accumulator<?> accumulator : accumulateSpans(spans)) {
            accumulator.writePartial(partials);
        }
        return Span.create(spans.get(0).minTime(), Span.getLast(spans).maxTime(), nodeId, partials);
    }

    /** Adds {@code point} to sorted points, after the records that they have of its time. */
    void insertPoint(List<Span> points, Span point) {
        int index = points.size();
        while (index > 0 && points.get(index - 1).minTime() > point.minTime()) {
            index--;
        }
        if (index > 0 && points.get(index - 1).minTime() == point.minTime()) {
            points.set(index - 1, mergeSpans(List.of(points.get(index - 1), point), NodeIds.NONE));
        } else {
            points.add(index, point);
        }
    }

    Object[] computeResults(List<Span> spans) {
        RollingAggregate.Accumulator<?>[] accumulators = accumulateSpans(spans);
        Object[] results = new Object[accumulators.length];
        for (int index = 0; index < results.length; index++) {
            results[index] = accumulators[index].getResult();
        }
        return results;
    }

    private RollingAggregate.Accumulator<?>[] accumulateSpans(List<Span> spans) {
        var accumulators = new RollingAggregate.Accumulator<?>[aggregates.size()];
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index] = aggregates.get(index).createAccumulator();
        }
        ByteReader reader = new ByteReader(new byte[0]);
        for (Span span : spans) {
            reader.reset(span.array(), span.offset(), span.length());
            for (RollingAggregate.Accumulator<?> accumulator : accumulators) {
                accumulator.mergePartial(reader);
            }
        }
        return accumulators;
    }
}
