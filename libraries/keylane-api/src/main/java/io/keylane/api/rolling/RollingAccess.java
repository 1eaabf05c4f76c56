package io.keylane.api.rolling;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.state.StateFuture;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rolling state of the current key, for the callbacks of one record or timer. Each method counts as its callback's {@link
 * KeyContext#continueWith}, and must be its last statement. The {@link RollingCallback} may call this object again.
 */
public final class RollingAccess<T> {
    /** One speculative run in 8 searches the tree. A leaf has 16 records, and each search also requests the following one. */
    private static final int PREFETCH_SAMPLE_BITS = 3;

    private final RollingState<T> state;
    private final StateFuture<Head> storedHead;
    private @Nullable KeyHistory history;

    RollingAccess(RollingState<T> state, StateFuture<Head> storedHead) {
        this.state = state;
        this.storedHead = storedHead;
    }

    /** Adds {@code record}, and passes the values of the windows that end at its time to {@code callback}. They include it. */
    public <O> void addRecord(T record, KeyContext<O> context, RollingCallback<O> callback) {
        long timeMillis = state.eventTimeMillis.applyAsLong(record);
        computeValues(createPoint(record, timeMillis, context), timeMillis, context, (values, next) -> {
            if (!values.isComplete() && isLate(timeMillis, next)) {
                next.countRecord(RecordOutcome.LATE);
            }
            callback.run(values, next);
        });
    }

    /** Adds {@code record} without computing any value, and then runs {@code callback}. */
    public <O> void storeRecord(T record, KeyContext<O> context, Callback<O> callback) {
        storePoint(createPoint(record, state.eventTimeMillis.applyAsLong(record), context), context, callback);
    }

    /** Adds a record of a backfill. One that has expired is ignored, and not counted as dropped. */
    public void storeMissedRecord(T record, KeyContext<?> context) {
        long timeMillis = state.eventTimeMillis.applyAsLong(record);
        if (!getHistory(context).isExpired(timeMillis)) {
            storePoint(state.features.createPoint(record, timeMillis), context, next -> {});
        }
    }

    boolean isBackfilling(KeyContext<?> context) {
        return context.getMaxMissedEventTime(state.head, Long.MIN_VALUE) == Long.MAX_VALUE;
    }

    /** The expiry watermark is ahead of the watermark after a longer TTL, and behind it at the end of input. */
    private boolean isLate(long timeMillis, KeyContext<?> context) {
        long watermark = Math.min(context.getWatermark(), context.getExpiryWatermark(state.head));
        return state.computeEarliestStart(timeMillis) < state.computeExpiredTime(watermark);
    }

    /** Passes the values of the windows that end at {@code timeMillis} to {@code callback}. */
    public <O> void readValues(long timeMillis, KeyContext<O> context, RollingCallback<O> callback) {
        computeValues(null, timeMillis, context, callback);
    }

    private @Nullable Span createPoint(T record, long timeMillis, KeyContext<?> context) {
        if (!context.isSpeculative() && getHistory(context).isExpired(timeMillis)) {
            context.countRecord(RecordOutcome.DROPPED);
            return null;
        }
        return state.features.createPoint(record, timeMillis);
    }

    private <O> void storePoint(@Nullable Span point, KeyContext<O> context, Callback<O> callback) {
        if (point == null || getHistory(context).tryAddPoint(point)) {
            writeChanges(context);
            callback.run(context);
        } else {
            loadNodes(context, next -> storePoint(point, next, callback));
        }
    }

    private <O> void computeValues(
            @Nullable Span point, long timeMillis, KeyContext<O> context, RollingCallback<O> callback) {
        if (context.isSpeculative()) {
            prefetchWindows(timeMillis, context, callback);
            return;
        }
        KeyHistory current = getHistory(context);
        Span pendingPoint = point == null || current.tryAddPoint(point) ? null : point;
        // Also with a pending point, so that the windows' nodes load in the same round trip.
        List<List<Span>> windows = current.findWindowSpans(timeMillis);
        if (pendingPoint != null || windows == null) {
            loadNodes(context, next -> computeValues(pendingPoint, timeMillis, next, callback));
        } else {
            writeChanges(context);
            callback.run(
                    current.computeValues(timeMillis, windows, context.getMaxMissedEventTime(state.head, timeMillis)),
                    context);
        }
    }

    /** Passes empty windows to {@code callback}, because merging would double the cost of a busy key. */
    private <O> void prefetchWindows(long timeMillis, KeyContext<O> context, RollingCallback<O> callback) {
        boolean isSampled = (timeMillis * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - PREFETCH_SAMPLE_BITS) == 0;
        if (isSampled && !getHistory(context).loadWindowStarts(timeMillis)) {
            loadNodes(context, next -> prefetchWindows(timeMillis, next, callback));
        } else {
            callback.run(
                    new KeyHistory(state, null, Long.MIN_VALUE)
                            .computeValues(
                                    timeMillis,
                                    Collections.nCopies(state.windowMillis.length, List.of()),
                                    Long.MIN_VALUE),
                    context);
        }
    }

    private <O> void loadNodes(KeyContext<O> context, Callback<O> callback) {
        SpanTree tree = getHistory(context).getTree();
        List<Long> nodeIds = new ArrayList<>(tree.missingIds);
        tree.missingIds.clear();
        List<StateFuture<List<Span>>> nodes = new ArrayList<>(nodeIds.size());
        for (Long nodeId : nodeIds) {
            nodes.add(context.read(state.nodes, nodeId));
        }
        context.continueWith(next -> {
            for (int index = 0; index < nodeIds.size(); index++) {
                tree.fetchedNodes.put(nodeIds.get(index), nodes.get(index));
            }
            callback.run(next);
        });
    }

    private void writeChanges(KeyContext<?> context) {
        KeyHistory current = getHistory(context);
        if (current.isChanged) {
            current.isChanged = false;
            context.put(state.head, current.head);
            current.drainChangedNodes((nodeId, spans) -> context.put(state.nodes, nodeId, spans));
        }
    }

    private KeyHistory getHistory(KeyContext<?> context) {
        if (history == null) {
            history = new KeyHistory(state, storedHead.get(), context.getExpiryWatermark(state.head));
        }
        return history;
    }
}
