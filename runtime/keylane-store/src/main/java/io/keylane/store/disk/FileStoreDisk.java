package io.keylane.store.disk;

import io.keylane.store.StoreException;
import io.keylane.store.disk.linux.BatchedReads;
import io.keylane.store.disk.linux.FileSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The files of a store directory. An interrupt closes a {@link FileChannel} for all threads, so callers' threads read
 * through a channel that is reopened. Only the store's own threads, which are never interrupted, write.
 */
public final class FileStoreDisk implements StoreDisk {
    public static final String DATA_FILE_NAME = "data";
    public static final String MANIFEST_NAME = "manifest";
    /** Bounds the direct buffer that the JDK keeps for each thread. */
    private static final int MAX_TRANSFER_BYTES = 512 << 10;

    private static final long MAX_PREALLOCATED_BYTES = 64 << 20;
    private static final int MIN_MANIFEST_GROWTH_BYTES = 8 << 10;
    private static final int MAX_READ_ATTEMPT_COUNT = 3;
    private static final long READ_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final List<String> MANIFEST_NAMES = List.of(MANIFEST_NAME, "manifest.copy");

    private final Path directory;
    private final Path dataPath;

    private final FileChannel writeChannel;
    private final @Nullable BatchedReads batchedReads;
    private final @Nullable DirectWrites directWrites;
    private volatile FileChannel readChannel;
    private volatile boolean isCacheBypassed;

    private final Object syncLock = new Object();

    /** The kernel reports a lost write to only one sync, so all later ones must fail too. Guarded by {@code syncLock}. */
    private @Nullable IOException syncFailure;

