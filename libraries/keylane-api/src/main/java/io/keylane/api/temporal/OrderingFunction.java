package io.keylane.api.temporal;

import io.keylane.api.function.Callback;
import io.keylane.api.function.FunctionContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes each key's records to another function in the order of their times. Jobs call {@code KeyedStream.orderByEventTime}.
 *
 * <p>Each stored record has a timer 1 ms before its time, whose tag sorts after all others. It thus runs between the function's earlier
 * timers and those of its own time. The tag ends with the record's source location, unless release 0.4.0 set it.
 *
 * <p>Nothing expires while a record waits, because storage reclaims by the watermark of other operators while this one is removed.
 */
public final class OrderingFunction<K, T, O> implements KeyedFunction<K, T, O> {
    public static final String RECORDS_STATE_NAME = "ordering-records";

    private static final String TAG_PREFIX = Character.toString(Character.MAX_CODE_POINT);
    private static final Duration TTL = Duration.ofMillis(1);

    /** @param deliveredTimeMillis the time of the last record that a timer has passed on */
    record Sequence(
            long nextNumber, long maxTimeMillis, @Nullable Long deliveredTimeMillis) {
        boolean hasDelivered(long timeMillis) {
            return deliveredTimeMillis != null && deliveredTimeMillis == timeMillis;
        }
    }

    private static final ValueState<Sequence> SEQUENCE = ValueState.declare(
                    "ordering-sequence", Serializers.forStrictRecord(Sequence.class))
            .withTtl(
                    TTL,
                    sequence ->
                            sequence.hasDelivered(sequence.maxTimeMillis) ? sequence.maxTimeMillis : State.NO_EXPIRY);

    private final KeyedFunction<K, T, O> function;
    private final ToLongFunction<? super T> eventTimeMillis;
    private final MapState<TimeKey, T> records;
    private final boolean dropsLateRecords;

    public OrderingFunction(
            KeyedFunction<K, T, O> function,
            ToLongFunction<? super T> eventTimeMillis,
            Serializer<T> recordSerializer,
            boolean dropsLateRecords) {
        this.dropsLateRecords = dropsLateRecords;
        this.function = function;
        this.eventTimeMillis = eventTimeMillis;
        // The entries of release 0.4.0 have this TTL.
        records = MapState.declare(RECORDS_STATE_NAME, TimeKey.SERIALIZER, recordSerializer)
                .withTtl(TTL, record -> State.NO_EXPIRY);
    }

    public static boolean isOrderingTimer(Timer timer) {
        return timer.tag().startsWith(TAG_PREFIX);
    }

    @Override
    public List<State<?>> getStates() {
        return Stream.concat(function.getStates().stream(), Stream.<State<?>>of(records, SEQUENCE))
                .toList();
    }

    @Override
    public void open(FunctionContext context) throws Exception {
        function.open(context);
    }

    @Override
    public void close() throws Exception {
        function.close();
    }

    @Override
    public Callback<O> processRecord(K key, T record, StateReader reader) {
        long timeMillis = eventTimeMillis.applyAsLong(record);
        StateFuture<Sequence> stored = reader.read(SEQUENCE);
        return context -> {
            Sequence sequence = stored.getOrDefault(new Sequence(0, timeMillis, null));
            // Within a burst of timers, the watermark is 2 ms below the records that they pass on.
            if (timeMillis <= Math.max(context.getWatermark(), context.getRestoredCleanupWatermark())
                    || (timeMillis - 1 == context.getWatermark() && sequence.hasDelivered(timeMillis + 1))) {
                context.countRecord(RecordOutcome.LATE);
                if (dropsLateRecords) {
                    context.countRecord(RecordOutcome.DROPPED);
                } else {
                    context.continueWith(function.processRecord(key, record, context));
                }
                return;
            }
            // A later time is from before a command lowered the watermark.
            Long deliveredTime = sequence.deliveredTimeMillis != null && sequence.deliveredTimeMillis > timeMillis
                    ? null
                    : sequence.deliveredTimeMillis;
            context.put(
                    SEQUENCE,
                    new Sequence(sequence.nextNumber + 1, Math.max(timeMillis, sequence.maxTimeMillis), deliveredTime));
            context.put(records, new TimeKey(timeMillis, sequence.nextNumber), record);
            String digits = Long.toString(sequence.nextNumber);
            // The length makes the tags sort like their numbers.
            context.setTimer(
                    timeMillis - 1, TAG_PREFIX + (char) ('a' + digits.length()) + digits + context.getRecordLocation());
        };
    }

    @Override
    public Callback<O> processTimer(K key, Timer timer, StateReader reader) {
        if (!isOrderingTimer(timer)) {
            return function.processTimer(key, timer, reader);
        }
        String tag = timer.tag();
        int digitStart = TAG_PREFIX.length() + 1;
        int digitEnd = digitStart + tag.charAt(digitStart - 1) - 'a';
        TimeKey timeKey = new TimeKey(timer.timeMillis() + 1, Long.parseLong(tag, digitStart, digitEnd, 10));
        StateFuture<T> stored = reader.read(records, timeKey);
        StateFuture<Sequence> storedSequence = reader.read(SEQUENCE);
        return context -> {
            Sequence sequence = storedSequence.get();
            context.runDespiteDeadLetter(() -> {
                context.remove(records, timeKey);
                if (sequence != null && !sequence.hasDelivered(timeKey.timeMillis())) {
                    context.put(
                            SEQUENCE, new Sequence(sequence.nextNumber, sequence.maxTimeMillis, timeKey.timeMillis()));
                }
            });
            if (!context.resumeRecord(tag.substring(digitEnd))) {
                context.countRecord(RecordOutcome.SKIPPED);
                return;
            }
            T record = stored.get();
            if (record == null) {
                // Release 0.4.0 stored it, and it has expired while the job did not declare this operator.
                context.countRecord(RecordOutcome.DROPPED);
                return;
            }
            context.setDeadLetterInput(
                    records.getValueSerializer().isImmutable() ? record : stored.getOrDefault(record));
            context.continueWith(function.processRecord(key, record, context));
        };
    }

    @Override
    public long getCleanupWatermark(long watermark) {
        return function.getCleanupWatermark(watermark);
    }

    @Override
    public boolean dropsLateRecords() {
        return dropsLateRecords || function.dropsLateRecords();
    }

    @Override
    public long getOutputDelayMillis() {
        return function.getOutputDelayMillis();
    }
}
