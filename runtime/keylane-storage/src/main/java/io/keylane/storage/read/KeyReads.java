package io.keylane.storage.read;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.Arrays;

/** Some of the reads of one {@code ReadRequest}, in its order. The keys stay in the request's array. */
final class KeyReads {
    /** The array elements of one read, and its expected result. */
    private static final int QUEUED_BYTES_PER_READ = 72;

    /** Sizes the arrays before the reads are counted. */
    private static final int EXPECTED_READ_BYTES = 20;

    final byte[] keyBytes;
    long[] readIds;
    int[] shards;
    int[] keyOffsets;
    int[] keyLengths;
    int count;
    private long queuedBytes;

    KeyReads(byte[] keyBytes, int capacity) {
        this.keyBytes = keyBytes;
        readIds = new long[capacity];
        shards = new int[capacity];
        keyOffsets = new int[capacity];
        keyLengths = new int[capacity];
    }

    /** Throws {@code MalformedBytesException} unless all of {@code reads} is well-formed. */
    static KeyReads parseReads(byte[] reads) {
        KeyReads parsed = new KeyReads(reads, reads.length / EXPECTED_READ_BYTES);
        for (ByteReader reader = new ByteReader(reads); reader.getRemainingBytes() > 0; ) {
            long readId = reader.readVarLong();
            int shard = reader.readVarInt();
            int keyLength = reader.readVarInt();
            parsed.addRead(readId, shard, reader.skipBytes(keyLength), keyLength);
        }
        return parsed;
    }

    /** {@code source} belongs to the same request. */
    void copyRead(KeyReads source, int index) {
        addRead(source.readIds[index], source.shards[index], source.keyOffsets[index], source.keyLengths[index]);
    }

    private void addRead(long readId, int shard, int keyOffset, int keyLength) {
        if (count == readIds.length) {
            int capacity = 2 * count + 8;
            readIds = Arrays.copyOf(readIds, capacity);
            shards = Arrays.copyOf(shards, capacity);
            keyOffsets = Arrays.copyOf(keyOffsets, capacity);
            keyLengths = Arrays.copyOf(keyLengths, capacity);
        }
        readIds[count] = readId;
        shards[count] = shard;
        keyOffsets[count] = keyOffset;
        keyLengths[count++] = keyLength;
        queuedBytes += QUEUED_BYTES_PER_READ + keyLength;
    }

    KeyReads copyRange(int start, int end) {
        KeyReads range = new KeyReads(keyBytes, end - start);
        for (int index = start; index < end; index++) {
            range.copyRead(this, index);
        }
        return range;
    }

    /** Returns what the reads count against the node's budget while they wait. */
    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Returns the results of a response that refuses the reads from {@code start} on. */
    ByteWriter encodeReadIds(int start) {
        ByteWriter writer = new ByteWriter();
        for (int index = start; index < count; index++) {
            writer.writeVarLong(readIds[index]);
        }
        return writer;
    }
}
