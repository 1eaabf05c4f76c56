package io.keylane.store.disk.linux;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** An io_uring with one registered buffer, with the structures of {@code linux/io_uring.h}. Not thread-safe. */
final class UringQueue implements ReadQueue {
    private static final VarHandle INT_VIEW =
            MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final long IO_URING_SETUP = 425;
    private static final long IO_URING_ENTER = 426;
    private static final long IO_URING_REGISTER = 427;
    private static final int SETUP_COOP_TASKRUN = 1 << 8;
    private static final int ENTER_GETEVENTS = 1;
    private static final byte OP_READ_FIXED = 4;
    private static final long SUBMISSIONS_MAPPING_OFFSET = 0x10000000;
    private static final int SUBMISSION_BYTES = 64;
    private static final int COMPLETION_BYTES = 16;

    private final int descriptor;
    private final int ringDescriptor;
    private final ByteBuffer rings;
    private final ByteBuffer submissions;
    private final int submissionTailOffset;
    private final int completionHeadOffset;
    private final int completionTailOffset;
    private final int completionsOffset;
    private int submissionTail;
    private int completionHead;
    private int unsubmittedCount;

    UringQueue(int descriptor, ByteBuffer buffer) throws IOException {
        this.descriptor = descriptor;
        ByteBuffer parameters = Libc.allocateBuffer(120).putInt(8, SETUP_COOP_TASKRUN);
        long pointer = Libc.getAddress(parameters);
        ringDescriptor =
                (int) Libc.checkResult("io_uring_setup", Libc.syscall(IO_URING_SETUP, CAPACITY, pointer, 0, 0, 0, 0));
        submissionTailOffset = parameters.getInt(44);
        int arrayOffset = parameters.getInt(64);
        completionHeadOffset = parameters.getInt(80);
        completionTailOffset = parameters.getInt(84);
        completionsOffset = parameters.getInt(100);
        rings = mapMemory(arrayOffset + CAPACITY * Integer.BYTES, 0);
        submissions = mapMemory(CAPACITY * SUBMISSION_BYTES, SUBMISSIONS_MAPPING_OFFSET);
        for (int slot = 0; slot < CAPACITY; slot++) {
            rings.putInt(arrayOffset + slot * Integer.BYTES, slot);
        }
        parameters.putLong(0, Libc.getAddress(buffer)).putLong(Long.BYTES, buffer.capacity());
        Libc.checkResult("io_uring_register", Libc.syscall(IO_URING_REGISTER, ringDescriptor, 0, pointer, 1, 0, 0));
    }

    private ByteBuffer mapMemory(int length, long offset) throws IOException {
        long pointer = Libc.mmap(0, length, Libc.PROT_READ | Libc.PROT_WRITE, Libc.MAP_SHARED, ringDescriptor, offset);
        return new Pointer(Libc.checkResult("mmap", pointer)).getByteBuffer(0, length);
    }

    @Override
    public void addRead(int slot, long address, long targetPointer, int length) {
        int offset = ((submissionTail + slot) & (CAPACITY - 1)) * SUBMISSION_BYTES;
        submissions
                .put(offset, OP_READ_FIXED)
                .putInt(offset + 4, descriptor)
                .putLong(offset + 8, address)
                .putLong(offset + 16, targetPointer)
                .putInt(offset + 24, length)
                .putLong(offset + 32, slot);
    }

    @Override
    public void submitReads(int slotCount) {
        submissionTail += slotCount;
        INT_VIEW.setRelease(rings, submissionTailOffset, submissionTail);
        unsubmittedCount =
                slotCount - (int) Math.max(0, Libc.syscall(IO_URING_ENTER, ringDescriptor, slotCount, 0, 0, 0, 0));
    }

    @Override
    public void waitForReads(int[] results) throws IOException {
        while ((int) INT_VIEW.getAcquire(rings, completionTailOffset) != submissionTail) {
            long count = Libc.syscall(
                    IO_URING_ENTER,
                    ringDescriptor,
                    unsubmittedCount,
                    submissionTail - completionHead,
                    ENTER_GETEVENTS,
                    0,
                    0);
            if (count != -1 || Native.getLastError() != Libc.EINTR) {
                unsubmittedCount -= (int) Libc.checkResult("io_uring_enter", count);
            }
        }
        for (; completionHead != submissionTail; completionHead++) {
            int offset = completionsOffset + (completionHead & (2 * CAPACITY - 1)) * COMPLETION_BYTES;
            results[(int) rings.getLong(offset)] = rings.getInt(offset + Long.BYTES);
        }
        INT_VIEW.setRelease(rings, completionHeadOffset, completionHead);
    }

    @Override
    public void close() {
        Libc.munmap(Libc.getAddress(rings), rings.capacity());
        Libc.munmap(Libc.getAddress(submissions), submissions.capacity());
        Libc.close(ringDescriptor);
    }
}
