package io.keylane.kafka;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sequences that a restarted mirror has written again: two different consecutive records that have occurred before, with the
 * same timestamps, keys and values. Single equal records are ordinary input.
 *
 * <p>Its table overwrites on a collision. A repeated sequence of up to about ten times its size still keeps some of its pairs.
 */
final class DuplicateDetector {
    private static final int MAX_TABLE_SIZE = 1 << 20;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final long[] pairHashes;
    private long previousHash;

    DuplicateDetector(long maxRecordCount) {
        pairHashes = new long[(int) Math.min(MAX_TABLE_SIZE, 1024 + 16 * Math.min(maxRecordCount, MAX_TABLE_SIZE))];
    }

    /** Returns whether {@code record} continues a repeated sequence. */
    boolean addRecord(ConsumerRecord<byte[], byte[]> record) {
        long hash = combineHashes(
                combineHashes(record.timestamp(), computeHash(record.key())), computeHash(record.value()));
        if (hash == previousHash) {
            return false;
        }
        long pairHash = combineHashes(previousHash, hash) | 1;
        previousHash = hash;
        int index = (int) ((pairHash >>> 1) % pairHashes.length);
        boolean isRepeated = pairHashes[index] == pairHash;
        pairHashes[index] = pairHash;
        return isRepeated;
    }

    private static long computeHash(byte @Nullable [] field) {
        return field == null ? 0 : KeyPlacement.computeLongHash(field);
    }

    private static long combineHashes(long first, long second) {
        return Long.rotateLeft(first * MULTIPLIER, 31) * MULTIPLIER + second;
    }
}
