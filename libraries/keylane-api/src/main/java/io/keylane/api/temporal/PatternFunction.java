package io.keylane.api.temporal;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.WrapperSerializer;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Matches a pattern in records that are ordered by time. Jobs call {@code KeyedStream.matchPattern}. Of the partial matches of one length,
 * the latest can continue whenever another can, so it is the only one stored.
 */
public final class PatternFunction<K, T> implements KeyedFunction<K, T, List<T>> {
    private final SequencePattern<T> pattern;
    private final ToLongFunction<? super T> eventTimeMillis;

    /**
     * @param matches the shortest first; that one also starts last
     * @param exclusionIndexes the steps before which the storing version had an exclusion; null if release 0.4.0 stored the matches
     */
    private record PartialMatches<T>(
            List<List<T>> matches, @Nullable BitSet exclusionIndexes) {}

    private final ValueState<PartialMatches<T>> partialMatches;

    public PatternFunction(
            SequencePattern<T> pattern, ToLongFunction<? super T> eventTimeMillis, Serializer<T> recordSerializer) {
        this.pattern = pattern;
        this.eventTimeMillis = eventTimeMillis;
        partialMatches = ValueState.declare("partial-matches", new MatchSerializer<>(recordSerializer))
                .withTtl(
                        pattern.maxDuration.plusMillis(1),
                        partial -> eventTimeMillis.applyAsLong(
                                partial.matches.get(0).get(0))).withDeferredExpiry();
    }

    @Override
    public List<State<?>> getStates() {
        return List.of(partialMatches);
    }

    /** An import may lower a key's watermark to that of another key group. This one keeps the ordering from passing on late records. */
    @Override
    public long getCleanupWatermark(long watermark) {
        return watermark;
    }

    @Override
    public Callback<List<T>> processRecord(K key, T record, StateReader reader) {
        long timeMillis = eventTimeMillis.applyAsLong(record);
        StateFuture<PartialMatches<T>> stored = reader.read(partialMatches);
        return context -> {
            PartialMatches<T> old = stored.getOrDefault(new PartialMatches<>(List.of(), null));
            NavigableMap<Integer, List<T>> matches = advanceMatches(old, record, timeMillis);
            List<T> completeMatch = matches.get(pattern.steps.size());
            if (completeMatch == null && !matches.isEmpty()) {
                context.put(
                        partialMatches, new PartialMatches<>(List.copyOf(matches.values()), pattern.exclusionIndexes));
            } else if (!old.matches.isEmpty()) {
                context.remove(partialMatches);
            }
            if (completeMatch != null) {
                context.emit(completeMatch);
            }
        };
    }

    /** Returns the matches after {@code record}, by length. */
    private NavigableMap<Integer, List<T>> advanceMatches(PartialMatches<T> old, T record, long timeMillis) {
        NavigableMap<Integer, List<T>> matches = new TreeMap<>();
        if (pattern.steps.get(0).condition().test(record)) {
            matches.put(1, List.of(record));
        }
        for (List<T> match : old.matches) {
            // A match that ends after the record is from before a command lowered the watermark.
            if (!startsPattern(match, old.exclusionIndexes)
                    || eventTimeMillis.applyAsLong(match.get(match.size() - 1)) > timeMillis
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

    /** An earlier version of the job may have stored {@code match} for other steps, or without testing an exclusion. */
    private boolean startsPattern(List<T> match, @Nullable BitSet testedIndexes) {
        return match.size() < pattern.steps.size()
                && IntStream.range(0, match.size())
                        .allMatch(index -> pattern.steps.get(index).condition().test(match.get(index)))
                && (testedIndexes == null
                        || pattern.exclusionIndexes.stream()
                                .allMatch(index -> index > match.size() || testedIndexes.get(index)));
    }

    /** A match is never empty, so a size of 0 marks the exclusion indexes. */
    private record MatchSerializer<T>(Serializer<T> contentSerializer)
            implements WrapperSerializer<PartialMatches<T>, T> {
        @Override
        public void write(PartialMatches<T> partial, ByteWriter writer) {
            if (partial.exclusionIndexes != null) {
                writer.writeVarLong(0);
                writer.writeVarLong(partial.exclusionIndexes.cardinality());
                partial.exclusionIndexes.stream().forEach(writer::writeVarLong);
            }
            for (List<T> match : partial.matches) {
                writer.writeVarLong(match.size());
                match.forEach(record -> writeContent(record, writer));
            }
        }

        @Override
        public PartialMatches<T> read(ByteReader reader) {
            List<List<T>> matches = new ArrayList<>();
            BitSet exclusionIndexes = null;
            while (reader.getRemainingBytes() > 0) {
                int size = reader.readVarInt();
                if (size == 0) {
                    exclusionIndexes = new BitSet();
                    for (int count = reader.readVarInt(); count > 0; count--) {
                        exclusionIndexes.set(reader.readVarInt());
                    }
                } else {
                    matches.add(Stream.generate(() -> readContent(reader))
                            .limit(size)
                            .toList());
                }
            }
            return new PartialMatches<>(matches, exclusionIndexes);
        }

        @Override
        public Serializer<PartialMatches<T>> withContentSerializer(Serializer<T> serializer) {
            return new MatchSerializer<>(serializer);
        }
    }
}
