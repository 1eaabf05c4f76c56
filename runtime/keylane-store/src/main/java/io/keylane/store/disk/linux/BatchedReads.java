package io.keylane.store.disk.linux;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import io.keylane.store.disk.RangeBatch;
import io.keylane.store.disk.StoreDisk;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The native resources for batched reads of one file: descriptors, the mapping and idle readers. Thread-safe. */
public final class BatchedReads implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BatchedReads.class);

    private final Path path;
    private final StoreDisk disk;
    private final LongSupplier millisClock;
    private final int descriptor;
    private final int directDescriptor;
    private final FileMapping mapping;
    private final CacheAdmission admission;
    private final Deque<RangeReader> idleReaders = new ConcurrentLinkedDeque<>();

    /** Reads share it, so that no system call sees a closed descriptor whose number has been reused. */
    private final StampedLock closeLock = new StampedLock();

    private boolean isClosed;
    private volatile boolean isDirectReadAvailable = true;

    BatchedReads(Path path, StoreDisk disk, LongSupplier millisClock) throws IOException {
        if (!new CacheCopier().isPermitted()) {
            throw new IOException("process_vm_writev failed with errno=" + Native.getLastError());
        }
        this.path = path;
        this.disk = disk;
        this.millisClock = millisClock;
        descriptor = (int) Libc.checkResult("open", Libc.open(path.toString(), Libc.O_RDONLY | Libc.O_CLOEXEC));
        directDescriptor = Libc.open(path.toString(), Libc.O_RDONLY | Libc.O_CLOEXEC | Libc.O_DIRECT);
        if (directDescriptor == -1) {
            disableDirectReads("open with O_DIRECT failed with errno=" + Native.getLastError());
        }
        mapping = new FileMapping(descriptor);
        admission = new CacheAdmission(millisClock.getAsLong());
        try {
            mapping.getPointer(0);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /**
     * Returns nothing if the system does not support batched reads.
     *
     * @param disk makes blocking reads of the file at {@code path}
     */
    public static Optional<BatchedReads> tryOpen(Path path, StoreDisk disk) {
        if (!Platform.isLinux() || !Platform.is64Bit() || !(Platform.isIntel() || Platform.isARM())) {
            return Optional.empty();
        }
        try {
            return Optional.of(new BatchedReads(path, disk, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime())));
        } catch (IOException | LinkageError e) {
            LOG.warn(
                    "Each read of file={} takes its own system call, which costs more CPU time: {}",
                    path,
                    e.toString());
            return Optional.empty();
        }
    }

    public void setCacheBypassed(boolean isBypassed) {
        admission.setBypassed(isBypassed);
    }

    /** Implements {@link StoreDisk#readRanges}. */
    public int readRanges(RangeBatch batch, RangeBatch.Handler handler) throws IOException {
        long stamp = closeLock.readLock();
        try {
            if (isClosed) {
                throw new ClosedChannelException();
            }
            RangeReader reader = idleReaders.pollFirst();
            if (reader == null) {
                reader = new RangeReader(disk, mapping, admission, this::createDeviceReader);
            }
            return readWith(reader, batch, handler);
        } finally {
            closeLock.unlockRead(stamp);
        }
    }

    private int readWith(RangeReader reader, RangeBatch batch, RangeBatch.Handler handler) throws IOException {
        boolean isReusable = true;
        try {
            return reader.readRanges(batch, handler, millisClock.getAsLong());
        } catch (IOException e) {
            // The reader may have pending requests.
            isReusable = false;
            reader.close();
            throw e;
        } finally {
            if (isReusable) {
                idleReaders.addFirst(reader);
            }
        }
    }

    private @Nullable DeviceReader createDeviceReader() {
        try {
            return isDirectReadAvailable ? new DeviceReader(directDescriptor) : null;
        } catch (IOException e) {
            disableDirectReads(e.toString());
            return null;
        }
    }

    private void disableDirectReads(String cause) {
        isDirectReadAvailable = false;
        LOG.warn("Device reads of file={} block one thread each, which costs more CPU time: {}", path, cause);
    }

    /** Waits for running reads. */
    @Override
    public void close() {
        long stamp = closeLock.writeLock();
        try {
            if (!isClosed) {
                isClosed = true;
                idleReaders.forEach(RangeReader::close);
                mapping.close();
                Libc.close(descriptor);
                Libc.close(directDescriptor);
            }
        } finally {
            closeLock.unlockWrite(stamp);
        }
    }
}
