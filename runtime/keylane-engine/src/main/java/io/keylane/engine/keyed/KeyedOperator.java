package io.keylane.engine.keyed;

import io.keylane.api.function.Output;
import io.keylane.api.function.Timer;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.api.temporal.OrderingFunction;
import io.keylane.engine.timer.OperatorWatermarks;
import io.keylane.engine.timer.TimerCursor;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.TtlHistory;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A keyed operation of the graph, bound to its state ids and its downstream operators. */
public final class KeyedOperator {
    /** A state with its id and the serializers of its stored form. The declared ones do not know its earlier formats. */
    record BoundState<V>(
            State<V> state,
            int id,
            Serializer<V> valueSerializer,
            @Nullable Serializer<?> mapKeySerializer,
            TtlHistory ttl,
            MissedInput missedInput,
            @Nullable RecentValue<V> recentValue) {
        @SuppressWarnings("unchecked") // It was derived from the state's own serializer.
        Serializer<Object> getMapKeySerializer() {
            return (Serializer<Object>) Objects.requireNonNull(mapKeySerializer);
        }
    }

    final Operation.Process<Object, Object, Object> operation;
    final Output<Object> output;

    /** The state id of the operator's timers, which also identifies the operator. */
    final int id;

    // By key group, at the attempt's parent checkpoint.
    private final long[] restoredWatermarks;
    final long[] restoredCleanupWatermarks;

    final StoredLocations storedLocations;

    private final boolean isOrdered;
    private final long maxRestoredWatermark;
    private final List<String> sourceNames;
    private final State<?>[] states;
    private final BoundState<?>[] boundStates;

    public KeyedOperator(
            Operation.Process<Object, Object, Object> operation,
            StateCatalog catalog,
            OperatorWatermarks watermarks,
            List<String> sourceNames,
            StoredLocations storedLocations,
            Output<Object> output) {
        this.operation = catalog.bindKeySerializer(operation);
        this.output = output;
        this.sourceNames = sourceNames;
        this.storedLocations = storedLocations;
        isOrdered = operation.states().stream()
                .anyMatch(state -> state.getName().equals(OrderingFunction.RECORDS_STATE_NAME));
        id = catalog.getStateId(operation.name(), "");
        restoredWatermarks = watermarks.getRestoredWatermarks(operation.name(), EventTimeState.Kind.EFFECTIVE);
        restoredCleanupWatermarks = watermarks.getRestoredWatermarks(operation.name(), EventTimeState.Kind.CLEANUP);
        maxRestoredWatermark = Arrays.stream(restoredWatermarks).max().orElseThrow();
        states = operation.states().toArray(State<?>[]::new);
        boundStates = operation.states().stream()
                .map(state -> bindState(catalog, operation.name(), state))
                .toArray(BoundState<?>[]::new);
    }

    public int getId() {
        return id;
    }

    public Operation.Process<Object, Object, Object> getOperation() {
        return operation;
    }

    /** Returns whether {@code timer} belongs to an {@code orderByEventTime} that an upgrade has removed. */
    boolean isOrphaned(Timer timer) {
        return !isOrdered && OrderingFunction.isOrderingTimer(timer);
    }

    public RecordLocation locateRecord(int encodedPartition, long offset) {
        return RecordLocation.decodeLocation(sourceNames, encodedPartition, offset);
    }

    /**
     * Returns this operator's position in event time in {@code shard}. A task's cursor restarts at the lowest position of
     * all its operators and shards, so it can be behind. Only the result determines the watermark of an invocation and
     * the owner of a timer: its key's queue if the timer is due, and otherwise the {@code TimerService}.
     */
    TimerCursor getCursor(int shard, TimerCursor taskCursor) {
        return taskCursor.watermark() > maxRestoredWatermark
                ? taskCursor
                : taskCursor.raiseTo(restoredWatermarks[shard]);
    }

    @SuppressWarnings("unchecked") // The arrays are parallel.
    <V> BoundState<V> getBoundState(State<V> state) {
        for (int index = 0; index < states.length; index++) {
            if (states[index] == state) {
                return (BoundState<V>) boundStates[index];
            }
        }
        throw new IllegalArgumentException("Operator '%s' uses a state '%s' that its getStates() did not return"
                .formatted(operation.name(), state.getName()));
    }

    /** Returns what {@code KeyContext.getExpiryWatermark} does. */
    long computeExpiryWatermark(State<?> state, long watermark) {
        return getBoundState(state).ttl().computeMaxExpiredTime(watermark);
    }

    private static <V> BoundState<V> bindState(StateCatalog catalog, String operatorName, State<V> state) {
        int stateId = catalog.getStateId(operatorName, state.getName());
        Serializer<V> valueSerializer = catalog.bindSerializer(stateId, state.getValueSerializer());
        return new BoundState<>(
                state,
                stateId,
                valueSerializer,
                state instanceof MapState<?, ?> map ? catalog.bindMapKeySerializer(stateId, map) : null,
                catalog.schemas().get(stateId).resolveTtlHistory(),
                catalog.schemas().get(stateId).resolveMissedInput(),
                state instanceof ValueState<V> ? RecentValue.createIfShareable(valueSerializer) : null);
    }
}
