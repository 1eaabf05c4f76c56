package io.keylane.engine.epoch;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.cache.DirtyEntries;
import io.keylane.engine.cache.EntryConsumer;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.timer.TimerChanges;
import io.keylane.engine.timer.TimerCursor;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.TimeRanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The effects and the pending work of one checkpoint epoch of a task. */
public final class Epoch {
    /** The low bits of a list position, which count the appends of one epoch. */
    private static final int APPEND_BITS = 27;

    private final long number;
    private final DirtyEntries dirtyEntries;
    private final TimerChanges timerChanges;
    private ByteWriter outbox;
    private @Nullable Epoch next;
    private @Nullable TimerCursor endCursor;
    private List<SourcePosition> positions = List.of();
    private long highestSourceWatermark = Long.MIN_VALUE;
    private Map<String, TimeRanges> readTimes = Map.of();
    private int pendingCount;
    private int appendCount;

    /** At least the size of the entries of the largest segment. */
    private long maxSegmentBytes;

    /** The deletes of stored entries by {@code clear}, in all segments. */
    private long clearedBytes;

    private long overheadBytes;

    Epoch(long number, TimerChanges timerChanges, ByteWriter outbox) {
        this.number = number;
        this.dirtyEntries = new DirtyEntries(number);
        this.timerChanges = timerChanges;
        this.outbox = outbox;
    }

    public long getNumber() {
        return number;
    }

    public DirtyEntries getDirtyEntries() {
        return dirtyEntries;
    }

    public TimerChanges getTimerChanges() {
        return timerChanges;
    }

    public ByteWriter getOutbox() {
        return outbox;
    }

    /** Returns the outbox, and keeps no reference to it. */
    ByteWriter takeOutbox() {
        ByteWriter writer = outbox;
        outbox = new ByteWriter(0);
        return writer;
    }

    /** Returns a position above all earlier ones of this epoch, and above all of earlier epochs in any attempt. */
    public long allocateListPosition() {
        if (appendCount == 1 << APPEND_BITS) {
            throw new IllegalStateException(
                    "epoch=%d exceeds the limit of %d appends per task".formatted(number, appendCount));
        }
        return (number << APPEND_BITS) | appendCount++;
    }

    /** Returns an upper bound of the largest segment, after one has grown by at most {@code byteCount}. */
    public long addSegmentBytes(long byteCount) {
        maxSegmentBytes += byteCount;
        return maxSegmentBytes;
    }

    /** Counts heap that the epoch's entries take beyond their serialized size. */
    public void addOverheadBytes(long byteCount) {
        overheadBytes += byteCount;
    }

    /** Returns the new total. */
    public long addClearedBytes(long byteCount) {
        clearedBytes += byteCount;
        return clearedBytes;
    }

    /** Returns the size of the entries of each shard's segment, which takes a pass over all of them. */
    public Map<Integer, Long> countSegmentBytes(StateCache cache) {
        Map<Integer, Long> bytesByShard = new HashMap<>();
        forEachEntry(cache, (shard, bytes, offset, length) -> bytesByShard.merge(shard, (long) length, Long::sum));
        maxSegmentBytes = bytesByShard.values().stream().reduce(0L, Math::max);
        return bytesByShard;
    }

    void forEachEntry(StateCache cache, EntryConsumer consumer) {
        timerChanges.forEachEntry(consumer);
        cache.forEachDirtyEntry(dirtyEntries, consumer);
    }

    public void addPendingWork() {
        pendingCount++;
    }

    public void finishPendingWork() {
        pendingCount--;
    }

    /** Returns the first epoch from this one on in which the cursor passes the due timer {@code timerKey}. */
    public Epoch findFiringEpoch(byte[] timerKey) {
        Epoch epoch = this;
        while (epoch.endCursor != null && !epoch.endCursor.isDue(timerKey)) {
            epoch = Objects.requireNonNull(epoch.next);
        }
        return epoch;
    }

    /** {@code highestWatermark} includes the watermarks that ended partitions had before their end. */
    public void setPositions(List<SourcePosition> sourcePositions, long highestWatermark) {
        highestSourceWatermark = highestWatermark;
        positions = sourcePositions;
    }

    public List<SourcePosition> getPositions() {
        return positions;
    }

    /** See {@link io.keylane.protocol.EpochSummary}. */
    public void setReadTimes(Map<String, TimeRanges> timesBySource) {
        readTimes = timesBySource;
    }

    public Map<String, TimeRanges> getReadTimes() {
        return readTimes;
    }

    public long getHighestSourceWatermark() {
        return highestSourceWatermark;
    }

    /** Returns the timer cursor at the epoch's barrier. */
    public TimerCursor getEndCursor() {
        return Objects.requireNonNull(endCursor);
    }

    long getByteCount() {
        return dirtyEntries.getByteCount() + timerChanges.getByteCount() + outbox.getSize() + overheadBytes;
    }

    boolean isDrained() {
        return endCursor != null && pendingCount == 0;
    }

    void close(TimerCursor cursor) {
        endCursor = cursor;
    }

    @Nullable
    Epoch getNext() {
        return next;
    }

    void setNext(@Nullable Epoch epoch) {
        next = epoch;
    }
}
