package io.keylane.api.temporal;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapRange;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.api.temporal.PartialMatches.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Matches a pattern in records that are ordered by time. Jobs call {@code KeyedStream.matchPattern}. Of the partial matches of one length,
 * the latest can continue whenever another can, so it is the only one stored.
 *
 * <p>Each record that has passed an exclusion is stored too. Predicates cannot be compared, so another instance tests it again.
 */
public final class PatternFunction<K, T> implements KeyedFunction<K, T, List<T>> {
    private static final int PAGE_RECORD_COUNT = 256;

    private final SequencePattern<T> pattern;
    private final long patternId;
    private final ToLongFunction<? super T> eventTimeMillis;
    private final ValueState<PartialMatches<T>> partialMatches;

    /** By their numbers in {@link PartialMatches}. A later match replaces all that lie between two of its steps. */
    private final MapState<Long, T> testedRecords;

    public PatternFunction(
            SequencePattern<T> pattern, ToLongFunction<? super T> eventTimeMillis, Serializer<T> recordSerializer) {
        this.pattern = pattern;
        this.eventTimeMillis = eventTimeMillis;
        patternId = pattern.exclusionIndexes.isEmpty()
                ? 0
                : ThreadLocalRandom.current().nextLong(1L << 62, Long.MAX_VALUE);
        Duration ttl = pattern.maxDuration.plusMillis(1);
        partialMatches = ValueState.declare("partial-matches", new PartialMatches.MatchSerializer<>(recordSerializer))
                .withTtl(
                        ttl,
                        partial -> eventTimeMillis.applyAsLong(
                                partial.matches().get(0).records().get(0)))
                .withDeferredExpiry();
        testedRecords = MapState.declare("tested-records", Serializers.LONG, recordSerializer)
                .withTtl(ttl, eventTimeMillis)
                .withDeferredExpiry();
    }

    @Override
    public List<State<?>> getStates() {
        return List.of(partialMatches, testedRecords);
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
            PartialMatches<T> old =
                    stored.getOrDefault(new PartialMatches<>(List.of(), null, patternId, PartialMatches.FIRST_NUMBER));
            List<Match<T>> matches = new ArrayList<>(old.matches());
            matches.removeIf(match -> !startsPattern(match.records(), old.exclusionIndexes())
                    || !canContinue(match.records(), timeMillis));
            if (matches.isEmpty() || pattern.exclusionIndexes.isEmpty() || old.patternId() == patternId) {
                advanceMatches(old, matches, record, context);
                return;
            }
            long firstNumber = matches.get(matches.size() - 1).numbers().get(0);
            var page = context.readPage(
                    testedRecords, MapRange.between(firstNumber + 1, old.nextNumber()), PAGE_RECORD_COUNT);
            context.continueWith(next -> next.forEachElement(
                    page.get(),
                    (tested, unused) -> {
                        matches.removeIf(match -> isExcluded(match, tested.getKey(), tested.getValue()));
                        return !matches.isEmpty();
                    },
                    last -> advanceMatches(old, matches, record, last)));
        };
    }

    private void advanceMatches(
            PartialMatches<T> old, List<Match<T>> validMatches, T record, KeyContext<List<T>> context) {
        long number = old.nextNumber();
        NavigableMap<Integer, Match<T>> matches = new TreeMap<>();
        if (pattern.steps.get(0).condition().test(record)) {
            matches.put(1, new Match<>(List.of(record), List.of(number)));
        }
        boolean hasPassedExclusion = false;
        for (Match<T> match : validMatches) {
            int length = match.records().size();
            SequencePattern.Step<T> step = pattern.steps.get(length);
            if (!step.exclusion().test(record) && matches.putIfAbsent(length, match) == null) {
                hasPassedExclusion |= pattern.exclusionIndexes.get(length);
            }
            if (step.condition().test(record)) {
                matches.put(length + 1, match.addRecord(record, number));
            }
        }
        Match<T> completeMatch = matches.get(pattern.steps.size());
        if (completeMatch == null && !matches.isEmpty()) {
            context.put(
                    partialMatches,
                    new PartialMatches<>(
                            List.copyOf(matches.values()), pattern.exclusionIndexes, patternId, number + 1));
            if (hasPassedExclusion) {
                context.put(testedRecords, number, record);
            }
        } else if (!old.matches().isEmpty()) {
            context.remove(partialMatches);
        }
        if (completeMatch != null) {
            context.emit(completeMatch.records());
        }
    }

    private boolean isExcluded(Match<T> match, long number, T record) {
        int stepIndex = match.findNextStep(number);
        return stepIndex > 0 && pattern.steps.get(stepIndex).exclusion().test(record);
    }

    /** A match that ends after {@code timeMillis} is from before a command lowered the watermark. */
    private boolean canContinue(List<T> match, long timeMillis) {
        return eventTimeMillis.applyAsLong(match.get(match.size() - 1)) <= timeMillis
                && timeMillis - eventTimeMillis.applyAsLong(match.get(0)) <= pattern.maxDuration.toMillis();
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
}
