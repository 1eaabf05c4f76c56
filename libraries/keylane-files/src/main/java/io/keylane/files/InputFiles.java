package io.keylane.files;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.FileSignature;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.serialization.ResolvingFormat;
import io.keylane.json.JsonFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The files of a source in the order of their paths. The index of a file is its partition. */
final class InputFiles {
    private static final int CHECKSUM_BUFFER_BYTES = 256 << 10;

    private final Path root;
    private final List<Path> files;

    private InputFiles(Path root, List<Path> files) {
        this.root = root;
        this.files = files;
    }

    /** @throws ConnectorException if {@code root} has no file */
    static InputFiles listFiles(Path root) {
        try (Stream<Path> paths = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
            List<Path> files = paths.filter(path -> !Files.isDirectory(path) && !isHidden(root.relativize(path)))
                    .sorted()
                    .toList();
            if (files.isEmpty()) {
                throw new ConnectorException("The input directory %s has no file".formatted(root));
            }
            return new InputFiles(root, files);
        } catch (IOException exception) {
            throw createReadError(root, exception);
        } catch (UncheckedIOException exception) {
            throw createReadError(root, exception.getCause());
        }
    }

    static ConnectorException createReadError(Path path, @Nullable IOException exception) {
        return new ConnectorException("Cannot read %s: %s"
                .formatted(path, exception instanceof NoSuchFileException ? "it does not exist" : exception));
    }

    /** Decompresses gzip. A file of another kind fails as a whole, rather than line by line. */
    static InputStream openFile(Path file, JsonFormat<?> format) throws IOException {
        FileSignature signature = FileSignature.findSignature(file);
        boolean isCompressed = signature == FileSignature.GZIP;
        if (isCompressed) {
            try (InputStream content = new GzipMembers(Files.newInputStream(file))) {
                signature = FileSignature.findSignature(content);
            }
        }
        if (signature == null
                || signature == FileSignature.UTF_16
                || (signature == FileSignature.JSON_ARRAY && !readsObjects(format))) {
            return isCompressed ? new GzipMembers(Files.newInputStream(file)) : Files.newInputStream(file);
        }
        throw new ConnectorException((isCompressed ? "After decompression, " : "") + signature.describeMismatch(file));
    }

    private static boolean readsObjects(JsonFormat<?> format) {
        String kind = Objects.requireNonNull(ResolvingFormat.parseFormat(format.getFormat()))
                .parseStructure()
                .kind();
        return kind.equals("record") || kind.equals("Map");
    }

    List<Path> getFiles() {
        return files;
    }

    int getCount() {
        return files.size();
    }

    /**
     * Reads the whole file. The identity changes with its content and with the number of files, because a job that has
     * passed the end of its input would treat the records of an added file as late. It does not depend on the root.
     */
    String computeIdentity(int partition) {
        Path file = files.get(partition);
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new ConnectorException(
                    "Cannot read %s: it is not a regular file, so a recovery could not read it again".formatted(file));
        }
        CRC32C checksum = new CRC32C();
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(CHECKSUM_BUFFER_BYTES, channel.size() + 1));
            while (channel.read(buffer.clear()) > 0) {
                checksum.update(buffer.flip());
            }
            return "%s (bytes=%d, crc32c=%08x, fileCount=%d)"
                    .formatted(
                            file.equals(root) ? file.getFileName() : root.relativize(file),
                            channel.position(),
                            checksum.getValue(),
                            files.size());
        } catch (IOException exception) {
            throw createReadError(file, exception);
        }
    }

    /** Returns the file of {@code partition}, after checking that it still has the partition's identity. */
    Path findUnchangedFile(PartitionOffset partition) {
        int index = partition.partition();
        if (index >= files.size() || !computeIdentity(index).equals(partition.identity())) {
            throw new ConnectorException("The input %s has changed since the job started: expected the file %s"
                    .formatted(root, partition.identity()));
        }
        return files.get(index);
    }

    private static boolean isHidden(Path relativePath) {
        for (Path name : relativePath) {
            if (name.toString().startsWith(".") || name.toString().startsWith("_")) {
                return true;
            }
        }
        return false;
    }
}
