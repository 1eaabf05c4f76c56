package io.keylane.store.disk.linux;

import java.io.IOException;

/** Asynchronous reads of a file that is open for direct I/O. Not thread-safe. */
interface ReadQueue extends AutoCloseable {
    int CAPACITY = 256;

    /** Slots are used in ascending order from 0 on. */
    void addRead(int slot, long address, long targetPointer, int length);

    /** Starts the reads of the first {@code slotCount} slots. */
    void submitReads(int slotCount);

    /** Waits for the submitted reads, and stores each slot's byte count or negated error number. */
    void waitForReads(int[] results) throws IOException;

    @Override
    void close();
}
