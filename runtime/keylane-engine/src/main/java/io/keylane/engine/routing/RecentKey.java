package io.keylane.engine.routing;

import io.keylane.engine.keyed.OperatorKey;
import org.jspecify.annotations.Nullable;

/**
 * The key of the last record that one operator has admitted. Consecutive records of a hot key share its objects, which therefore stay
 * in the processor's cache. */
final class RecentKey {
    /** An instance is then replaced, because each store into an old object would cost a memory fence. */
    static final int MAX_USE_COUNT = 1024;

    private @Nullable OperatorKey operatorKey;

    /** Null unless the key's serializer is immutable. */
    private @Nullable Object decodedKey;

    /** Returns the recent key if it has the given serialized bytes. */
    @Nullable
    OperatorKey findKey(byte[] array, int offset, int length) {
        return operatorKey != null && operatorKey.hasBytes(array, offset, length) ? operatorKey : null;
    }

    @Nullable
    Object findDecodedKey() {
        return decodedKey;
    }

    void setKey(OperatorKey newOperatorKey, @Nullable Object newDecodedKey) {
        operatorKey = newOperatorKey;
        decodedKey = newDecodedKey;
    }
}
