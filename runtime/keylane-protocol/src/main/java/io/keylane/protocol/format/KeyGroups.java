package io.keylane.protocol.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Maps keys to key groups. The function is part of the stored format. */
public final class KeyGroups {
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int SEED = 0x9747b28c;
    private static final int MULTIPLIER = 0x5bd1e995;

    private KeyGroups() {}

    /**
     * Returns the non-negative MurmurHash2 that Kafka's default partitioner uses. If the key group count is a multiple
     * of the partition count, all keys of a key group are therefore in one partition.
     */
    public static int hashKey(byte[] bytes, int offset, int length) {
        int hash = SEED ^ length;
        int tailOffset = offset + (length & ~3);
        for (int index = offset; index < tailOffset; index += Integer.BYTES) {
            int word = (int) INT_VIEW.get(bytes, index) * MULTIPLIER;
            hash = (hash * MULTIPLIER) ^ ((word ^ (word >>> 24)) * MULTIPLIER);
        }
        if ((length & 3) != 0) {
            for (int index = 0; index < (length & 3); index++) {
                hash ^= (bytes[tailOffset + index] & 0xff) << (8 * index);
            }
            hash *= MULTIPLIER;
        }
        hash = (hash ^ (hash >>> 13)) * MULTIPLIER;
        return (hash ^ (hash >>> 15)) & Integer.MAX_VALUE;
    }

    public static int getKeyGroup(byte[] key, int keyGroupCount) {
        return hashKey(key, 0, key.length) % keyGroupCount;
    }
}
