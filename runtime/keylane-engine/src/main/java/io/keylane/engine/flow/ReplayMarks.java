package io.keylane.engine.flow;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * The positions of the expensive records that a worker has seen and no checkpoint covers, across attempts.
 *
 * <p>The cost of a record is unknown until it runs, and an emitted record must run before the next barrier. So if cheap
 * records have raised a source's limit, a whole burst of expensive ones can enter one epoch. Only a rollback removes
 * them. The next attempt lowers the limit as the source approaches a mark, and so measures the burst before it
 * admits more of it. A {@link ReplayLimit} covers the rest of the burst.
 *
 * <p>Thread-safe. While no mark or limit of an earlier attempt exists, a record costs one volatile read.
 */
public final class ReplayMarks {
    private static final int MAX_MARKS_PER_ATTEMPT = 1024;

    /** A checkpoint covers a record long before this many further epochs have completed. */
    private static final int MAX_IDLE_EPOCH_COUNT = 40;

    /**
     * A marked record may never arrive again, for example if it is skipped. Its mark expires after this many records of other
     * partitions, which is more than a reader buffers.
     */
    private static final int MAX_IDLE_RECORD_COUNT = 1 << 18;

    /** A source can be ahead of the records that have arrived by a multiple of each task's limit. */
    private static final int DISTANCE_PER_RECORD = 4;

    /** One flow of one fragment, at all tasks of the worker. */
    public record FlowId(int fragmentIndex, int flowIndex) {}

    private record Mark(int flowIndex, int partition, long offset, int keyGroup, long recordLimit) {}

    private static final class PartitionMarks {
        final TreeMap<Long, Mark> marksByOffset = new TreeMap<>();
        long nextOffset;
        long activeEpoch;
        long activeRecordCount;

        boolean hasMarkAhead() {
            return marksByOffset.ceilingKey(nextOffset) != null;
        }
    }

    private final ArrayDeque<Mark> newMarks = new ArrayDeque<>();
    private final Map<Integer, PartitionMarks> marksByPartition = new HashMap<>();
    private final Map<FlowId, ReplayLimit> newLimits = new HashMap<>();
    private final Map<FlowId, ReplayLimit> limits = new HashMap<>();
    private final RetainedLimits retainedLimits = new RetainedLimits();
    private volatile boolean isReplaying;
    private int attempt = -1;
    private int jobTaskCount;
    private long epoch;
    private long observedRecordCount;

    /** Activates the marks of earlier attempts. {@code startOffsets} maps an encoded partition to its offset, or to -1. */
    public synchronized void startAttempt(
            int newAttempt,
            long parentEpoch,
            int taskCount,
            int[] localTasks,
            int[] keyGroupOwners,
            IntToLongFunction startOffsets) {
        if (newAttempt == attempt) {
            return;
        }
        boolean isDirectSuccessor = newAttempt == attempt + 1;
        attempt = newAttempt;
        epoch = parentEpoch;
        jobTaskCount = taskCount;
        for (Mark mark : newMarks) {
            marksByPartition
                    .computeIfAbsent(mark.partition(), unused -> new PartitionMarks())
                    .marksByOffset
                    .put(mark.offset(), mark);
        }
        newMarks.clear();
        marksByPartition.forEach((partition, marks) -> {
            marks.nextOffset = startOffsets.applyAsLong(partition);
            marks.activeEpoch = parentEpoch;
            marks.activeRecordCount = observedRecordCount;
            marks.marksByOffset.headMap(marks.nextOffset).clear();
            marks.marksByOffset
                    .values()
                    .removeIf(mark -> mark.keyGroup() >= keyGroupOwners.length
                            || Arrays.stream(localTasks).noneMatch(task -> task == keyGroupOwners[mark.keyGroup()]));
        });
        limits.putAll(newLimits);
        newLimits.clear();
        limits.values().forEach(limit -> limit.startAttempt(parentEpoch, localTasks));
        removeExpiredMarks();
        retainedLimits.startAttempt(parentEpoch, isDirectSuccessor && !isReplaying);
    }

    /** Starts {@code controller} at the slot's limit of the previous attempt, unless a mark or limit applies. */
    public synchronized void inheritLimit(int slotIndex, FlowId flow, FlowController controller) {
        retainedLimits.inheritLimit(slotIndex, flow, controller);
    }

    /** Marks a source record of which a task should have at most {@code recordLimit} pending. */
    public synchronized void addMark(int flowIndex, int partition, long offset, int keyGroup, long recordLimit) {
        if (newMarks.size() == MAX_MARKS_PER_ATTEMPT) {
            newMarks.removeFirst();
        }
        newMarks.addLast(new Mark(flowIndex, partition, offset, keyGroup, recordLimit));
    }

