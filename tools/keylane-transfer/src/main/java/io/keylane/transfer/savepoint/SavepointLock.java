package io.keylane.transfer.savepoint;

import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.node.StartupException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a savepoint's directory to one command that writes it, or to any number that read it. The operating system
 * releases the lock of a process that ends. The lock's file lasts as long as the savepoint.
 */
final class SavepointLock implements Closeable {
    static final SavepointLock NONE = new SavepointLock(null);
    static final String FILE_NAME = ".lock";
    static final Duration DEFAULT_TIMEOUT = Duration.ofHours(1);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

    private final @Nullable FileChannel channel;

    private SavepointLock(@Nullable FileChannel channel) {
        this.channel = channel;
    }

    /** Locks again if the previous holder has deleted the lock's file, since a later command would create and lock another. */
    static SavepointLock lockForWriting(Path directory, Duration timeout) throws IOException {
        while (true) {
            Optional<?> fileKey = readFileKey(directory);
            SavepointLock lock = lockFile(directory, timeout);
            if (fileKey.isPresent() && fileKey.equals(readFileKey(directory))) {
                return lock;
            }
            lock.close();
        }
    }

    private static Optional<?> readFileKey(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        try {
            return Optional.of(Objects.requireNonNullElse(
                    Files.readAttributes(file, BasicFileAttributes.class).fileKey(), file));
        } catch (IOException missing) {
            return Optional.empty();
        }
    }

    private static SavepointLock lockFile(Path directory, Duration timeout) throws IOException {
        FileChannel channel = FileChannel.open(
                directory.resolve(FILE_NAME),
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            return awaitLock(directory, channel, false, timeout);
        } catch (IOException exception) {
            throw new StartupException(
                    "%s must be on a file system with file locks: %s".formatted(directory, exception.getMessage()),
                    exception);
        }
    }

    /**
     * Writes nothing, so it locks nothing in a savepoint without the lock's file or on a file system without locks. A
     * reader that a writer overtakes there fails on a missing file.
     */
    static SavepointLock lockForReading(Path directory, Duration timeout) {
        try {
            return awaitLock(directory, FileChannel.open(directory.resolve(FILE_NAME)), true, timeout);
        } catch (IOException exception) {
            return NONE;
        }
    }

    private static SavepointLock awaitLock(Path directory, FileChannel channel, boolean isShared, Duration timeout)
            throws IOException {
        ProgressReporter progress = new ProgressReporter("Savepoint");
        try {
            for (long startNanos = System.nanoTime(); !tryLock(channel, isShared); ) {
                if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                    throw new StartupException(
                            "Another command has used %s for %d s".formatted(directory, timeout.toSeconds()));
                }
                progress.recordWait("another command that uses " + directory);
                Polling.sleepFor(RETRY_INTERVAL);
            }
            return new SavepointLock(channel);
        } catch (IOException | RuntimeException exception) {
            channel.close();
            throw exception;
        }
    }

    private static boolean tryLock(FileChannel channel, boolean isShared) throws IOException {
        try {
            return channel.tryLock(0, Long.MAX_VALUE, isShared) != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }
}
