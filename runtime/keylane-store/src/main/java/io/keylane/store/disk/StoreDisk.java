package io.keylane.store.disk;

import java.util.List;

/**
 * One data file and two copies of a manifest. Tests replace it to simulate power loss. All methods are thread-safe, and throw
 * {@code StoreException} on failure.
 */
public interface StoreDisk extends AutoCloseable {
    /** Reads exactly {@code length} bytes. An unreadable range, or one past the end of the file, is reported as corruption. */
    void readData(long address, byte[] target, int offset, int length);

    /**
     * Passes each range to {@code handler}, and fails as {@link #readData} does.
     *
     * @return the number of ranges that are known to have been read from the device
     */
    default int readRanges(RangeBatch batch, RangeBatch.Handler handler) {
        for (int range = 0; range < batch.getRangeCount(); range++) {
            batch.readRange(range, this, handler);
        }
        return 0;
    }

    /** Returns whether {@link #readRanges} can tell the page cache from the device. */
    default boolean countsDeviceReads() {
        return false;
    }

    /** Fills {@code target} as {@link #readData} does, but bypasses the page cache if the system can. */
    default void readFromDevice(long address, byte[] target) {
        readData(address, target, 0, target.length);
    }

    void writeData(long address, byte[] source, int offset, int length);

    /** A hint that the data is far larger than the page cache, so that writes and reads should not fill it. */
    default void setCacheBypassed(boolean isBypassed) {}

    /** Makes all completed writes durable. */
    void syncData();

    long getDataBytes();

    /** Returns the free space of the file system. */
    default long getFreeBytes() {
        return Long.MAX_VALUE;
    }

    void truncateData(long length);

    /** Returns the copies of the manifest that exist and can be read. */
    List<byte[]> readManifests();

    /** Replaces each copy of the manifest atomically, and returns when both are durable. */
    void replaceManifest(byte[] manifest);

    @Override
    void close();
}
