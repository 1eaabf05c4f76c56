package io.keylane.api.rolling;

import io.keylane.api.state.StateFuture;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A key's older records, as a B-tree by time. A leaf has points, and another node has one span per child. No method reads
 * state: one that lacks nodes adds them to {@link #missingIds}, and its caller loads them and calls it again.
 *
 * <p>A node expires with its latest record, so nothing is deleted. A span that starts at or before {@code expiredTime} may
 * include expired records, and is never used whole.
 */
final class SpanTree {
    private static final int MAX_CHILD_COUNT = 16;
    private static final int MAX_LEAF_POINT_COUNT = 24;

    /** An absent or expired node is empty. */
    final Map<Long, List<Span>> loadedNodes = new HashMap<>();

    /** Decoded on first use, because many are only prefetched. */
    final Map<Long, StateFuture<List<Span>>> fetchedNodes = new HashMap<>();

    final Set<Long> missingIds = new LinkedHashSet<>();
    final Map<Long, List<Span>> changedNodes = new LinkedHashMap<>();

    private final Head head;
    private final FeatureSet<?> features;
    private final long expiredTime;

    SpanTree(Head head, FeatureSet<?> features, long expiredTime) {
        this.head = head;
        this.features = features;
        this.expiredTime = expiredTime;
    }

    /** Returns the node, or requests it and returns null. */
    @Nullable
    List<Span> findNode(long nodeId) {
        List<Span> spans = loadedNodes.get(nodeId);
        StateFuture<List<Span>> fetched = spans == null ? requestNode(nodeId) : null;
        if (fetched != null) {
            spans = fetched.getOrDefault(List.of());
            loadedNodes.put(nodeId, spans);
        }
        return spans;
    }

    /** Returns null unless the node has been fetched. */
    @Nullable
    StateFuture<List<Span>> requestNode(long nodeId) {
        StateFuture<List<Span>> fetched = fetchedNodes.get(nodeId);
        if (fetched == null && !loadedNodes.containsKey(nodeId)) {
            missingIds.add(nodeId);
        }
        return fetched;
    }

    /** Requests the leaf at {@code timeMillis} and its successor. */
    void requestLeaves(long timeMillis) {
        long nodeId = head.rootId;
        while (NodeIds.getLevel(nodeId) > 0) {
            List<Span> spans = findNode(nodeId);
            if (spans == null || spans.isEmpty()) {
                return;
            }
            nodeId = spans.get(selectChild(spans, timeMillis)).nodeId();
        }
        requestNode(nodeId);
        requestSuccessors(nodeId, 1);
    }

    /** Requests up to {@code count} nodes that were created after {@code nodeId} in its level. They usually follow it in time. */
    void requestSuccessors(long nodeId, long count) {
        int level = NodeIds.getLevel(nodeId);
        long lastNumber = Math.min(head.nodeCounts[level], NodeIds.getNumber(nodeId) + count);
        for (long number = NodeIds.getNumber(nodeId) + 1; number <= lastNumber; number++) {
            requestNode(NodeIds.createId(level, number));
        }
    }

    /**
     * Adds the spans that make up the records after {@code startTime} and up to {@code endTime} to {@code result}. Those of the first leaf
     * are points. Returns false if a node is missing.
     *
     * @param path receives the nodes that lead to that leaf, by level
     */
    boolean collectSpans(long nodeId, long startTime, long endTime, List<Span> result, long[] path) {
        List<Span> spans = findNode(nodeId);
        if (spans == null) {
            return false;
        }
        if (result.isEmpty()) {
            path[NodeIds.getLevel(nodeId)] = nodeId;
        }
        boolean isComplete = true;
        for (Span span : spans) {
            if (span.maxTime() <= startTime || span.minTime() > endTime) {
                continue;
            }
            boolean isFirst = result.isEmpty() && isComplete;
            if (span.nodeId() != NodeIds.NONE && (isFirst || span.maxTime() > endTime)) {
                isComplete &= collectSpans(span.nodeId(), startTime, endTime, result, path);
            } else {
                result.add(span);
            }
        }
        return isComplete;
    }

    /** Returns whether the nodes for an addition at {@code timeMillis} are loaded. */
    boolean loadPath(long timeMillis) {
        int lowestLevel = timeMillis > head.treeMaxTime ? 1 : 0;
        long nodeId = head.rootId;
        while (nodeId != NodeIds.NONE && NodeIds.getLevel(nodeId) >= lowestLevel) {
            List<Span> spans = findNode(nodeId);
            if (spans == null) {
                // The newest node of each level is the probable path, which saves a round trip per level.
                for (int level = lowestLevel; level < NodeIds.getLevel(nodeId); level++) {
                    requestNode(NodeIds.createId(level, head.nodeCounts[level]));
                }
                return false;
            }
            nodeId = spans.isEmpty()
                    ? NodeIds.NONE
                    : spans.get(selectChild(spans, timeMillis)).nodeId();
        }
        return true;
    }

    /** Adds a leaf whose points follow the tree, and returns its span. Needs {@link #loadPath}. */
    Span appendLeaf(List<Span> points) {
        Span leaf = writeNode(head.allocateNodeId(0), points);
        addSpan(leaf);
        head.treeMaxTime = leaf.maxTime();
        return leaf;
    }

    /** Adds a point inside the tree, or the span of a new last leaf. Needs {@link #loadPath}. */
    void addSpan(Span added) {
        if (head.rootId == NodeIds.NONE) {
            head.rootId = createEmptyNode(1);
        }
        List<Span> roots = addBelow(head.rootId, null, added);
        if (roots.size() > 1) {
            head.rootId = head.allocateNodeId(NodeIds.getLevel(head.rootId) + 1);
            storeNode(head.rootId, roots);
        }
    }

    /** Returns the spans that replace {@code former} in the node's parent: two if it was split, and otherwise none for the root. */
    private List<Span> addBelow(long nodeId, @Nullable Span former, Span added) {
        List<Span> spans = new ArrayList<>(Objects.requireNonNull(loadedNodes.get(nodeId)));
        spans.removeIf(span -> span.maxTime() <= expiredTime);
        int level = NodeIds.getLevel(nodeId);
        boolean isAppend = added.nodeId() != NodeIds.NONE;
        if (level == 0) {
            features.insertPoint(spans, added);
        } else if (level == 1 && isAppend) {
            spans.add(added);
        } else if (spans.isEmpty()) {
            spans.addAll(addBelow(createEmptyNode(level - 1), null, added));
        } else {
            int index = selectChild(spans, added.minTime());
            Span child = spans.remove(index);
            spans.addAll(index, addBelow(child.nodeId(), child, added));
        }
        if (spans.size() <= (level == 0 ? MAX_LEAF_POINT_COUNT : MAX_CHILD_COUNT)) {
            storeNode(nodeId, spans);
            if (nodeId == head.rootId) {
                return List.of();
            }
            boolean extendsFormer = isAppend && former != null && former.minTime() > expiredTime;
            return List.of(features.mergeSpans(extendsFormer ? List.of(former, added) : spans, nodeId));
        }
        int splitIndex = isAppend ? spans.size() - 1 : spans.size() / 2;
        return List.of(
                writeNode(nodeId, spans.subList(0, splitIndex)),
                writeNode(head.allocateNodeId(level), spans.subList(splitIndex, spans.size())));
    }

    /** Selects the first child that reaches {@code timeMillis}, or else the last. That is not expired, unless all are. */
    private static int selectChild(List<Span> spans, long timeMillis) {
        int index = spans.size() - 1;
        while (index > 0 && spans.get(index - 1).maxTime() >= timeMillis) {
            index--;
        }
        return index;
    }

    private long createEmptyNode(int level) {
        long nodeId = head.allocateNodeId(level);
        loadedNodes.put(nodeId, List.of());
        return nodeId;
    }

    private Span writeNode(long nodeId, List<Span> spans) {
        storeNode(nodeId, spans);
        return features.mergeSpans(spans, nodeId);
    }

    private void storeNode(long nodeId, List<Span> spans) {
        loadedNodes.put(nodeId, spans);
        changedNodes.put(nodeId, spans);
    }
}
