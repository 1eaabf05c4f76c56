package io.keylane.api;

/** Size limits, which the engine checks before anything is staged. */
public final class Limits {
    /** The largest serialized key, map key or timer tag. */
    public static final int MAX_KEY_BYTES = 16 << 10;

    /** The largest serialized state value, keyed input record or output record. A sink may have a lower limit. */
    public static final int MAX_VALUE_BYTES = 16 << 20;

    /** The highest key group count of a job. */
    public static final int MAX_KEY_GROUP_COUNT = 32_768;

    private Limits() {}
}
