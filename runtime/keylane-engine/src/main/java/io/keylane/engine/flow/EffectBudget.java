package io.keylane.engine.flow;

import io.keylane.api.Limits;
import io.keylane.engine.collection.LargeReadPermit;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the large values that all tasks of a worker read and write for incomplete checkpoints.
 *
 * <p>Thread-safe.
 */
public final class EffectBudget {
    /** Smaller values are bounded by the limit on pending records. */
    public static final int LARGE_EFFECT_BYTES = 4 << 10;

    /** The heap size of a small entry in the write set, the cache and its index, and the segment. */
    private static final int ENTRY_HEAP_BYTES = 128;

    /** The heap that a point read needs, with its response and a write of the same entry. */
    private static final int READ_HEAP_BYTES = 320;

    /** The tasks' shares of point reads sum to this fraction of the heap, and so does the {@link PointReadBudget}. */
    private static final int READ_SHARE_DIVISOR = 8;

    /** Keeps a segment far below the longest array. */
    public static final int MAX_WRITE_BYTES = 1 << 30;

    /** The records that a new attempt admits fit the heap up to this size each. A few larger ones are already a burst. */
    public static final long MAX_ASSUMED_RECORD_BYTES = 2L * Limits.MAX_VALUE_BYTES;

    private final long maxBytes;
    private final long heapBytes;
    private final int taskCount;
    private final LargeReadPermit largeReadPermit = new LargeReadPermit();
    private final AtomicLong usedBytes;
    private final PointReadBudget pointReads;
    private final OutputBufferBudget outputBuffers;
    private @Nullable LargeRecordBudget largeRecords;

    public EffectBudget(long maxBytes, int taskCount) {
        this(maxBytes, taskCount, Runtime.getRuntime().maxMemory());
    }

    public EffectBudget(long maxBytes, int taskCount, long heapBytes) {
        this.heapBytes = heapBytes;
        this.maxBytes = maxBytes;
        this.taskCount = taskCount;
        usedBytes = new AtomicLong();
        pointReads = new PointReadBudget(heapBytes / READ_HEAP_BYTES / READ_SHARE_DIVISOR);
        outputBuffers = new OutputBufferBudget(heapBytes / 3, taskCount, pointReads);
    }

    private EffectBudget(EffectBudget host) {
        heapBytes = host.heapBytes;
        maxBytes = host.maxBytes;
        taskCount = host.taskCount;
        usedBytes = host.usedBytes;
        pointReads = host.pointReads;
        outputBuffers = host.outputBuffers;
    }

    /** Returns the budget of a second lane in the same heap. The bytes of both count toward one limit. */
    public EffectBudget createGuestBudget() {
        return new EffectBudget(this);
    }

    /** Returns the budget of a new attempt of the worker {@code workerIndex}. */
    public synchronized LargeRecordBudget startAttempt(
            int workerIndex, int workerCount, List<AssignedPartition> partitions) {
        int sourceTaskCount = (int)
                partitions.stream().mapToInt(AssignedPartition::task).distinct().count();
        AdmissionTokenRing ring = new AdmissionTokenRing(workerIndex, workerCount, sourceTaskCount);
        if (largeRecords != null) {
            largeRecords.initializeSuccessor(ring);
        }
        largeRecords = new LargeRecordBudget(Math.min(MAX_ASSUMED_RECORD_BYTES, heapBytes / 8), heapBytes / 4, ring);
        return largeRecords;
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    /** Returns the effects that the unfinished records of one task should have at most. */
    public long getTaskBytes() {
        return maxBytes / taskCount / 4;
    }

    /** Returns how many records of unknown cost a task can admit if each writes a value of the largest size. */
    public long getMaxInitialRecordCount() {
        return maxBytes / taskCount / Limits.MAX_VALUE_BYTES;
    }

    /** Returns the most state that one record may write, with the deletes of {@code clear}. The cache, the segment and a message each hold a copy. */
    public long getMaxWriteBytes() {
        return Math.min(MAX_WRITE_BYTES, heapBytes / 4);
    }

    /** Returns the most entries and timer changes of one record. {@code isSorted} if a tree also holds a copy of each entry. */
    public long getMaxWriteCount(boolean isSorted) {
        return heapBytes / 2 / (isSorted ? 2 * ENTRY_HEAP_BYTES : ENTRY_HEAP_BYTES);
    }

    /** Returns the most point reads of one record. */
    public long getMaxReadCount() {
        return heapBytes / READ_HEAP_BYTES;
    }

    /** Returns the point reads of unfinished callbacks above which a task starts no other callback. */
    public long getTaskReadCount() {
        return getMaxReadCount() / taskCount / READ_SHARE_DIVISOR;
    }

    /** Returns what {@code entryCount} entries add to their serialized size in the budgets, which allow for two copies of each byte. */
    public static long computeOverheadBytes(long entryCount, boolean isSorted) {
        return entryCount * (isSorted ? ENTRY_HEAP_BYTES : ENTRY_HEAP_BYTES / 2);
    }

    public OutputBufferBudget getOutputBufferBudget() {
        return outputBuffers;
    }

    /** Returns the most output of one record. The outbox, its compression and a message each hold a copy. */
    public long getMaxOutputBytes() {
        return heapBytes / 6;
    }

    public PointReadBudget getPointReadBudget() {
        return pointReads;
    }

    public LargeReadPermit getLargeReadPermit() {
        return largeReadPermit;
    }

    /** Returns the most memory for the entries of the pages that one callback receives. */
    public long getMaxPageBytes() {
        return heapBytes / 2;
    }

    /** Charges {@code byteCount}, which may be negative, and returns the total of all tasks. */
    public long addBytes(long byteCount) {
        return usedBytes.addAndGet(byteCount);
    }
}
