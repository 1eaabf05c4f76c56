package io.keylane.files;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.FileOrder;
import io.keylane.api.connector.FileSignature;
import io.keylane.api.connector.PartitionOffset;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The files of a source in the byte order of their paths. The index of a file is its partition, which checkpoints store. */
final class InputFiles {
    private static final int CHECKSUM_BUFFER_BYTES = 256 << 10;

    private final Path root;
    private final List<DataFile> files;

    private InputFiles(Path root, List<DataFile> files) {
        this.root = root;
        this.files = files;
    }

    /** @throws ConnectorException if {@code root} has no file */
    static InputFiles listFiles(Path root, FileFormat<?> format) {
        List<DataFile> files;
        try {
            files = FileCollector.collectFiles(
                    root, directory -> LakeTables.findTable(directory, format::openDeltaTable));
        } catch (IOException exception) {
            throw createReadError(root, exception);
        }
        if (files.isEmpty()) {
            throw new ConnectorException("The input directory %s has no file".formatted(root));
        }
        return new InputFiles(
                root,
                files.stream().sorted(Comparator.comparing(DataFile::path)).toList());
    }

    static ConnectorException createReadError(Path path, @Nullable IOException exception) {
        return new ConnectorException("Cannot read %s: %s"
                .formatted(path, exception instanceof NoSuchFileException ? "it does not exist" : exception));
    }

    /**
     * Returns the content of {@code channel}, which is open for {@code file}, and decompresses gzip. A file of another kind fails
     * as a whole, rather than line by line. The caller closes the result.
     */
    static InputStream openContent(
            Path file, FileChannel channel, Function<FileSignature, @Nullable String> findMismatch) throws IOException {
        FileSignature signature = FileSignature.findSignature(Channels.newInputStream(channel.position(0)));
        boolean isCompressed = signature == FileSignature.GZIP;
        if (isCompressed) {
            try (InputStream content = new GzipMembers(Files.newInputStream(file))) {
                signature = FileSignature.findSignature(content);
            }
        }
        String mismatch = signature == null || signature == FileSignature.UTF_16 ? null : findMismatch.apply(signature);
        if (mismatch == null) {
            InputStream input = Channels.newInputStream(channel.position(0));
            return isCompressed ? new GzipMembers(input) : input;
        }
        throw new ConnectorException((isCompressed ? "After decompression, " : "") + mismatch);
    }

    List<DataFile> getFiles() {
        return files;
    }

    int getCount() {
        return files.size();
    }

    /**
     * Reads the whole file. The identity changes with its content, its version and the number of files, because a job that has
     * passed the end of its input would treat the records of an added file as late. It does not depend on the root.
     */
    String computeIdentity(int partition) {
        DataFile file = files.get(partition);
        try (FileChannel channel = openChannel(file.path())) {
            return computeIdentity(file, channel);
        } catch (IOException exception) {
            throw createReadError(file.path(), exception);
        }
    }

    static FileChannel openChannel(Path file) throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new ConnectorException(
                    "Cannot read %s: it is not a regular file, so a recovery could not read it again".formatted(file));
        }
        return FileChannel.open(file);
    }

    private String computeIdentity(DataFile file, FileChannel channel) throws IOException {
        CRC32C checksum = new CRC32C();
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(CHECKSUM_BUFFER_BYTES, channel.size() + 1));
        while (channel.read(buffer.clear()) > 0) {
            checksum.update(buffer.flip());
        }
        checksum.update(file.version().getBytes(StandardCharsets.UTF_8));
        return "%s (bytes=%d, crc32c=%08x, fileCount=%d)"
                .formatted(
                        file.path().equals(root) ? root.getFileName() : root.relativize(file.path()),
                        channel.position(),
                        checksum.getValue(),
                        files.size());
    }

    /** Returns {@code partitions} in the {@link FileOrder}. */
    List<PartitionOffset> sortPartitions(List<PartitionOffset> partitions) {
        return partitions.stream()
                .map(partition -> Map.entry(
                        FileOrder.createSortKey(
                                root.relativize(findFile(partition).path())),
                        partition))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    DataFile findFile(PartitionOffset partition) {
        if (partition.partition() >= files.size()) {
            throw createChangeError(partition);
        }
        return files.get(partition.partition());
    }

    /** Reads all of {@code channel}. The lines must come from that channel too, because a rename can replace the path's file. */
    void requireIdentity(PartitionOffset partition, FileChannel channel) throws IOException {
        if (!computeIdentity(findFile(partition), channel).equals(partition.identity())) {
            throw createChangeError(partition);
        }
    }

    private ConnectorException createChangeError(PartitionOffset partition) {
        return new ConnectorException("The input %s has changed since the job started: expected the file %s"
                .formatted(root, partition.identity()));
    }
}
