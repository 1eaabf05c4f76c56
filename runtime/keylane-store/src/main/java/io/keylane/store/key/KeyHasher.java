package io.keylane.store.key;

/**
 * The 64-bit hash of memtables and filters, and so a part of the disk format. Each cluster has a random {@code seed}, so
 * that keys chosen in advance do not collide.
 */
public record KeyHasher(long seed) {
    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

    public long hashKey(byte[] key, int offset, int length) {
        long secret = seed * MULTIPLIER + MULTIPLIER;
        long state = seed + length * MULTIPLIER;
        if (length < Long.BYTES) {
            return mix(mix(Keys.readPaddedLong(key, offset, length) ^ secret, state ^ MULTIPLIER), MULTIPLIER);
        }
        int end = offset + length;
        int position = offset;
        for (; end - position > 2 * Long.BYTES; position += 2 * Long.BYTES) {
            state = mix(Keys.readLong(key, position) ^ secret, Keys.readLong(key, position + Long.BYTES) ^ state);
        }
        // The last two loads may overlap each other and earlier ones.
        long first = Keys.readLong(key, Math.max(offset, end - 2 * Long.BYTES));
        return mix(mix(first ^ secret, Keys.readLong(key, end - Long.BYTES) ^ state), MULTIPLIER);
    }

    private static long mix(long left, long right) {
        return (left * right) ^ Math.multiplyHigh(left, right);
    }
}
