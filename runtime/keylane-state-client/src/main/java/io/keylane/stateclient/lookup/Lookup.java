package io.keylane.stateclient.lookup;

import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.message.LookupMessage.StateSelection;
import java.util.List;

/**
 * A read of several keys.
 *
 * @param view the view whose catalog has defined the bytes of {@code keys} and the ids of {@code selection}
 * @param minCheckpoints for each key, the earliest checkpoint at which it may be read
 * @param acceptsAppliedOffsets whether a result may lack the records that an elastic checkpoint has only logged, and state that
 */
public record Lookup(
        JobView view,
        List<byte[]> keys,
        StateSelection selection,
        List<HistoryPosition> minCheckpoints,
        boolean acceptsAppliedOffsets) {
    public Lookup(JobView view, List<byte[]> keys, StateSelection selection, List<HistoryPosition> minCheckpoints) {
        this(view, keys, selection, minCheckpoints, false);
    }
}