    public FileStoreDisk(Path directory) {
        this.directory = directory.toAbsolutePath();
        dataPath = directory.resolve(DATA_FILE_NAME);

        try {
            Files.createDirectories(directory);
            writeChannel = FileChannel.open(dataPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            readChannel = FileChannel.open(dataPath);
            // A previous process may have renamed the manifest without making the rename durable.
            syncDirectory(this.directory);
            syncDirectory(Objects.requireNonNullElse(this.directory.getParent(), this.directory));
        } catch (IOException e) {
            throw createFailure("open", e);
        }
        batchedReads = BatchedReads.tryOpen(dataPath, this).orElse(null);
        directWrites = DirectWrites.tryOpen(dataPath);
    }

    @Override
    public void setCacheBypassed(boolean isBypassed) {
        isCacheBypassed = isBypassed;
        if (batchedReads != null) {
            batchedReads.setCacheBypassed(isBypassed);
        }
    }

    @Override
    public boolean countsDeviceReads() {
        return batchedReads != null;
    }

    @Override
    public int readRanges(RangeBatch batch, RangeBatch.Handler handler) {

        try {
            return batchedReads == null
                    ? StoreDisk.super.readRanges(batch, handler)
                    : batchedReads.readRanges(batch, handler);
        } catch (IOException e) {
            throw createFailure("read", e);
        }
    }

    @Override
    public void readData(long address, byte[] target, int offset, int length) {
        boolean isInterrupted = false;
        try {
            for (int readBytes = 0; readBytes < length; ) {
                isInterrupted |= Thread.interrupted();
                ByteBuffer buffer =
                        ByteBuffer.wrap(target, offset + readBytes, Math.min(length - readBytes, MAX_TRANSFER_BYTES));
                try {
                    int count = readWithRetries(readChannel, buffer, address + readBytes);
                    if (count < 0) {
                        throw StoreException.createCorruption(
                                "file=%s ends before address=%d".formatted(dataPath, address + length));
                    }
                    readBytes += count;
                } catch (ClosedChannelException e) {
                    reopenReadChannel(e);
                }
            }
        } catch (ClosedChannelException e) {
            throw createFailure("read", e);
        } catch (IOException e) {
            // An unreadable sector damages one run. If the whole device has failed, the next write reports it.
            throw new StoreException("Cannot read file=%s at address=%d: %s".formatted(dataPath, address, e), true, e);
        } finally {
            if (isInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** A failed read makes the node replace a shard, so one failure is not enough. */
    private static int readWithRetries(FileChannel channel, ByteBuffer buffer, long address) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return channel.read(buffer, address);
            } catch (IOException e) {
                if (e instanceof ClosedChannelException || attemptCount == MAX_READ_ATTEMPT_COUNT) {
                    throw e;
                }
                LockSupport.parkNanos(attemptCount * READ_RETRY_DELAY_NANOS);
            }
        }
    }

    private synchronized void reopenReadChannel(ClosedChannelException cause) throws IOException {
        if (!writeChannel.isOpen()) {
            throw cause;
        }
        if (!readChannel.isOpen()) {
            try {
                openReadChannel(dataPath);
            } catch (IOException e) {
                throw createFailure("reopen", e);
            }
        }
    }

    void openReadChannel(Path path) throws IOException {
        readChannel.close();
        readChannel = FileChannel.open(path);
    }

    @Override
    public void readFromDevice(long address, byte[] target) {
        Extent extent = new Extent(address, target.length);
        RangeBatch batch = new RangeBatch(target.length / MAX_TRANSFER_BYTES + 1);
        batch.bypassCache();
        for (int offset = 0; offset < target.length; offset += MAX_TRANSFER_BYTES) {
            batch.addRange(extent, offset, Math.min(MAX_TRANSFER_BYTES, target.length - offset));
        }
        byte[] buffer = batch.getRangeCount() > 1 ? new byte[MAX_TRANSFER_BYTES] : target;
        readRanges(batch, new RangeBatch.Handler() {
            @Override
            public byte[] getTarget(int range, int length) {
                return buffer;
            }

            @Override
            public void handleRange(int range) {
                System.arraycopy(buffer, 0, target, batch.getOffset(range), batch.getLength(range));
            }
        });
    }

    @Override
    public void writeData(long address, byte[] source, int offset, int length) {
        try {
            if (isCacheBypassed && directWrites != null && length >= DirectWrites.MIN_WRITE_BYTES) {
                extendFile(address + length);
                directWrites.writePages(address, source, offset, length);
            } else {
                writeFully(writeChannel, address, source, offset, length);
            }
        } catch (IOException e) {
            throw createFailure("write", e);
        }
    }

    /** On ext4, a direct write that extends the file locks out all direct reads until the device has completed it. */
    private void extendFile(long endAddress) {
        long fileBytes = getDataBytes();
        if (endAddress > fileBytes && batchedReads != null) {
            FileSpace.tryAllocateRange(
                    dataPath,
                    fileBytes,
                    endAddress - fileBytes + Math.min(MAX_PREALLOCATED_BYTES, DataFile.roundToPages(fileBytes / 128)));
        }
    }

    private static void writeFully(FileChannel channel, long address, byte[] source, int offset, int length)
            throws IOException {
        for (int writtenBytes = 0; writtenBytes < length; ) {
            int count = Math.min(length - writtenBytes, MAX_TRANSFER_BYTES);
            writtenBytes +=
                    channel.write(ByteBuffer.wrap(source, offset + writtenBytes, count), address + writtenBytes);
        }
    }

    @Override
    public void syncData() {
        synchronized (syncLock) {
            try {
                if (syncFailure == null) {
                    writeChannel.force(false);
                    return;
                }
            } catch (IOException e) {
                syncFailure = e;
            }
            throw createFailure("sync", syncFailure);
        }
    }

    @Override
    public long getDataBytes() {
        try {
            return Files.size(dataPath);
        } catch (IOException e) {
            throw createFailure("measure", e);
        }
    }

    @Override
    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public void truncateData(long length) {
        try {
            writeChannel.truncate(length);
        } catch (IOException e) {
            throw createFailure("truncate", e);
        }
    }

    @Override
    public List<byte[]> readManifests() {
        List<byte[]> copies = new ArrayList<>();
        IOException failure = null;
        for (String name : MANIFEST_NAMES) {
            try {
                if (!Files.notExists(directory.resolve(name))) {
                    copies.add(Files.readAllBytes(directory.resolve(name)));
                }
            } catch (IOException e) {
                failure = e;
            }
        }
        if (copies.isEmpty() && failure != null) {
            throw createFailure("read the manifest of", failure);
        }
        return copies;
    }

    @Override
    public void replaceManifest(byte[] manifest) {
        try {
            // Both writes precede the renames: a store whose copies differ cannot open on a full disk.
            for (String name : MANIFEST_NAMES) {
                try (FileChannel channel = FileChannel.open(
                        getTemporaryPath(directory, name), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                    writeFully(channel, 0, manifest, 0, manifest.length);
                    channel.truncate(manifest.length);
                    channel.force(true);
                }
            }
            for (String name : MANIFEST_NAMES) {
                Path temporaryPath = getTemporaryPath(directory, name);
                Files.move(temporaryPath, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
                tryReserveSpace(temporaryPath, manifest.length + manifest.length / 8 + MIN_MANIFEST_GROWTH_BYTES);
            }
            syncDirectory(directory);
        } catch (IOException e) {
            throw createFailure("replace the manifest of", e);
        }
    }

    /** Frees the space that the closed store in {@code directory} has reserved for its next manifest. */
    public static void deleteReservedFiles(Path directory) throws IOException {
        for (String name : MANIFEST_NAMES) {
            Files.deleteIfExists(getTemporaryPath(directory, name));
        }
    }

    private static Path getTemporaryPath(Path directory, String manifestName) {
        return directory.resolve(manifestName + ".tmp");
    }

    /** The next manifest overwrites this file, so the store can still commit after others have filled the disk. */
    private static void tryReserveSpace(Path path, int byteCount) {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            writeFully(channel, 0, new byte[byteCount], 0, byteCount);
        } catch (IOException e) {
            // The part that fits remains reserved, and the next commit reports a failed disk.
        }
    }

    private static void syncDirectory(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    @Override
    public void close() {
        if (batchedReads != null) {
            batchedReads.close();
        }
        closeChannels();
    }

    private synchronized void closeChannels() {
        try {
            writeChannel.close();
            readChannel.close();
            if (directWrites != null) {
                directWrites.close();
            }
        } catch (IOException e) {
            throw createFailure("close", e);
        }
    }

    private StoreException createFailure(String operation, IOException cause) {
        return new StoreException(
                "Cannot %s the store in directory=%s: %s".formatted(operation, directory, cause), false, cause);
    }
}
