package io.keylane.engine.keyed;

import io.keylane.api.broadcast.BroadcastReadException;
import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.state.StateFuture;
import org.jspecify.annotations.Nullable;

/** A read of a broadcast state. It counts as outstanding until the worker's table is complete at its time. */
final class BroadcastRead<V> implements StateFuture<V> {
    private final Invocation invocation;
    private final VersionedTable table;

    /** Null for all entries. */
    private final @Nullable Object key;

    private final long timeMillis;
    private final int callbackCountAtRequest;
    private @Nullable BroadcastReadException refusal;

    BroadcastRead(
            Invocation invocation,
            StateLoader loader,
            BroadcastWaits waits,
            BroadcastState<?, ?> state,
            @Nullable Object key,
            long timeMillis) {
        this.invocation = invocation;
        this.key = key;
        this.timeMillis = timeMillis;
        table = waits.getTable(state);
        callbackCountAtRequest = invocation.callbackCount;
        if (!table.isCompleteAt(timeMillis)) {
            refusal = waits.findRefusal(state, timeMillis);
            if (refusal == null) {
                invocation.outstandingReadCount++;
                waits.addWait(state, timeMillis, () -> loader.finishWait(invocation));
            }
        }
    }

    @Override
    @SuppressWarnings("unchecked") // The table has the values of the state's source.
    public @Nullable V get() {
        if (!invocation.isCallbackRunning || invocation.callbackCount == callbackCountAtRequest) {
            throw StateRead.createEarlyAccessException();
        }
        if (refusal != null) {
            throw refusal;
        }
        return (V) (key == null ? table.readEntries(timeMillis) : table.readValue(key, timeMillis));
    }
}
