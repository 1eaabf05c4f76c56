package io.keylane.engine.epoch;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.timer.TimerService;
import io.keylane.protocol.message.StorageMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The epochs of a task, which overlap: closed ones drain, the open one runs, and later ones only prefetch. Epochs are
 * staged in order, each when it has drained.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class EpochQueue {
    /** A segment is cut at the next entry from this size on. G1 does not move large arrays, so a larger one may fit no gap. */
    public static final int SEGMENT_CHUNK_BYTES = 8 << 20;

    private static final int MAX_REUSED_OUTBOX_BYTES = 8 << 20;

    /** Receives each drained epoch, in order, with the segments of all shards in ascending order. A large one is several chunks. */
    public interface DrainListener {
        void handleDrainedEpoch(
                Epoch epoch, long expiryWatermark, List<StorageMessage.Segment> segments, byte[] outbox);
    }

    private record StagedEpoch(long number, long byteCount) {}

    private final StateCache cache;
    private final TimerService timers;
    private final LongSupplier maxWatermark;

    private final DrainListener listener;
    private final SegmentBuilder segmentBuilder;

    private final ArrayDeque<StagedEpoch> stagedEpochs = new ArrayDeque<>();
    private UnaryOperator<byte[]> outboxFilter = UnaryOperator.identity();
    private Epoch oldestEpoch;
    private Epoch openEpoch;
    private @Nullable ByteWriter spareOutbox;
    private long stagedBytes;
    private long stagedEntryCount;

    /** {@code shards} is ascending. {@code maxWatermark} limits the watermark at which storage reclaims entries. */
    public EpochQueue(
            long parentEpoch,
            int[] shards,
            StateCache cache,
            TimerService timers,
            LongSupplier maxWatermark,
            DrainListener listener) {

        this.cache = cache;
        this.timers = timers;
        this.maxWatermark = maxWatermark;

        this.listener = listener;
        segmentBuilder = new SegmentBuilder(shards);
        oldestEpoch = createEpoch(parentEpoch + 1);
        openEpoch = oldestEpoch;
    }

    /** Makes {@code filter} replace the outbox of each drained epoch, before that is staged. */
    public void setOutboxFilter(UnaryOperator<byte[]> filter) {
        outboxFilter = filter;
    }

    /** Returns the epoch after the last aligned barrier. */
    public Epoch getOpenEpoch() {
        return openEpoch;
    }

    /** Returns the first epoch that is not staged. */
    public Epoch getOldestEpoch() {
        return oldestEpoch;
    }

    /** Returns the open epoch or a later one. */
    public Epoch getEpoch(long number) {
        if (number < openEpoch.getNumber()) {
            throw new IllegalStateException(
                    "epoch=%d is closed: openEpoch=%d".formatted(number, openEpoch.getNumber()));
        }
        Epoch epoch = openEpoch;
        while (epoch.getNumber() < number) {
            Epoch next = epoch.getNext();
            if (next == null) {
                next = createEpoch(epoch.getNumber() + 1);
                epoch.setNext(next);
            }
            epoch = next;
        }
        return epoch;
    }

    public void closeEpoch(long number) {
        if (number != openEpoch.getNumber()) {
            throw new IllegalStateException(
                    "Barrier of epoch=%d arrived in epoch=%d".formatted(number, openEpoch.getNumber()));
        }
        openEpoch.close(timers.getCursor());
        openEpoch = getEpoch(number + 1);
    }

    /** Returns whether any epoch was staged. */
    public boolean stageDrainedEpochs() {
        cache.flushWrites();
        boolean isAnyStaged = oldestEpoch.isDrained();
        while (oldestEpoch.isDrained()) {
            stageEpoch(oldestEpoch);
            Epoch stagedEpoch = oldestEpoch;
            oldestEpoch = Objects.requireNonNull(stagedEpoch.getNext());
            // A dead epoch in the old generation would otherwise keep all later ones alive until a full collection.
            stagedEpoch.setNext(null);
        }
        return isAnyStaged;
    }

    public void completeCheckpoint(long number) {
        while (!stagedEpochs.isEmpty() && stagedEpochs.getFirst().number() <= number) {
            stagedBytes -= stagedEpochs.removeFirst().byteCount();
        }
    }

    /** Returns the size of the largest epoch that still receives input. */
    public long getOpenBytes() {
        long byteCount = 0;
        for (Epoch epoch = openEpoch; epoch != null; epoch = epoch.getNext()) {
            byteCount = Math.max(byteCount, epoch.getByteCount());
        }
        return byteCount;
    }

    /** Returns the size of all epochs whose checkpoint has not completed. */
    public long getIncompleteBytes() {
        long byteCount = stagedBytes;
        for (Epoch epoch = oldestEpoch; epoch != null; epoch = epoch.getNext()) {
            byteCount += epoch.getByteCount();
        }
        return byteCount;
    }

    public long getStagedEntryCount() {
        return stagedEntryCount;
    }

    private Epoch createEpoch(long number) {
        ByteWriter outbox = spareOutbox == null ? new ByteWriter() : spareOutbox;
        spareOutbox = null;
        cache.openEpoch(number);
        return new Epoch(number, timers.openEpoch(number), outbox);
    }

    private void stageEpoch(Epoch epoch) {
        stagedEpochs.addLast(new StagedEpoch(epoch.getNumber(), epoch.getByteCount()));
        stagedBytes += epoch.getByteCount();
        stagedEntryCount += epoch.getTimerChanges().getChangeCount()
                + epoch.getDirtyEntries().getEntryCount();
        List<StorageMessage.Segment> segments =
                segmentBuilder.buildSegments(consumer -> epoch.forEachEntry(cache, consumer));
        cache.markStaged(epoch.getNumber());
        byte[] outbox = outboxFilter.apply(takeOutput(epoch));
        listener.handleDrainedEpoch(
                epoch, Math.min(epoch.getEndCursor().watermark(), maxWatermark.getAsLong()), segments, outbox);
    }

    private byte[] takeOutput(Epoch epoch) {
        ByteWriter writer = epoch.takeOutbox();
        byte[] output = writer.toByteArray();
        writer.truncate(0);
        spareOutbox = writer.getArray().length > MAX_REUSED_OUTBOX_BYTES ? null : writer;
        return output;
    }
}
