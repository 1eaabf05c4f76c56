package fraudchecker.util;

import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Order-sensitive, non-cryptographic 64-bit hashing, built on the SplitMix64 finalizer. */
public final class Hashing {
    private Hashing() {}

    public static long addLong(long hash, long value) {
        return mixBits(mixBits(hash + 0x9e3779b97f4a7c15L) ^ value);
    }

    public static long addString(long hash, String value) {
        for (int index = 0; index < value.length(); index++) {
            hash = (hash ^ value.charAt(index)) * 0x100000001b3L;
        }
        return addLong(hash, value.length());
    }

    public static long addBytes(long hash, byte @Nullable [] value) {
        if (value == null) {
            return addLong(hash, -1);
        }
        CRC32C crc = new CRC32C();
        crc.update(value);
        return addLong(hash, (long) value.length << 32 | crc.getValue());
    }

    private static long mixBits(long bits) {
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }
}
