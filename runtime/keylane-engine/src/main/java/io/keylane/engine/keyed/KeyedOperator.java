package io.keylane.engine.keyed;

import io.keylane.api.function.Output;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.engine.timer.OperatorWatermarks;
import io.keylane.engine.timer.TimerCursor;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.StateCatalog;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A keyed operation of the graph, bound to its state ids and its downstream operators. */
public final class KeyedOperator {
    final Operation.Process<Object, Object, Object> operation;
    final Output<Object> output;

    /** The state id of the operator's timers, which also identifies the operator. */
    final int id;

    // By key group, at the attempt's parent checkpoint.
    private final long[] restoredWatermarks;
    final long[] restoredCleanupWatermarks;

    private final long maxRestoredWatermark;
    private final List<String> sourceNames;
    private final State<?>[] states;
    private final int[] stateIds;
    private final Serializer<?>[] valueSerializers;
    private final @Nullable Serializer<?>[] mapKeySerializers;

    public KeyedOperator(
            Operation.Process<Object, Object, Object> operation,
            StateCatalog catalog,
            OperatorWatermarks watermarks,
            List<String> sourceNames,
            Output<Object> output) {
        this.operation = catalog.bindKeySerializer(operation);
        this.output = output;
        this.sourceNames = sourceNames;
        id = catalog.getStateId(operation.name(), "");
        restoredWatermarks = watermarks.getRestoredWatermarks(operation.name(), EventTimeState.Kind.EFFECTIVE);
        restoredCleanupWatermarks = watermarks.getRestoredWatermarks(operation.name(), EventTimeState.Kind.CLEANUP);
        maxRestoredWatermark = Arrays.stream(restoredWatermarks).max().orElseThrow();
        states = operation.states().toArray(State<?>[]::new);
        stateIds = operation.states().stream()
                .mapToInt(state -> catalog.getStateId(operation.name(), state.getName()))
                .toArray();
        valueSerializers = new Serializer<?>[states.length];
        Arrays.setAll(
                valueSerializers, index -> catalog.bindSerializer(stateIds[index], states[index].getValueSerializer()));
        mapKeySerializers = new Serializer<?>[states.length];
        for (int index = 0; index < states.length; index++) {
            if (states[index] instanceof MapState<?, ?> map) {
                mapKeySerializers[index] = catalog.bindMapKeySerializer(stateIds[index], map);
            }
        }
    }

    public int getId() {
        return id;
    }

    public Operation.Process<Object, Object, Object> getOperation() {
        return operation;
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

    int getStateId(State<?> state) {
        return stateIds[findIndex(state)];
    }

    /** Returns the serializer of the stored values. The declared one does not know the state's earlier formats. */
    @SuppressWarnings("unchecked") // It was derived from the state's own serializer.
    <V> Serializer<V> getValueSerializer(State<V> state) {
        return (Serializer<V>) valueSerializers[findIndex(state)];
    }

    @SuppressWarnings("unchecked") // It was derived from the state's own serializer.
    <M> Serializer<M> getMapKeySerializer(MapState<M, ?> state) {
        return (Serializer<M>) Objects.requireNonNull(mapKeySerializers[findIndex(state)]);
    }

    private int findIndex(State<?> state) {
        for (int index = 0; index < states.length; index++) {
            if (states[index] == state) {
                return index;
            }
        }
        throw new IllegalArgumentException("Operator '%s' uses a state '%s' that its getStates() did not return"
                .formatted(operation.name(), state.getName()));
    }
}
