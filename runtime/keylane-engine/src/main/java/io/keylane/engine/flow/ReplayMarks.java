package io.keylane.engine.flow;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * The positions of the expensive records that a worker has seen and no checkpoint covers, across attempts.
 *
 * <p>The cost of a record is unknown until it runs, and an emitted record must run before the next barrier. So if cheap
 * records have raised a source's limit, a whole burst of expensive ones can enter one epoch. Only a rollback removes
 * them. The next attempt lowers the limit as the source approaches a mark, and so measures the burst before it
 * admits more of it.
 *
 * <p>Thread-safe. While no mark of an earlier attempt exists, a record costs one volatile read.
 */
public final class ReplayMarks {
    private static final int MAX_MARKS_PER_ATTEMPT = 1024;

    /** After a rescale, a partition may no longer send to this worker. The timers' mark, which has no offset, also expires after this count. */
    private static final int MAX_IDLE_EPOCH_COUNT = 40;

    /** A source can be ahead of the records that have arrived by a multiple of each task's limit. */
    private static final int DISTANCE_PER_RECORD = 4;

    private record Mark(int flowIndex, int partition, long offset, long recordLimit) {}

    private static final class PartitionMarks {
        final TreeMap<Long, Mark> marksByOffset = new TreeMap<>();
        long nextOffset;
        long activeEpoch;
    }

    private final ArrayDeque<Mark> newMarks = new ArrayDeque<>();
    private final Map<Integer, PartitionMarks> marksByPartition = new HashMap<>();
    private volatile boolean isReplaying;
    private int attempt = -1;
    private int jobTaskCount;
    private long epoch;

    /** Activates the marks of earlier attempts. {@code startOffsets} maps an encoded partition to its offset, or to -1. */
    public synchronized void startAttempt(
            int newAttempt, long parentEpoch, int taskCount, IntToLongFunction startOffsets) {
        if (newAttempt == attempt) {
            return;
        }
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
            marks.marksByOffset.headMap(marks.nextOffset).clear();
        });
        removeExpiredMarks();
    }

    /** Marks a record of which a task should have at most {@code recordLimit} pending. A timer has the position (-1, -1). */
    public synchronized void addMark(int flowIndex, int partition, long offset, long recordLimit) {
        if (newMarks.size() == MAX_MARKS_PER_ATTEMPT) {
            newMarks.removeFirst();
        }
        newMarks.addLast(new Mark(flowIndex, partition, offset, recordLimit));
    }

    /** Returns whether an earlier attempt has marked the record, so that another rollback would not help. */
    public synchronized boolean isReplayed(int partition, long offset) {
        PartitionMarks marks = marksByPartition.get(partition);
        return marks != null && marks.marksByOffset.containsKey(offset);
    }

    /** Must be called when a record arrives at a task. */
    public void observeRecord(int partition, long offset) {
        if (isReplaying && partition >= 0) {
            synchronized (this) {
                PartitionMarks marks = marksByPartition.get(partition);
                if (marks != null && offset >= marks.nextOffset && marks.nextOffset <= marks.marksByOffset.lastKey()) {
                    marks.nextOffset = offset + 1;
                    marks.activeEpoch = epoch;
                }
            }
        }
    }

    /** Returns how many records of one flow a task may have pending. */
    public long computeRecordLimit(int flowIndex) {
        long recordLimit = Long.MAX_VALUE;
        if (isReplaying) {
            synchronized (this) {
                for (PartitionMarks marks : marksByPartition.values()) {
                    Map.Entry<Long, Mark> next = marks.marksByOffset.ceilingEntry(marks.nextOffset);
                    if (next != null && next.getValue().flowIndex() == flowIndex) {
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

    public void completeCheckpoint(long completedEpoch) {
        if (isReplaying) {
            synchronized (this) {
                epoch = Math.max(epoch, completedEpoch);
                removeExpiredMarks();
            }
        }
    }

    private void removeExpiredMarks() {
        marksByPartition
                .values()
                .removeIf(marks -> marks.marksByOffset.isEmpty() || epoch - marks.activeEpoch > MAX_IDLE_EPOCH_COUNT);
        isReplaying = !marksByPartition.isEmpty();
    }
}
