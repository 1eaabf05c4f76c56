package io.keylane.engine.epoch;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.timer.TimerService;
import io.keylane.protocol.message.StorageMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    private static final byte[] NO_BYTES = {};
    private static final int MAX_REUSED_WRITER_BYTES = 256 << 10;
    private static final int MAX_REUSED_OUTBOX_BYTES = 8 << 20;

    /** A smaller epoch does not justify a second pass over its entries. */
    private static final int MIN_PRESIZED_EPOCH_BYTES = 8 << 20;

    /** Receives each drained epoch, in order, with the segments of all shards in ascending order. A large one is several chunks. */
    public interface DrainListener {
        void handleDrainedEpoch(
                Epoch epoch, long expiryWatermark, List<StorageMessage.Segment> segments, byte[] outbox);
    }

    private record StagedEpoch(long number, long byteCount) {}

    private final int[] shards;
    private final StateCache cache;
    private final TimerService timers;
    private final LongSupplier maxWatermark;

    private final DrainListener listener;
    private final @Nullable ByteWriter[] shardWriters;

    /** By shard, the chunks that precede the content of its writer. */
    private final Map<Integer, List<StorageMessage.Segment>> fullChunks = new HashMap<>();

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
        this.shards = shards;
        this.cache = cache;
        this.timers = timers;
        this.maxWatermark = maxWatermark;

        this.listener = listener;
        shardWriters = new ByteWriter[shards[shards.length - 1] + 1];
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
        stagedEntryCount += epoch.getTimerChanges().writeEntries(this::getShardWriter);
        if (epoch.getDirtyEntries().getByteCount() >= MIN_PRESIZED_EPOCH_BYTES) {
            cache.countDirtyBytes(epoch.getDirtyEntries()).forEach(this::presizeShardWriter);
        }
        stagedEntryCount += cache.copyDirtyEntries(epoch.getDirtyEntries(), this::getShardWriter);
        byte[] outbox = outboxFilter.apply(takeOutput(epoch));

        List<StorageMessage.Segment> segments = new ArrayList<>(shards.length);
        for (int shard : shards) {
            if (!fullChunks.isEmpty()) {
                segments.addAll(fullChunks.getOrDefault(shard, List.of()));
            }
            segments.add(new StorageMessage.Segment(shard, takeEntries(shard), NO_BYTES));
        }
        fullChunks.clear();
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

    private ByteWriter getShardWriter(int shard) {
        ByteWriter writer = shardWriters[shard];
        if (writer == null) {
            writer = new ByteWriter();
            shardWriters[shard] = writer;
        } else if (writer.getSize() >= SEGMENT_CHUNK_BYTES) {
            fullChunks
                    .computeIfAbsent(shard, unused -> new ArrayList<>())
                    .add(new StorageMessage.Segment(shard, writer.toByteArray(), NO_BYTES));
            writer.truncate(0);
        }
        return writer;
    }

    /** Makes the array of a large segment's writer exactly fit it, unless that has several chunks, so that it is neither grown nor copied. */
    private void presizeShardWriter(int shard, long addedBytes) {
        if (addedBytes > MAX_REUSED_WRITER_BYTES && addedBytes < SEGMENT_CHUNK_BYTES) {
            ByteWriter oldWriter = getShardWriter(shard);
            ByteWriter writer = new ByteWriter(Math.toIntExact(oldWriter.getSize() + addedBytes));
            writer.writeBytes(oldWriter.getArray(), 0, oldWriter.getSize());
            shardWriters[shard] = writer;
        }
    }

    private byte[] takeEntries(int shard) {
        ByteWriter writer = shardWriters[shard];
        if (writer == null || writer.getSize() == 0) {
            return NO_BYTES;
        }
        if (writer.getSize() > MAX_REUSED_WRITER_BYTES) {
            shardWriters[shard] = null;
            return writer.getSize() == writer.getArray().length ? writer.getArray() : writer.toByteArray();
        }
        byte[] entries = writer.toByteArray();
        writer.truncate(0);
        return entries;
    }
}
