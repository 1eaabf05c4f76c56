package io.keylane.api.rolling;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The one entry of a key that each record reads and writes. */
final class Head {
    /** The latest points, which all follow the tree. A stored head has at least one. */
    List<Span> recentPoints = new ArrayList<>(0);

    long rootId = NodeIds.NONE;
    long treeMaxTime = Long.MIN_VALUE;

    /** The nodes that each level has ever had. */
    long[] nodeCounts = {};

    /** By window index. Empty without a tree. */
    final List<WindowCursor> cursors = new ArrayList<>();

    /** Changes with each record that is inserted inside the tree, so that equal heads have equal trees. */
    long insertionCount;

    long getLatestTime() {
        return recentPoints.isEmpty()
                ? Long.MIN_VALUE
                : Span.getLast(recentPoints).maxTime();
    }

    long allocateNodeId(int level) {
        nodeCounts = Arrays.copyOf(nodeCounts, Math.max(nodeCounts.length, level + 1));
        return NodeIds.createId(level, ++nodeCounts[level]);
    }

    WindowCursor getCursor(int windowIndex) {
        while (cursors.size() <= windowIndex) {
            cursors.add(new WindowCursor());
        }
        return cursors.get(windowIndex);
    }
}
