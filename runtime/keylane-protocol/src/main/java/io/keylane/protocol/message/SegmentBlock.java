package io.keylane.protocol.message;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.format.Compression;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The wire form of segments that go to the same replicas, so that their entries are compressed together and once.
 *
 * @param entries the concatenated entries, compressed if that makes them shorter than the sum of {@code entryLengths}
 * @param outboxes one per shard; they are compressed already
 * @param partIndex as in {@link Segment}; a block with a part has one shard
 * @param checksums one per shard, as in {@link Segment}
 */
public record SegmentBlock(
        int[] shards,
        int[] entryLengths,
        byte[] entries,
        List<byte[]> outboxes,
        int partIndex,
        boolean hasMoreParts,
        int[] checksums) {
    private static final int MIN_COMPRESSED_BYTES = 256;

    /** Compression needs up to two more copies of a block on the heap. */
    private static final int MAX_COMPRESSED_BYTES = 32 << 20;

    private static final int SEGMENT_OVERHEAD_BYTES = 11;

    /** Returns the uncompressed block of one segment, or of one part. */
    public static SegmentBlock wrapSegment(Segment segment) {
        return new SegmentBlock(
                new int[] {segment.shard()},
                new int[] {segment.entries().length},
                segment.entries(),
                List.of(segment.outbox()),
                segment.partIndex(),
                segment.hasMoreParts(),
                new int[] {segment.checksum()});
    }

    /** The entries of all {@code segments} together must not exceed {@link Segment#MAX_ENTRIES_BYTES}. */
    public static SegmentBlock encodeSegments(List<Segment> segments) {
        SegmentBlock block = concatenateSegments(segments);
        byte[] frame = block.entries.length < MIN_COMPRESSED_BYTES || block.entries.length > MAX_COMPRESSED_BYTES
                ? block.entries
                : Compression.compressBytes(new byte[0], block.entries);
        return frame.length < block.entries.length
                ? new SegmentBlock(block.shards, block.entryLengths, frame, block.outboxes, 0, false, block.checksums)
                : block;
    }

    /** Like {@link #encodeSegments}, without compression. */
    public static SegmentBlock concatenateSegments(List<Segment> segments) {
        int[] shards = new int[segments.size()];
        int[] entryLengths = new int[segments.size()];
        int[] checksums = new int[segments.size()];
        List<byte[]> outboxes = new ArrayList<>(segments.size());
        for (Segment segment : segments) {
            shards[outboxes.size()] = segment.shard();
            entryLengths[outboxes.size()] = segment.entries().length;
            checksums[outboxes.size()] = segment.checksum();
            outboxes.add(segment.outbox());
        }
        return new SegmentBlock(shards, entryLengths, concatenateEntries(segments), outboxes, 0, false, checksums);
    }

    /** If only one of {@code segments} has entries, the result is its array. */
    public static byte[] concatenateEntries(List<Segment> segments) {
        int entryBytes = 0;
        for (Segment segment : segments) {
            entryBytes = Math.addExact(entryBytes, segment.entries().length);
        }
        for (Segment segment : segments) {
            if (segment.entries().length == entryBytes) {
                return segment.entries();
            }
        }
        ByteBuffer buffer = ByteBuffer.allocate(entryBytes);
        segments.forEach(segment -> buffer.put(segment.entries()));
        return buffer.array();
    }

    /** Throws {@link MalformedBytesException} unless {@link #encodeSegments} could have created this block. */
    public List<Segment> decodeSegments() {
        long entryBytes = countEntryBytes();
        if (entryLengths.length != shards.length
                || outboxes.size() != shards.length
                || checksums.length != shards.length) {
            throw new MalformedBytesException("A block of %d shards has %d lengths, %d outboxes and %d checksums"
                    .formatted(shards.length, entryLengths.length, outboxes.size(), checksums.length));
        } else if (entryBytes > Segment.MAX_ENTRIES_BYTES) {
            throw new MalformedBytesException("entryBytes=%d of shard=%d must not exceed %d"
                    .formatted(entryBytes, shards[0], Segment.MAX_ENTRIES_BYTES));
        }
        ByteReader reader = new ByteReader(
                entries.length == entryBytes ? entries : Compression.decompressBytes(entries, 0, (int) entryBytes));
        List<Segment> segments = new ArrayList<>(shards.length);
        for (int index = 0; index < shards.length; index++) {
            segments.add(new Segment(
                    shards[index],
                    reader.readBytes(entryLengths[index]),
                    outboxes.get(index),
                    partIndex,
                    hasMoreParts,
                    checksums[index]));
        }
        return segments;
    }

    /** Returns a block with only the selected shards, which is this one if they all are. */
    public SegmentBlock selectShards(IntPredicate isSelected) {
        return Arrays.stream(shards).allMatch(isSelected)
                ? this
                : encodeSegments(decodeSegments().stream()
                        .filter(segment -> isSelected.test(segment.shard()))
                        .toList());
    }

    public long countDecodedBytes() {
        return countBytes() - entries.length + countEntryBytes();
    }

    private long countEntryBytes() {
        return Arrays.stream(entryLengths).mapToLong(Integer::toUnsignedLong).sum();
    }

    /** Returns the approximate size on the wire. */
    public long countBytes() {
        long byteCount = entries.length;
        for (byte[] outbox : outboxes) {
            byteCount += SEGMENT_OVERHEAD_BYTES + outbox.length;
        }
        return byteCount;
    }
}
