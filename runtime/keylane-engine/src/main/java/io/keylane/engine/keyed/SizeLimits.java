package io.keylane.engine.keyed;

import io.keylane.api.Limits;

/** Enforces {@link Limits}. */
public final class SizeLimits {
    private SizeLimits() {}

    public static void checkKeySize(String description, int byteCount) {
        checkSize(description, byteCount, Limits.MAX_KEY_BYTES);
    }

    public static void checkValueSize(String description, int byteCount) {
        checkSize(description, byteCount, Limits.MAX_VALUE_BYTES);
    }

    private static void checkSize(String description, int byteCount, int maxBytes) {
        if (byteCount > maxBytes) {
            throw new IllegalArgumentException("The serialized %s has %d bytes, above the limit of %d"
                    .formatted(description, byteCount, maxBytes));
        }
    }
}
