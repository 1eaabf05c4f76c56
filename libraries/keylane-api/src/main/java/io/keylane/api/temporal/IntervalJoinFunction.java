package io.keylane.api.temporal;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.TwoInputFunction;
import io.keylane.api.serialization.ObjectCopier;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapRange;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Stores each record for as long as a timely record of the other input can match it. Jobs call {@code KeyedStream.joinWithin}. */
public final class IntervalJoinFunction<K, A, B, O> implements TwoInputFunction<K, A, B, O> {
    /**
     * Bounds the times of a key's stored records, so that most records without a match need no scan.
     *
     * @param recordCount the sequence number of the next record
     * @param maxExpiredTimeMillis bounds the records that had expired before this extent, and that a lowered watermark restores; null if
     *     release 0.4.0 began the extent
     */
    record Extent(
            long recordCount,
            long minTimeMillis,
            long maxTimeMillis,
            @Nullable Long maxExpiredTimeMillis) {
        Extent addRecord(long timeMillis) {
            return new Extent(
                    recordCount + 1,
                    Math.min(timeMillis, minTimeMillis),
                    Math.max(timeMillis, maxTimeMillis),
                    maxExpiredTimeMillis);
        }

        long getLatestTime() {
            return Math.max(maxTimeMillis, Objects.requireNonNullElse(maxExpiredTimeMillis, Long.MIN_VALUE));
        }

        boolean mayOverlap(long startMillis, long endMillis) {
            return getLatestTime() >= startMillis
                    && (minTimeMillis < endMillis
                            || maxExpiredTimeMillis == null
                            || maxExpiredTimeMillis >= startMillis);
        }
    }

    /** The offsets lead from the time of a record to those of its matches. */
    private record Input<T>(
            MapState<TimeKey, T> records,
            ValueState<Extent> extent,
            ToLongFunction<T> timeMillis,
            long minOffsetMillis,
            long maxOffsetMillis) {}

    private static final int SEQUENCE_BITS = 24;

    private final Input<A> firstInput;
    private final Input<B> secondInput;
    private final Duration lateness;
    private final BiFunction<? super A, ? super B, ? extends O> joiner;

    public IntervalJoinFunction(
            JoinInterval<A, B> interval,
            Serializer<A> firstSerializer,
            Serializer<B> secondSerializer,
            BiFunction<? super A, ? super B, ? extends O> joiner) {
        this.joiner = joiner;
        lateness = interval.allowedLateness();
        firstInput = declareInput(
                "first", firstSerializer, interval.firstTimeMillis(), interval.minOffset(), interval.maxOffset());
        secondInput = declareInput(
                "second",
                secondSerializer,
                interval.secondTimeMillis(),
                interval.maxOffset().negated(),
                interval.minOffset().negated());
    }

    @Override
    public List<State<?>> getStates() {
        return List.of(firstInput.records, firstInput.extent, secondInput.records, secondInput.extent);
    }

    /** The event time of a pair is the later of its two. */
    @Override
    public long getOutputDelayMillis() {
        return lateness.toMillis();
    }

    @Override
    public Callback<O> processFirst(K key, A record, StateReader reader) {
        return joinRecord(record, firstInput, secondInput, joiner, reader);
    }

    @Override
    public Callback<O> processSecond(K key, B record, StateReader reader) {
        return joinRecord(record, secondInput, firstInput, (B second, A first) -> joiner.apply(first, second), reader);
    }

    private <T> Input<T> declareInput(
            String name,
            Serializer<T> serializer,
            ToLongFunction<T> timeMillis,
            Duration minOffset,
            Duration maxOffset) {
        Duration ttl = lateness.plusMillis(Math.max(0, maxOffset.toMillis()) + 1);
        return new Input<>(
                MapState.declare(name + "-records", TimeKey.SERIALIZER, serializer)
                        .withTtl(ttl, timeMillis)
                        .withDeferredExpiry(),
                ValueState.declare(name + "-extent", Serializers.forStrictRecord(Extent.class))
                        .withTtl(ttl, Extent::getLatestTime)
                        .withDeferredExpiry(),
                timeMillis,
                minOffset.toMillis(),
                maxOffset.toMillis());
    }

    /** The first sequence number derives from the record's location, so that it replaces no expired record of its time. */
    private static Extent beginExtent(long timeMillis, State<?> records, KeyContext<?> context) {
        long addedMillis = records.getTtlMillis() - 1;
        return new Extent(
                Integer.toUnsignedLong(context.getRecordLocation().hashCode()) << SEQUENCE_BITS,
                timeMillis,
                timeMillis,
                Math.max(context.getExpiryWatermark(records), Long.MIN_VALUE + addedMillis) - addedMillis);
    }

    private <T, U> Callback<O> joinRecord(
            T record,
            Input<T> own,
            Input<U> other,
            BiFunction<? super T, ? super U, ? extends O> pairMapper,
            StateReader reader) {
        long timeMillis = own.timeMillis.applyAsLong(record);
        long startMillis = Math.addExact(timeMillis, own.minOffsetMillis);
        long endMillis = Math.addExact(timeMillis, own.maxOffsetMillis + 1);
        StateFuture<Extent> ownExtent = reader.read(own.extent);
        StateFuture<Extent> otherExtent = reader.read(other.extent);
        return context -> {
            // The expiry watermark is ahead of the watermark after a longer TTL, and behind it at the end of input.
            long watermark = Math.min(context.getWatermark(), context.getExpiryWatermark(other.records));
            if (Math.addExact(timeMillis, lateness.toMillis()) <= watermark) {
                context.countRecord(RecordOutcome.LATE);
            }
            Extent extent =
                    Objects.requireNonNullElseGet(ownExtent.get(), () -> beginExtent(timeMillis, own.records, context));
            context.put(own.records, new TimeKey(timeMillis, extent.recordCount), record);
            context.put(own.extent, extent.addRecord(timeMillis));
            Extent candidates = otherExtent.get();
            if (candidates != null && candidates.mayOverlap(startMillis, endMillis)) {
                var matches = context.readRange(
                        other.records, MapRange.between(new TimeKey(startMillis, 0), new TimeKey(endMillis, 0)));
                context.continueWith(next -> matches.get()
                        .forEach(match ->
                                next.emit(pairMapper.apply(ObjectCopier.copyIfMutable(record), match.getValue()))));
            }
        };
    }
}
