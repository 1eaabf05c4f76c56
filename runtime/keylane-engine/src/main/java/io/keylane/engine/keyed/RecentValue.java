package io.keylane.engine.keyed;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The last value that a hot key has put into one state, with its bytes. The key's next record gets that object instead of decoding the
 * bytes. Any cell with equal bytes has an equal value, so no write, dead letter or eviction needs to invalidate it.
 *
 * <p>Thread ownership: the task's loop.
 */
final class RecentValue<V> {
    /** Bounds the memory that no budget counts. */
    private static final int MAX_BYTES = 16 << 10;

    private final ByteWriter bytes = new ByteWriter();
    private @Nullable V value;

    private RecentValue() {}

    /** Returns null unless a written object can replace the result of decoding its bytes. */
    static <V> @Nullable RecentValue<V> createIfShareable(Serializer<V> serializer) {
        return serializer.isImmutable() && serializer.isLossless() ? new RecentValue<>() : null;
    }

    void setValue(V newValue, ByteWriter serialized) {
        if (serialized.getSize() <= MAX_BYTES) {
            value = newValue;
            bytes.truncate(0);
            bytes.writeBytes(serialized.getArray(), 0, serialized.getSize());
        }
    }

    /** Returns the value if it has the given serialized bytes. */
    @Nullable
    V findValue(byte[] array, int offset, int length) {
        return length == bytes.getSize() && Arrays.equals(bytes.getArray(), 0, length, array, offset, offset + length)
                ? value
                : null;
    }
}
