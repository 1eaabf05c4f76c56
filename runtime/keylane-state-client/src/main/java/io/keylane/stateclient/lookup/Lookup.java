package io.keylane.stateclient.lookup;

import io.keylane.protocol.message.LookupMessage.StateSelection;
import java.util.List;

/**
 * A read of several keys.
 *
 * @param view the view whose catalog has defined the bytes of {@code keys} and the ids of {@code selection}
 * @param minCheckpoints for each key, the earliest checkpoint at which it may be read
 */
public record Lookup(
        JobView view,
        List<byte[]> keys,
        StateSelection selection,
        List<LaneCheckpoint> minCheckpoints,
        InputRule inputRule) {
    /** Whether a result may lack the records that an elastic checkpoint has only logged for its lane. It then states its applied offsets. */
    public enum InputRule {
        /** It may, and then names its {@link LaneCheckpoint}. It has all input of its minimum. */
        LANE_CHECKPOINT,
        /** It may, and names the listed checkpoint. The minimum bounds only that checkpoint. */
        APPLIED_OFFSETS,
        /** It may not, so the job aligns its epochs. */
        ALL_INPUT
    }
}
