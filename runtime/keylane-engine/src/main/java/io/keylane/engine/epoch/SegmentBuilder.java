package io.keylane.engine.epoch;

import io.keylane.engine.cache.EntryConsumer;
import io.keylane.protocol.message.StorageMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Sorts the entries of a drained epoch by shard. One pass sizes the segments, and another copies each entry once. */
final class SegmentBuilder {
    private static final byte[] NO_BYTES = {};

    private final int[] shards;
    /** By shard, the bytes in its current chunk. */
    private final int[] sizes;

    private final int[] chunkIndexes;
    private final byte[][] currentChunks;
    private final byte[][] lastChunks;
    /** The chunks of a large segment before its last one. */
    private final Map<Integer, List<byte[]>> leadingChunks = new HashMap<>();

    /** {@code shards} is ascending. */
    SegmentBuilder(int[] shards) {
        this.shards = shards;
        sizes = new int[shards[shards.length - 1] + 1];
        chunkIndexes = new int[sizes.length];
        currentChunks = new byte[sizes.length][];
        lastChunks = new byte[sizes.length][];
    }

    /** {@code entries} must pass on the same entries each time. */
    List<StorageMessage.Segment> buildSegments(Consumer<EntryConsumer> entries) {
        entries.accept((shard, bytes, offset, length) -> countBytes(shard, length));
        for (int shard : shards) {
            lastChunks[shard] = sizes[shard] == 0 ? NO_BYTES : new byte[sizes[shard]];
            startChunk(shard, 0);
        }
        entries.accept(this::copyEntries);
        List<StorageMessage.Segment> segments = new ArrayList<>(shards.length);
        for (int shard : shards) {
            takeSegment(shard, segments);
        }
        leadingChunks.clear();
        return segments;
    }

    private void countBytes(int shard, int length) {
        if (sizes[shard] >= EpochQueue.SEGMENT_CHUNK_BYTES && length > 0) {
            leadingChunks.computeIfAbsent(shard, unused -> new ArrayList<>()).add(new byte[sizes[shard]]);
            sizes[shard] = 0;
        }
        sizes[shard] += length;
    }

    private void takeSegment(int shard, List<StorageMessage.Segment> segments) {
        for (byte[] chunk : getLeadingChunks(shard)) {
            segments.add(new StorageMessage.Segment(shard, chunk, NO_BYTES));
        }
        segments.add(new StorageMessage.Segment(shard, lastChunks[shard], NO_BYTES));
        sizes[shard] = 0;
        currentChunks[shard] = NO_BYTES;
        lastChunks[shard] = NO_BYTES;
    }

    private void copyEntries(int shard, byte[] bytes, int offset, int length) {
        if (sizes[shard] + length > currentChunks[shard].length) {
            startChunk(shard, chunkIndexes[shard] + 1);
        }
        System.arraycopy(bytes, offset, currentChunks[shard], sizes[shard], length);
        sizes[shard] += length;
    }

    private void startChunk(int shard, int chunkIndex) {
        List<byte[]> chunks = getLeadingChunks(shard);
        currentChunks[shard] = chunkIndex < chunks.size() ? chunks.get(chunkIndex) : lastChunks[shard];
        chunkIndexes[shard] = chunkIndex;
        sizes[shard] = 0;
    }

    private List<byte[]> getLeadingChunks(int shard) {
        return leadingChunks.isEmpty() ? List.of() : leadingChunks.getOrDefault(shard, List.of());
    }
}
