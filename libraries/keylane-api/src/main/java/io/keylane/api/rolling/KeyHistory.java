package io.keylane.api.rolling;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The records of one key, during one record, timer or lookup: its head, and the loaded part of its tree. A method that lacks
 * nodes adds them to the tree's {@code missingIds}, and must be called again once they are loaded.
 */
final class KeyHistory {
    private static final int LEAF_POINT_COUNT = 16;

    /** The points that stay in the head when a leaf leaves it. A record is usually out of order by fewer. */
    private static final int RETAINED_POINT_COUNT = 2;

    /** A busy key prefetches the leaves of this much event time, because it cannot wait a round trip for each. */
    private static final long READ_AHEAD_MILLIS = 2048;

    final Head head;
    private final RollingState<?> state;
    private final FeatureSet<?> features;

    /** Records up to this time are in no result. */
    private final long expiredTime;

    private @Nullable SpanTree tree;

    /** Whether the head is worth writing. */
    boolean isChanged;

    KeyHistory(RollingState<?> state, @Nullable Head storedHead, long expiryWatermark) {
        this.state = state;
        features = state.features;
        head = storedHead == null ? new Head() : storedHead;
        expiredTime = state.computeExpiredTime(expiryWatermark);
        if (head.treeMaxTime <= expiredTime) {
            head.rootId = NodeIds.NONE;
            head.treeMaxTime = Long.MIN_VALUE;
            head.cursors.clear();
        }
    }

    SpanTree getTree() {
        if (tree == null) {
            tree = new SpanTree(head, features, expiredTime);
        }
        return tree;
    }

    /** Passes the nodes that have changed since the last call to {@code writer}. */
    void drainChangedNodes(BiConsumer<Long, List<Span>> writer) {
        if (tree != null) {
            tree.changedNodes.forEach(writer);
            tree.changedNodes.clear();
        }
    }

    boolean isExpired(long timeMillis) {
        return timeMillis <= expiredTime;
    }

    /** Returns false, and changes nothing, if a node is missing. {@code point} must not be expired. */
    boolean tryAddPoint(Span point) {
        long timeMillis = point.minTime();
        boolean isInTree = timeMillis <= head.treeMaxTime;
        boolean isHeadFull = head.recentPoints.size() + 1 >= LEAF_POINT_COUNT + RETAINED_POINT_COUNT;
        if ((isInTree || isHeadFull) && !getTree().loadPath(timeMillis)) {
            return false;
        }
        if (isInTree) {
            getTree().addSpan(point);
            head.insertionCount++;
            head.cursors.forEach(cursor -> cursor.invalidateTime(timeMillis));
        } else {
            features.insertPoint(head.recentPoints, point);
            if (isHeadFull) {
                moveLeafToTree();
            }
        }
        isChanged = true;
        return true;
    }

    private void moveLeafToTree() {
        if (head.rootId == NodeIds.NONE) {
            for (int index = 0; index < state.windowMillis.length; index++) {
                head.getCursor(index).afterTime = Long.MIN_VALUE;
            }
        }
        List<Span> oldestPoints = head.recentPoints.subList(0, LEAF_POINT_COUNT);
        List<Span> points = new ArrayList<>(oldestPoints);
        oldestPoints.clear();
        Span leaf = getTree().appendLeaf(points);
        head.cursors.forEach(cursor -> cursor.appendLeaf(points, leaf, features));
    }

    /** Returns, for each window that ends at {@code endTime}, the spans that make it up; or null if a node is missing. */
    @Nullable
    List<List<Span>> findWindowSpans(long endTime) {
        List<List<Span>> windows = new ArrayList<>(state.windowMillis.length);
        boolean isLoaded = true;
        for (int index = 0; index < state.windowMillis.length; index++) {
            long startTime = Math.max(expiredTime, RollingState.subtractSaturating(endTime, state.windowMillis[index]));
            List<Span> spans = new ArrayList<>(2 * LEAF_POINT_COUNT);
            if (head.rootId != NodeIds.NONE) {
                isLoaded &= collectTreeSpans(head.getCursor(index), startTime, endTime, spans);
            }
            selectSpans(head.recentPoints, startTime, endTime, spans);
            windows.add(spans);
        }
        return isLoaded ? windows : null;
    }

