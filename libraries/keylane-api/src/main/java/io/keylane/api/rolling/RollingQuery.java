package io.keylane.api.rolling;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a key's values from its stored bytes, for tools that read state outside a job. Not thread-safe. */
public final class RollingQuery {
    private final RollingState<?> state;
    private final KeyHistory history;
    private final long expiryWatermark;
    private final long maxMissedEventTime;
    private final long timeMillis;

    /** The windows end just after the watermark, or at the key's latest record if that is later. */
    public RollingQuery(
            RollingState<?> state, byte @Nullable [] headBytes, long expiryWatermark, long maxMissedEventTime) {
        this.state = state;
        this.expiryWatermark = expiryWatermark;
        this.maxMissedEventTime = maxMissedEventTime;
        history = new KeyHistory(
                state,
                headBytes == null ? null : state.head.getValueSerializer().fromBytes(headBytes),
                expiryWatermark);
        timeMillis = Math.max(expiryWatermark + 1, history.head.getLatestTime());
    }

    /** Returns null if it needs the nodes of {@link #takeMissingKeys}. */
    public @Nullable RollingValues findValues() {
        List<List<Span>> windows = history.findWindowSpans(timeMillis);
        return windows == null ? null : history.computeValues(timeMillis, windows, maxMissedEventTime);
    }

    /** Returns serialized map keys of the state {@link RollingState#getNodeStateName}. */
    public List<byte[]> takeMissingKeys() {
        List<byte[]> mapKeys = history.getTree().missingIds.stream()
                .map(state.nodes.getKeySerializer()::toBytes)
                .toList();
        history.getTree().missingIds.clear();
        return mapKeys;
    }

    /** {@code value} is null if the entry is absent or expired. */
    public void addNode(byte[] mapKey, byte @Nullable [] value) {
        history.getTree()
                .loadedNodes
                .put(
                        state.nodes.getKeySerializer().fromBytes(mapKey),
                        value == null
                                ? List.of()
                                : state.nodes.getValueSerializer().fromBytes(value));
    }

    /** Returns whether all nodes that this query needs still exist at {@code laterWatermark}. */
    public boolean isValidAt(long laterWatermark) {
        return laterWatermark == expiryWatermark
                || state.computeExpiredTime(laterWatermark) <= state.computeEarliestStart(timeMillis);
    }
}
