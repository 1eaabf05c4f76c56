package io.keylane.store.disk;

import io.keylane.store.StoreException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The disk of a store that ends with its process. Its file has no name while it has data, so no signal can leave that behind. It uses no
 * channel, which an interrupt would close for good.
 */
public final class UnlinkedStoreDisk implements StoreDisk {
    private final Path directory;
    private final RandomAccessFile file;
    private volatile List<byte[]> manifests = List.of();

    private interface FileOperation {
        void runOperation() throws IOException;
    }

    /** Uses the space of the file system that has {@code directory}. */
    public UnlinkedStoreDisk(Path directory) throws IOException {
        this.directory = directory;
        Path path = Files.createTempFile(directory, FileStoreDisk.DATA_FILE_NAME, "");
        try {
            file = new RandomAccessFile(path.toFile(), "rw");
        } finally {
            Files.delete(path);
        }
    }

    @Override
    public void readData(long address, byte[] target, int offset, int length) {
        runExclusively(true, () -> {
            file.seek(address);
            file.readFully(target, offset, length);
        });
    }

    @Override
    public void writeData(long address, byte[] source, int offset, int length) {
        runExclusively(false, () -> {
            file.seek(address);
            file.write(source, offset, length);
        });
    }

    @Override
    public void syncData() {}

    @Override
    public synchronized long getDataBytes() {
        try {
            return file.length();
        } catch (IOException exception) {
            throw createFailure(false, exception);
        }
    }

    @Override
    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public void truncateData(long length) {
        runExclusively(false, () -> file.setLength(Math.min(length, file.length())));
    }

    @Override
    public List<byte[]> readManifests() {
        return manifests;
    }

    @Override
    public void replaceManifest(byte[] manifest) {
        manifests = List.of(manifest, manifest);
    }

    @Override
    public void close() {
        runExclusively(false, file::close);
    }

    private synchronized void runExclusively(boolean isRead, FileOperation operation) {
        try {
            operation.runOperation();
        } catch (IOException exception) {
            throw createFailure(isRead, exception);
        }
    }

    private StoreException createFailure(boolean isCorruption, IOException cause) {
        return new StoreException(
                "Cannot use the temporary store in directory=%s: %s".formatted(directory, cause), isCorruption, cause);
    }
}
