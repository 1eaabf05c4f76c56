package io.keylane.store.disk.linux;

import com.sun.jna.Memory;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads many ranges from the device with one submission and one wait, bypassing the page cache. The reads share the
 * cost of notifying the device, of interrupts and of waking the thread. Not thread-safe.
 */
final class DeviceReader implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 20;

    static final int MAX_RANGE_BYTES = BUFFER_BYTES - 2 * Libc.MAX_SECTOR_BYTES;
    private static final int MIN_SECTOR_BYTES = 512;

    /** Unlike a direct buffer, it is not cleared, so the part that no batch needs takes no memory. */
    private final Memory memory = new Memory(BUFFER_BYTES + Libc.MAX_SECTOR_BYTES);

    private final ByteBuffer buffer =
            memory.getByteBuffer(-Pointer.nativeValue(memory) & (Libc.MAX_SECTOR_BYTES - 1), BUFFER_BYTES);
    private final long bufferPointer = Libc.getAddress(buffer);
    private final AioQueue queue;
    private final int[] bufferOffsets = new int[AioQueue.CAPACITY];

    /** The bytes from the aligned start of each read to the end of its range. */
    private final int[] requiredBytes = new int[AioQueue.CAPACITY];

    private final int[] results = new int[AioQueue.CAPACITY];
    private int sectorBytes = MIN_SECTOR_BYTES;
    private int slotCount;
    private int usedBytes;

    /** {@code descriptor} is open for direct I/O. */
    DeviceReader(int descriptor) throws IOException {
        queue = new AioQueue(descriptor);
    }

    boolean hasRoom(int length) {
        return slotCount < AioQueue.CAPACITY && length + 2 * sectorBytes <= BUFFER_BYTES - usedBytes;
    }

    /** Uses the next slot, from 0 on. */
    void addRange(long address, int length) {
        int headBytes = (int) (address & (sectorBytes - 1));
        int alignedBytes = (headBytes + length + sectorBytes - 1) & -sectorBytes;
        queue.addRead(slotCount, address - headBytes, bufferPointer + usedBytes, alignedBytes);
        bufferOffsets[slotCount] = usedBytes + headBytes;
        requiredBytes[slotCount++] = headBytes + length;
        usedBytes += alignedBytes;
    }

    /** Reads the added ranges. Their slots are valid until the next {@link #addRange}. */
    void readRanges() throws IOException {
        int submittedCount = slotCount;
        slotCount = 0;
        usedBytes = 0;
        Arrays.fill(results, 0, submittedCount, -Libc.EAGAIN);
        queue.executeReads(submittedCount, results);
    }

    /** Returns false if the slot's read failed or was short. */
    boolean tryGetBytes(int slot, byte[] target, int length) {
        if (results[slot] < requiredBytes[slot]) {
            // The kernel reports a misaligned read as an invalid argument.
            sectorBytes = results[slot] == -Libc.EINVAL ? Libc.MAX_SECTOR_BYTES : sectorBytes;
            return false;
        }
        buffer.get(bufferOffsets[slot], target, 0, length);
        return true;
    }

    @Override
    public void close() {
        queue.close();
        memory.close();
    }
}
