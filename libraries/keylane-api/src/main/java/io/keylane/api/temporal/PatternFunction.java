package io.keylane.api.temporal;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.WrapperSerializer;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Matches a pattern in records that are ordered by time. Jobs call {@code KeyedStream.matchPattern}. Of the partial matches of one length,
 * the latest can continue whenever another can, so it is the only one stored.
 */
public final class PatternFunction<K, T> implements KeyedFunction<K, T, List<T>> {
    private final SequencePattern<T> pattern;
    private final ToLongFunction<? super T> eventTimeMillis;

    /** The shortest first. That one also starts last. */
    private final ValueState<List<List<T>>> partialMatches;

    public PatternFunction(
            SequencePattern<T> pattern, ToLongFunction<? super T> eventTimeMillis, Serializer<T> recordSerializer) {
        this.pattern = pattern;
        this.eventTimeMillis = eventTimeMillis;
        partialMatches = ValueState.declare("partial-matches", new MatchSerializer<>(recordSerializer))
                .withTtl(
                        pattern.maxDuration.plusMillis(1),
                        matches -> eventTimeMillis.applyAsLong(matches.get(0).get(0)));
    }

    @Override
    public List<State<?>> getStates() {
        return List.of(partialMatches);
    }

    @Override
    public Callback<List<T>> processRecord(K key, T record, StateReader reader) {
        long timeMillis = eventTimeMillis.applyAsLong(record);
        StateFuture<List<List<T>>> stored = reader.read(partialMatches);
        return context -> {
            List<List<T>> oldMatches = stored.getOrDefault(List.of());
            if (timeMillis <= context.getWatermark()
                    || oldMatches.stream()
                            .anyMatch(match -> eventTimeMillis.applyAsLong(match.get(match.size() - 1)) > timeMillis)) {
                context.countRecord(RecordOutcome.DROPPED);
                return;
            }
            NavigableMap<Integer, List<T>> matches = advanceMatches(oldMatches, record, timeMillis);
            List<T> completeMatch = matches.get(pattern.steps.size());
            if (completeMatch == null && !matches.isEmpty()) {
                context.put(partialMatches, List.copyOf(matches.values()));
            } else if (!oldMatches.isEmpty()) {
                context.remove(partialMatches);
            }
            if (completeMatch != null) {
                context.emit(completeMatch);
            }
        };
    }

    /** Returns the matches after {@code record}, by length. */
    private NavigableMap<Integer, List<T>> advanceMatches(List<List<T>> oldMatches, T record, long timeMillis) {
        NavigableMap<Integer, List<T>> matches = new TreeMap<>();
        if (pattern.steps.get(0).condition().test(record)) {
            matches.put(1, List.of(record));
        }
        for (List<T> match : oldMatches) {
            // An earlier version of the job may have had more steps.
            if (match.size() >= pattern.steps.size()
                    || timeMillis - eventTimeMillis.applyAsLong(match.get(0)) > pattern.maxDuration.toMillis()) {
                continue;
            }
            SequencePattern.Step<T> step = pattern.steps.get(match.size());
            if (!step.exclusion().test(record)) {
                matches.putIfAbsent(match.size(), match);
            }
            if (step.condition().test(record)) {
                matches.put(
                        match.size() + 1,
                        Stream.concat(match.stream(), Stream.of(record)).toList());
            }
        }
        return matches;
    }

    private record MatchSerializer<T>(Serializer<T> contentSerializer) implements WrapperSerializer<List<List<T>>, T> {
        @Override
        public void write(List<List<T>> matches, ByteWriter writer) {
            for (List<T> match : matches) {
                writer.writeVarLong(match.size());
                match.forEach(record -> writeContent(record, writer));
            }
        }

        @Override
        public List<List<T>> read(ByteReader reader) {
            List<List<T>> matches = new ArrayList<>();
            while (reader.getRemainingBytes() > 0) {
                List<T> match = new ArrayList<>();
                for (int count = reader.readVarInt(); count > 0; count--) {
                    match.add(readContent(reader));
                }
                matches.add(match);
            }
            return matches;
        }

        @Override
        public Serializer<List<List<T>>> withContentSerializer(Serializer<T> serializer) {
            return new MatchSerializer<>(serializer);
        }
    }
}