    /** Gives {@code flow} a {@link ReplayLimit} in the next attempt. */
    public synchronized void addLimit(FlowId flow, long recordLimit, int taskIndex, long replayCount) {
        if (replayCount > 0 || !newLimits.containsKey(flow)) {
            newLimits.put(flow, new ReplayLimit(recordLimit, taskIndex, replayCount));
        }
    }

    /** Returns how many records a task may admit at the start of an attempt, before any limit can be updated. */
    public synchronized long computeInitialRecordCount(EffectBudget budget) {
        return Stream.concat(newLimits.values().stream(), limits.values().stream())
                .mapToLong(ReplayLimit::getMinRecordLimit)
                .reduce(budget.getMaxInitialRecordCount(), Math::min);
    }

    /** Returns whether {@code flow} is within a burst that has caused a rollback. */
    public boolean hasLimit(FlowId flow) {
        if (!isReplaying) {
            return false;
        }
        synchronized (this) {
            return limits.containsKey(flow);
        }
    }

    /**
     * Returns whether an earlier attempt has been rolled back for the record, so that another rollback would not help. A timer
     * and its output have a negative {@code partition}.
     */
    public synchronized boolean isReplayed(FlowId flow, int partition, long offset) {
        if (partition < 0) {
            ReplayLimit limit = limits.get(flow);
            return limit != null && limit.isReplaying();
        }
        PartitionMarks marks = marksByPartition.get(partition);
        return marks != null && marks.marksByOffset.containsKey(offset);
    }

    /** Must be called when a record arrives at a task, or a timer becomes due. */
    public void observeRecord(FlowId flow, int taskIndex, int partition, long offset) {
        if (isReplaying) {
            synchronized (this) {
                observedRecordCount++;
                ReplayLimit limit = limits.get(flow);
                if (limit != null) {
                    limit.observeRecord(taskIndex, epoch);
                }
                PartitionMarks marks = marksByPartition.get(partition);
                if (marks != null && offset >= marks.nextOffset && marks.hasMarkAhead()) {
                    marks.nextOffset = offset + 1;
                    marks.activeEpoch = epoch;
                    marks.activeRecordCount = observedRecordCount;
                }
            }
        }
    }

    /** Reports a record of which a task should have at most {@code recordLimit} pending. */
    public void observeExpensiveRecord(FlowId flow, long recordLimit) {
        if (isReplaying) {
            synchronized (this) {
                ReplayLimit limit = limits.get(flow);
                if (limit != null && recordLimit <= limit.getRecordLimit()) {
                    limit.observeExpensiveRecord(epoch);
                }
            }
        }
    }

    /** Returns how many records of one flow a task may have pending. A mark also limits the other fragments. */
    public long computeRecordLimit(FlowId flow) {
        long recordLimit = Long.MAX_VALUE;
        if (isReplaying) {
            synchronized (this) {
                ReplayLimit limit = limits.get(flow);
                if (limit != null) {
                    recordLimit = limit.getRecordLimit();
                }
                for (PartitionMarks marks : marksByPartition.values()) {
                    Map.Entry<Long, Mark> next = marks.marksByOffset.ceilingEntry(marks.nextOffset);
                    if (next != null && next.getValue().flowIndex() == flow.flowIndex()) {
                        long distance = next.getKey() - marks.nextOffset;
                        recordLimit = Math.min(
                                recordLimit,
                                next.getValue().recordLimit() + distance / DISTANCE_PER_RECORD / jobTaskCount);
                    }
                }
            }
        }
        return recordLimit;
    }

    public void completeCheckpoint(long completedEpoch, long nowNanos) {
        if (isReplaying) {
            synchronized (this) {
                if (completedEpoch > epoch) {
                    epoch = completedEpoch;
                    limits.values().forEach(limit -> limit.completeCheckpoint(nowNanos));
                }
                removeExpiredMarks();
            }
        }
    }

    private void removeExpiredMarks() {
        marksByPartition.values().removeIf(this::isExpired);
        if (marksByPartition.isEmpty()) {
            limits.values().removeIf(limit -> limit.isExpired(epoch));
        }
        isReplaying = !marksByPartition.isEmpty() || !limits.isEmpty();
    }

    private boolean isExpired(PartitionMarks marks) {
        return marks.marksByOffset.isEmpty()
                || (epoch - marks.activeEpoch > MAX_IDLE_EPOCH_COUNT
                        && (!marks.hasMarkAhead()
                                || observedRecordCount - marks.activeRecordCount > MAX_IDLE_RECORD_COUNT));
    }
}
