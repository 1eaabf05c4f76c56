package io.keylane.protocol;

/** The bytes that a storage node's store occupies, and those by which it can still grow. */
public record DiskUsage(long usedBytes, long freeBytes) {
    public static final DiskUsage UNKNOWN = new DiskUsage(0, Long.MAX_VALUE);
}
