package io.keylane.kafka;

import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;

/** The default partitioners of Kafka's clients. */
enum KeyPlacement {
    JAVA_PRODUCER,
    LIBRDKAFKA;

    /** {@code hashes} is a result of {@link #computeHashes}. */
    int selectPartition(long hashes, int partitionCount) {
        return this == JAVA_PRODUCER
                ? Utils.toPositive((int) (hashes >>> Integer.SIZE)) % partitionCount
                : Integer.remainderUnsigned((int) hashes, partitionCount);
    }

    /** Returns whether one of the partitioners selects {@code partition}. */
    static boolean isDefaultPartition(byte[] key, int partition, int partitionCount) {
        long hashes = computeHashes(key);
        return Arrays.stream(values())
                .anyMatch(placement -> placement.selectPartition(hashes, partitionCount) == partition);
    }

    /** Returns the Murmur2 hash of {@code key} in the high half, and its CRC-32 in the low half. */
    static long computeHashes(byte[] key) {
        CRC32 checksum = new CRC32();
        checksum.update(key);
        return (long) Utils.murmur2(key) << Integer.SIZE | checksum.getValue();
    }

    /** Returns 64 bits whose low ones are independent of the key's partition. */
    static long computeLongHash(byte[] key) {
        long hash = computeHashes(key) * 0x9E3779B97F4A7C15L;
        return hash ^ (hash >>> Integer.SIZE);
    }
}
