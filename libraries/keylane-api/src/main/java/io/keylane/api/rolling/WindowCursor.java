package io.keylane.api.rolling;

import java.util.ArrayList;
import java.util.List;

/**
 * Caches the part of the tree that one window covers, so that most records read no node.
 *
 * <p>Invariant: {@code spans} has exactly the tree's records after {@code afterTime}: the next points to leave the window, and
 * then at most one span with the rest. That holds for any window size.
 */
final class WindowCursor {
    /** Points stay for this long after they have left the window, for records that are slightly out of order. */
    private static final long TRIM_DELAY_MILLIS = 4;

    long afterTime = Long.MAX_VALUE;
    List<Span> spans = new ArrayList<>(0);

    /** The leaf of the first span, and its ancestors. It only selects what to prefetch. */
    long[] path = {};

    /** Returns whether whole spans make up the tree's records after {@code startTime}. */
    boolean canStartAt(long startTime) {
        if (startTime < afterTime) {
            return false;
        }
        return spans.isEmpty()
                || startTime < Span.getLast(spans).minTime()
                || startTime >= Span.getLast(spans).maxTime();
    }

    void trimSpans(long startTime) {
        long trimTime = RollingState.subtractSaturating(startTime, TRIM_DELAY_MILLIS);
        if (canStartAt(trimTime)) {
            afterTime = trimTime;
            while (!spans.isEmpty() && spans.get(0).maxTime() <= trimTime) {
                spans.remove(0);
            }
        }
    }

    /** Follows the addition of a last leaf with {@code points}, whose merged span is {@code leaf}. */
    void appendLeaf(List<Span> points, Span leaf, FeatureSet<?> features) {
        if (spans.isEmpty()) {
            for (Span point : points) {
                if (point.minTime() > afterTime) {
                    spans.add(point);
                }
            }
        } else if (Span.getLast(spans).isPoint()) {
            spans.add(leaf);
        } else {
            spans.set(spans.size() - 1, features.mergeSpans(List.of(Span.getLast(spans), leaf), NodeIds.NONE));
        }
    }

    /** Follows the insertion of a record inside the tree. */
    void invalidateTime(long timeMillis) {
        if (timeMillis > afterTime) {
            afterTime = Long.MAX_VALUE;
            spans.clear();
        }
    }
}
