package io.keylane.store.disk;

import org.jspecify.annotations.Nullable;

/**
 * One data file and one manifest. Tests replace it to simulate power loss. All methods are thread-safe, and throw
 * {@code StoreException} on failure.
 */
public interface StoreDisk extends AutoCloseable {
    /** Reads exactly {@code length} bytes. A range past the end of the file is reported as corruption. */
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

    void writeData(long address, byte[] source, int offset, int length);

    /** Makes all completed writes durable. */
    void syncData();

    long getDataBytes();

    void truncateData(long length);

    /** Returns the durable manifest, or null if none was ever written. */
    byte @Nullable [] readManifest();

    /** Replaces the manifest atomically and durably. */
    void replaceManifest(byte[] manifest);

    @Override
    void close();
}
