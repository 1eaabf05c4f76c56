package io.keylane.node;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Stream;

/** Creates files and directories that only their owner can access. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Deletes {@code directory} and its content, if it exists. Symbolic links are not followed. */
    public static void deleteRecursively(Path directory) throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }

    /** Creates {@code directory} and its missing parents with mode 0700. An existing directory keeps its mode. */
    public static void createDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = directory.toAbsolutePath().resolveSibling("");
            createDirectory(parent);
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            forcePath(parent);
        }
    }

    /** Atomically and durably replaces {@code file} with one of mode 0600. */
    public static void writeFile(Path file, String text) throws IOException {
        Path directory = file.toAbsolutePath().resolveSibling("");
        Path temporaryFile = Files.createTempFile(
                directory,
                ".",
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            Files.writeString(temporaryFile, text);
            forcePath(temporaryFile);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        forcePath(directory);
    }

    /** Returns whether {@code file} has the name that {@link #writeFile} leaves if its process is killed. */
    public static boolean isTemporaryFile(Path file) {
        return file.getFileName().toString().matches("\\.\\d+\\.tmp");
    }

    /** Returns an id of a file that never changes, or "" if it is unknown. No copy has it, since none can keep its inode's change time. */
    public static String readFileId(Path file) {
        try {
            Map<String, Object> attributes = Files.readAttributes(file, "unix:ino,ctime");
            return attributes.get("ino") + "@" + attributes.get("ctime");
        } catch (IOException | UnsupportedOperationException exception) {
            return "";
        }
    }

    /** Makes the content of a file, or the entries of a directory, durable. */
    public static void forcePath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
