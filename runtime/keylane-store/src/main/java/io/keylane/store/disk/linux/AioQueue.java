package io.keylane.store.disk.linux;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A context of Linux's asynchronous I/O, with the structures of {@code linux/aio_abi.h}. Not thread-safe. */
final class AioQueue implements AutoCloseable {
    static final int CAPACITY = 256;

    private static final long IO_SETUP = Platform.isIntel() ? 206 : 0;
    private static final long IO_DESTROY = Platform.isIntel() ? 207 : 1;
    private static final long IO_GETEVENTS = Platform.isIntel() ? 208 : 4;
    private static final long IO_SUBMIT = Platform.isIntel() ? 209 : 2;

    /** {@code struct iocb}. Its operation code is 0, a positional read. */
    private static final int REQUEST_BYTES = 64;

    private static final int REQUEST_DESCRIPTOR = 20;
    private static final int REQUEST_BUFFER = 24;
    private static final int REQUEST_LENGTH = 32;
    private static final int REQUEST_OFFSET = 40;

    /** {@code struct io_event}. It starts with the first field of its request, which holds the slot. */
    private static final int EVENT_BYTES = 32;

    private static final int EVENT_RESULT = 16;

    /** The memory holds the requests, a pointer to each, and the events. */
    private static final int POINTERS_OFFSET = CAPACITY * REQUEST_BYTES;

    private static final int EVENTS_OFFSET = POINTERS_OFFSET + CAPACITY * Long.BYTES;

    private final ByteBuffer memory = Libc.allocateBuffer(EVENTS_OFFSET + CAPACITY * EVENT_BYTES);
    private final long memoryPointer = Libc.getAddress(memory);
    private final long context;

    /** {@code descriptor} is open for direct I/O. */
    AioQueue(int descriptor) throws IOException {
        Libc.checkResult("io_setup", Libc.syscall(IO_SETUP, CAPACITY, memoryPointer, 0, 0, 0, 0));
        context = memory.getLong(0);
        for (int slot = 0; slot < CAPACITY; slot++) {
            memory.putLong(slot * REQUEST_BYTES, slot)
                    .putInt(slot * REQUEST_BYTES + REQUEST_DESCRIPTOR, descriptor)
                    .putLong(POINTERS_OFFSET + slot * Long.BYTES, memoryPointer + (long) slot * REQUEST_BYTES);
        }
    }

    /** Slots are used in ascending order from 0 on. */
    void addRead(int slot, long address, long targetPointer, int length) {
        memory.putLong(slot * REQUEST_BYTES + REQUEST_BUFFER, targetPointer)
                .putLong(slot * REQUEST_BYTES + REQUEST_LENGTH, length)
                .putLong(slot * REQUEST_BYTES + REQUEST_OFFSET, address);
    }

    /**
     * Makes the reads of the first {@code slotCount} slots, and stores each one's byte count or negated error number.
     * The result of a read that the kernel did not accept stays as it was.
     */
    void executeReads(int slotCount, int[] results) throws IOException {
        long pendingCount = Libc.syscall(IO_SUBMIT, context, slotCount, memoryPointer + POINTERS_OFFSET, 0, 0, 0);
        while (pendingCount > 0) {
            long eventCount = Libc.syscall(
                    IO_GETEVENTS, context, pendingCount, pendingCount, memoryPointer + EVENTS_OFFSET, 0, 0);
            if (eventCount != -1 || Native.getLastError() != Libc.EINTR) {
                pendingCount -= Libc.checkResult("io_getevents", eventCount);
            }
            for (int event = 0; event < eventCount; event++) {
                int offset = EVENTS_OFFSET + event * EVENT_BYTES;
                results[(int) memory.getLong(offset)] = (int) memory.getLong(offset + EVENT_RESULT);
            }
        }
    }

    /** Waits for pending reads. */
    @Override
    public void close() {
        Libc.syscall(IO_DESTROY, context, 0, 0, 0, 0, 0);
    }
}
