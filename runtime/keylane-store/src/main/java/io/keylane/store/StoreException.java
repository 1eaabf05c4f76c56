package io.keylane.store;

import org.jspecify.annotations.Nullable;

/** The store's disk failed, or its data is corrupt. */
public final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isCorruption;

    public StoreException(String message, boolean isCorruption, @Nullable Throwable cause) {
        super(message, cause);
        this.isCorruption = isCorruption;
    }

    /** Returns an exception for damaged data. {@code detail} must not contain keys or values. */
    public static StoreException createCorruption(String detail) {
        return new StoreException("The store is corrupt: " + detail, true, null);
    }

    /** Returns whether stored data is damaged, so that only a copy from another replica restores it. */
    public boolean isCorruption() {
        return isCorruption;
    }
}
