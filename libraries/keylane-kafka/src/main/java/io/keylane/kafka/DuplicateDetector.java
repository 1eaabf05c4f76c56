package io.keylane.kafka;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records that a restarted mirror has written again, with the same timestamps, keys and values: two different consecutive ones
 * that have occurred before, or a single one at which a producer may have resumed. Other equal records are ordinary input.
 *
 * <p>Its tables overwrite on a collision. A repeated sequence of up to about ten times their size still keeps some of its pairs.
 */
final class DuplicateDetector {
    private static final int MAX_TABLE_SIZE = 1 << 20;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final long[] recordHashes;
    private final long[] pairHashes;
    private final long firstCheckedOffset;
    private final ProducerResumptions resumptions;
    private long previousHash;

    DuplicateDetector(long maxRecordCount, long firstCheckedOffset, ProducerResumptions resumptions) {
        pairHashes = new long[(int) Math.min(MAX_TABLE_SIZE, 1024 + 16 * Math.min(maxRecordCount, MAX_TABLE_SIZE))];
        recordHashes = new long[pairHashes.length];
        this.firstCheckedOffset = firstCheckedOffset;
        this.resumptions = resumptions;
    }

    /** Returns whether {@code record} is a duplicate at or after {@code firstCheckedOffset}. It may block. */
    boolean addRecord(ConsumerRecord<byte[], byte[]> record) {
        long hash = combineHashes(
                combineHashes(record.timestamp(), computeHash(record.key())), computeHash(record.value()));
        boolean isRecordRepeated = storeHash(recordHashes, hash);
        boolean isPairRepeated = hash != previousHash && storeHash(pairHashes, combineHashes(previousHash, hash));
        previousHash = hash;
        return record.offset() >= firstCheckedOffset
                && (isPairRepeated || (isRecordRepeated && resumptions.containsOffset(record.offset())));
    }

    /** Returns whether {@code table} had it. */
    private static boolean storeHash(long[] table, long hash) {
        int index = (int) ((hash >>> 1) % table.length);
        boolean isRepeated = table[index] == (hash | 1);
        table[index] = hash | 1;
        return isRepeated;
    }

    private static long computeHash(byte @Nullable [] field) {
        return field == null ? 0 : KeyPlacement.computeLongHash(field);
    }

    private static long combineHashes(long first, long second) {
        return Long.rotateLeft(first * MULTIPLIER, 31) * MULTIPLIER + second;
    }
}
