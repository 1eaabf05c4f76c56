package io.keylane.api.rolling;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Computes a key's values from its stored bytes, for tools that read state outside a job. Not thread-safe. */
public final class RollingQuery {
    private final RollingState<?> state;
    private final KeyHistory history;
    private final long maxMissedEventTime;
    private final long timeMillis;

    /**
     * The windows end just after {@code watermark}, or at the key's latest record if that is later.
     *
     * @param expiryWatermark see {@code KeyContext.getExpiryWatermark}
     * @param maxMissedEventTime see {@code KeyContext.getMaxMissedEventTime}
     */
    public RollingQuery(
            RollingState<?> state,
            byte @Nullable [] headBytes,
            long watermark,
            long expiryWatermark,
            LongUnaryOperator maxMissedEventTime) {
        this.state = state;
        history = new KeyHistory(
                state,
                headBytes == null ? null : state.head.getValueSerializer().fromBytes(headBytes),
                expiryWatermark);
        timeMillis = Math.max(watermark + 1, history.head.getLatestTime());
        this.maxMissedEventTime = maxMissedEventTime.applyAsLong(timeMillis);
    }

    /** Returns null if it needs the nodes of {@link #listPageStarts}. */
    public @Nullable RollingValues findValues() {
        List<List<Span>> windows = history.findWindowSpans(timeMillis);
        return windows == null ? null : history.computeValues(timeMillis, windows, maxMissedEventTime);
    }

    /**
     * Returns the serialized map keys of the missing nodes in the state {@link RollingState#getNodeStateName}. It omits those that the
     * {@code pageSize} entries from an earlier one probably include.
     */
    public List<byte[]> listPageStarts(int pageSize) {
        List<byte[]> mapKeys = new ArrayList<>();
        long nextNumber = 0;
        for (long nodeId : new TreeSet<>(history.getTree().missingIds)) {
            if (NodeIds.getNumber(nodeId) >= nextNumber) {
                mapKeys.add(state.nodes.getKeySerializer().toBytes(nodeId));
                nextNumber = NodeIds.getNumber(nodeId) + pageSize / 2;
            }
        }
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
}
