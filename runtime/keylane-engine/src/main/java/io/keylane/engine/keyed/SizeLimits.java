package io.keylane.engine.keyed;

import io.keylane.api.Limits;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.UnattributedException;
import io.keylane.protocol.message.StorageMessage.Segment;

/** Enforces {@link Limits}. */
public final class SizeLimits {
    /** The output of one task and checkpoint shares a message of up to 512 MiB with the entries of one key group. */
    public static final int MAX_OUTPUT_BYTES = 500 << 20;

    private SizeLimits() {}

    public static void checkKeySize(String description, int byteCount) {
        checkSize(description, byteCount, Limits.MAX_KEY_BYTES);
    }

    public static void checkValueSize(String description, int byteCount) {
        checkSize(description, byteCount, Limits.MAX_VALUE_BYTES);
    }

    /**
     * A record that only exceeds {@code maxBytes}, the limit of the heap, is valid, and must not become a dead letter. Nor is it at
     * fault for the {@code clearedBytes} among {@code byteCount}, which depend on what storage has reclaimed.
     */
    static void checkWriteSize(int byteCount, int clearedBytes, long maxBytes) {
        checkSize("state that one record writes", byteCount - clearedBytes, Segment.MAX_ENTRIES_BYTES);
        if (byteCount > maxBytes) {
            throw new UnattributedException(new IllegalStateException(
                    "One record writes at least %d bytes of state, above the limit of %d, a quarter of the worker's heap. Raise -Xmx"
                            .formatted(byteCount, maxBytes)));
        }
    }

    /** Like {@link #checkWriteSize}, for small entries, which take a multiple of their size on the heap. */
    static void checkWriteCount(int entryCount, long maxCount) {
        if (entryCount > maxCount) {
            throw new UnattributedException(new IllegalStateException(
                    "One record writes at least %d entries and timers, above the limit of %d, which fill half of the worker's heap. Raise -Xmx"
                            .formatted(entryCount, maxCount)));
        }
    }

    /** Like {@link #checkWriteSize}, for point reads. */
    static void checkReadCount(int readCount, long maxCount) {
        if (readCount > maxCount) {
            throw new UnattributedException(new IllegalStateException(
                    "One record or timer reads over %d entries or records of a window, which fill the worker's heap. Raise -Xmx"
                            .formatted(maxCount)));
        }
    }

    /** Like {@link #checkWriteSize}, for the calls of {@code emitAsync}. */
    static void checkCallCount(int callCount, long maxCount) {
        if (callCount > maxCount) {
            throw new UnattributedException(new IllegalStateException(
                    "One record or timer calls emitAsync over %d times, which fills the worker's heap. Raise -Xmx"
                            .formatted(maxCount)));
        }
    }

    static void checkOutputSize(int byteCount) {
        checkSize("output of one record", byteCount, MAX_OUTPUT_BYTES);
    }

    /** Like {@link #checkWriteSize}, for the limit that the heap sets on the output of one record. */
    static void checkOutputMemory(long byteCount, long maxBytes) {
        if (byteCount > maxBytes) {
            throw new UnattributedException(new IllegalStateException(
                    "One record emits at least %d bytes, above the limit of %d, a sixth of the worker's heap. Raise -Xmx"
                            .formatted(byteCount, maxBytes)));
        }
    }

    private static void checkSize(String description, int byteCount, int maxBytes) {
        if (byteCount > maxBytes) {
            throw new InvalidRecordException("The serialized %s has %d bytes, above the limit of %d"
                    .formatted(description, byteCount, maxBytes));
        }
    }
}
