package io.keylane.store;

/** The first {@code keyCount} keys to read, each a range of {@code keyBytes} in a shard. */
public record ReadBatch(
        int keyCount,
        long[] shards,
        byte[] keyBytes,
        int[] keyOffsets,
        int[] keyLengths,
        boolean abbreviatesLargeCells) {
    public ReadBatch(int keyCount, long[] shards, byte[] keyBytes, int[] keyOffsets, int[] keyLengths) {
        this(keyCount, shards, keyBytes, keyOffsets, keyLengths, false);
    }
}