    /** Returns whether the leaves are loaded in which the windows that end at {@code endTime} start. */
    boolean loadWindowStarts(long endTime) {
        for (long windowMillis : state.windowMillis) {
            long startTime = RollingState.subtractSaturating(endTime, windowMillis);
            if (startTime < head.treeMaxTime) {
                getTree().requestLeaves(startTime + 1);
            }
        }
        return getTree().missingIds.isEmpty();
    }

    RollingValues computeValues(long endTime, List<List<Span>> windows, long maxMissedEventTime) {
        Object[][] results = new Object[windows.size()][];
        for (int index = 0; index < results.length; index++) {
            boolean hasSameRecords =
                    index > 0 && getFirstTime(windows.get(index)) == getFirstTime(windows.get(index - 1));
            results[index] = hasSameRecords ? results[index - 1] : features.computeResults(windows.get(index));
        }
        return new RollingValues(
                state,
                endTime,
                state.computeEarliestStart(endTime) >= Math.max(expiredTime, maxMissedEventTime),
                results);
    }

    private boolean collectTreeSpans(WindowCursor cursor, long startTime, long endTime, List<Span> result) {
        boolean reachesTreeEnd = endTime >= head.treeMaxTime;
        if (reachesTreeEnd && cursor.canStartAt(startTime)) {
            cursor.trimSpans(startTime);
            selectSpans(cursor.spans, startTime, endTime, result);
            return true;
        } else if (startTime >= Math.min(endTime, head.treeMaxTime)) {
            return true;
        }
        long[] path = new long[NodeIds.getLevel(head.rootId) + 1];
        if (!getTree().collectSpans(head.rootId, startTime, endTime, result, path)) {
            prefetchNodes(cursor, startTime);
            return false;
        }
        if (reachesTreeEnd) {
            moveCursor(cursor, startTime, result, path);
        }
        return true;
    }

    /** Replaces the spans after the first leaf's points by their merged span, in {@code spans} too. */
    private void moveCursor(WindowCursor cursor, long startTime, List<Span> spans, long[] path) {
        int pointCount = 0;
        while (pointCount < spans.size() && spans.get(pointCount).nodeId() == NodeIds.NONE) {
            pointCount++;
        }
        if (pointCount < spans.size()) {
            List<Span> rest = spans.subList(pointCount, spans.size());
            Span merged = features.mergeSpans(rest, NodeIds.NONE);
            rest.clear();
            spans.add(merged);
        }
        cursor.afterTime = startTime;
        cursor.spans = new ArrayList<>(spans);
        cursor.path = path[0] == NodeIds.NONE ? new long[0] : path;
        isChanged = true;
    }

    /** Requests the probable path of the cursor's next position at once, which saves a round trip per level. */
    private void prefetchNodes(WindowCursor cursor, long startTime) {
        if (cursor.path.length == 0) {
            return;
        }
        long leafNumber = NodeIds.getNumber(cursor.path[0]);
        long millisPerLeaf = (head.treeMaxTime - startTime) / (head.nodeCounts[0] - leafNumber + 1);
        long batchSize = Math.max(1, Long.highestOneBit(READ_AHEAD_MILLIS / Math.max(LEAF_POINT_COUNT, millisPerLeaf)));
        long count = leafNumber % batchSize == 0 ? batchSize : 1;
        for (long nodeId : cursor.path) {
            getTree().requestNode(nodeId);
            getTree().requestSuccessors(nodeId, count);
            count /= LEAF_POINT_COUNT;
        }
    }

    private static long getFirstTime(List<Span> spans) {
        return spans.isEmpty() ? Long.MIN_VALUE : spans.get(0).minTime();
    }

    private static void selectSpans(List<Span> spans, long startTime, long endTime, List<Span> result) {
        for (Span span : spans) {
            if (span.minTime() > startTime && span.maxTime() <= endTime) {
                result.add(span);
            }
        }
    }
}
