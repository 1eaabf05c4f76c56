package io.keylane.store;

import org.jspecify.annotations.Nullable;

/** The store's disk failed, or its data is corrupt. */
public final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isCorruption;
    private final boolean isDiskFull;

    public StoreException(String message, boolean isCorruption, @Nullable Throwable cause) {
        this(message, isCorruption, false, cause);
    }

    private StoreException(
            @Nullable String message, boolean isCorruption, boolean isDiskFull, @Nullable Throwable cause) {
        super(message, cause);
        this.isCorruption = isCorruption;
        this.isDiskFull = isDiskFull;
    }

    /** Returns {@code writeFailure} as a failure for lack of space. */
    public static StoreException createDiskFull(StoreException writeFailure) {
        return new StoreException(writeFailure.getMessage(), false, true, writeFailure.getCause());
    }

    /** Returns an exception for damaged data. {@code detail} must not contain keys or values. */
    public static StoreException createCorruption(String detail) {
        return new StoreException("The store is corrupt: " + detail, true, null);
    }

    /** Returns whether stored data is damaged, so that only a copy from another replica restores it. */
    public boolean isCorruption() {
        return isCorruption;
    }

    /** Returns whether a new extent did not fit. No stored data has changed, so its writer may give up and continue. */
    public boolean isDiskFull() {
        return isDiskFull;
    }
}
