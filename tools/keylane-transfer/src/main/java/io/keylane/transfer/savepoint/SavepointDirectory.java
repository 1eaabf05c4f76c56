package io.keylane.transfer.savepoint;

import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.savepoint.SavedRunReader;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A savepoint in a directory, which has its manifest and a {@link RunFile} for each run. */
final class SavepointDirectory extends SavepointStorage {
    private final Path directory;

    SavepointDirectory(Path directory, SavepointAccess access) {
        super(access);
        this.directory = directory;
    }

    Path getPath() {
        return directory;
    }

    @Override
    public SavepointAddress getCanonicalAddress() throws IOException {
        return new SavepointAddress(directory.toFile().getCanonicalPath());
    }

    @Override
    String getAbsoluteAddress() {
        return directory.toAbsolutePath().toString();
    }

    @Override
    String getHostName() {
        try {
            return InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException exception) {
            // The message starts with the name that does not resolve.
            return String.valueOf(exception.getMessage()).split(":", 2)[0];
        }
    }

    /** No command changes the lock file after its creation. */
    @Override
    String readDirectoryId() {
        return PrivateFiles.readFileId(directory.resolve(SavepointLock.FILE_NAME));
    }

    @Override
    boolean isMissing() {
        return Files.notExists(directory);
    }

    @Override
    List<String> listChildNames() throws IOException {
        return isMissing()
                ? List.of()
                : listFiles().stream()
                        .filter(Files::isDirectory)
                        .map(child -> child.getFileName().toString())
                        .toList();
    }

    @Override
    SavepointStorage resolveChild(String name) {
        return new SavepointDirectory(directory.resolve(name), access);
    }

    @Override
    byte @Nullable [] readManifestBytes() throws IOException {
        SavepointEraser.finishErasure(directory);
        Path file = directory.resolve(SavepointManifest.FILE_NAME);
        return Files.isRegularFile(file) ? Files.readAllBytes(file) : null;
    }

    @Override
    SavepointLock lockForReading(Duration timeout) throws IOException {
        return SavepointEraser.lockForReading(directory, timeout);
    }

    @Override
    SavedRunReader openRun(int shard, SavedRun run, DataKey key) throws IOException {
        return RunFile.openFile(RunFile.getPath(directory, shard, run.parseId()), run.parseId(), key);
    }

    /** Hard links have the same file key. */
    @Override
    Object readRunIdentity(int shard, SavedRun run) throws IOException {
        Path file = RunFile.getPath(directory, shard, run.parseId());
        return Objects.requireNonNullElse(
                Files.readAttributes(file, BasicFileAttributes.class).fileKey(), file);
    }

    @Override
    void checkRunSizes(SavepointRuns runs) throws IOException {
        for (Map.Entry<Path, Long> file : runs.listFiles(directory).entrySet()) {
            Savepoint.checkFileSize(file.getKey(), file.getValue());
        }
    }

    @Override
    void prepareCreation() throws IOException {
        if (Files.isRegularFile(directory)) {
            throw new StartupException("%s is a file, expected a new or empty directory".formatted(directory));
        }
        PrivateFiles.createDirectory(directory);
        for (Path file : listFiles()) {
            if (!isFileOfInterruptedSavepoint(file)) {
                throw new StartupException(
                        "%s must be a new or empty directory, but it has %s".formatted(directory, file.getFileName()));
            }
        }
    }

    private static boolean isFileOfInterruptedSavepoint(Path file) {
        return RunFile.isRunFile(file)
                || PrivateFiles.isTemporaryFile(file)
                || file.endsWith(SavepointLock.FILE_NAME)
                || file.endsWith(CreationFence.KEY_FILE_NAME);
    }

    @Override
    SavepointUpdate.Creation beginCreation(@Nullable SavepointBase base) throws IOException {
        SavepointUpdate update = lockForCreation();
        try {
            // The lock's previous holder may have completed a savepoint.
            prepareCreation();
            for (Path file : listFiles()) {
                if (PrivateFiles.isTemporaryFile(file)) {
                    Files.delete(file);
                }
            }
            DataKey key = access.keys()
                    .selectKey(
                            base == null
                                    ? CreationFence.readWrappedKey(directory)
                                    : base.runs().wrappedKey());
            CreationFence.storeKey(directory, key);
            Path baseDirectory = base == null ? null : base.storage().requireDirectory("--base");
            return new SavepointUpdate.Creation(update, key, new RunDownloader(directory, baseDirectory, key, true));
        } catch (IOException | RuntimeException exception) {
            update.close();
            throw exception;
        }
    }

    private SavepointUpdate lockForCreation() throws IOException {
        while (true) {
            try {
                return beginUpdate(SavepointLock.DEFAULT_TIMEOUT);
            } catch (NoSuchFileException deletedMeanwhile) {
                if (!isMissing()) {
                    throw deletedMeanwhile;
                }
                prepareCreation();
            }
        }
    }

    @Override
    SavepointUpdate beginUpdate(Duration lockTimeout) throws IOException {
        SavepointLock lock = SavepointLock.lockForWriting(directory, lockTimeout);
        try {
            SavepointEraser.movePendingFiles(directory);
            return new Update(lock);
        } catch (IOException exception) {
            lock.close();
            throw exception;
        }
    }

    @Override
    void checkBase(SavepointStorage base) {
        base.requireDirectory("The base of a savepoint in a directory");
    }

    @Override
    Path requireDirectory(String feature) {
        return directory;
    }

    @Override
    public void deleteSavepoint() throws IOException {
        if (isMissing()) {
            return;
        }
        for (Path file : listFiles()) {
            if (!isFileOfInterruptedSavepoint(file)
                    && !ShardFile.isShardFile(file)
                    && !file.endsWith(SavepointManifest.FILE_NAME)
                    && !file.endsWith(SavepointEraser.PENDING_DIRECTORY)) {
                throw new StartupException("Nothing was deleted: %s has %s, which belongs to no savepoint"
                        .formatted(directory, file.getFileName()));
            }
        }
        Path manifestFile = directory.resolve(SavepointManifest.FILE_NAME);
        boolean wasComplete = Files.exists(manifestFile);
        try (var unused = SavepointLock.lockForWriting(directory, SavepointLock.DEFAULT_TIMEOUT)) {
            if (!wasComplete && Files.exists(manifestFile)) {
                throw createConcurrentWriteFailure();
            }
            PrivateFiles.deleteRecursively(directory.resolve(SavepointEraser.PENDING_DIRECTORY));
            Files.deleteIfExists(manifestFile);
            for (Path file : listFiles()) {
                if (!file.endsWith(SavepointLock.FILE_NAME)) {
                    Files.deleteIfExists(file);
                }
            }
            // Last, because the next command can start once it is gone.
            Files.delete(directory.resolve(SavepointLock.FILE_NAME));
        }
        try {
            // NFS keeps an entry for the lock's file while that is open.
            Files.deleteIfExists(directory);
        } catch (DirectoryNotEmptyException exception) {
            if (Files.exists(directory.resolve(SavepointLock.FILE_NAME))) {
                throw createConcurrentWriteFailure();
            }
            throw exception;
        }
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            // The root of an ext4 volume is never empty.
            return files.filter(file -> !file.endsWith("lost+found")).toList();
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    private final class Update implements SavepointUpdate {
        private final SavepointLock lock;

        Update(SavepointLock lock) {
            this.lock = lock;
        }

        @Override
        public SavedRun writeRun(int shard, RunSummary run, DataKey key, IntFunction<RunPage> pageReader)
                throws IOException {
            return RunFileWriter.writeRun(directory, shard, run, key, pageReader);
        }

        @Override
        public Path createTemporaryDirectory(DataKey key) throws IOException {
            if (key.wrappedKey() != null) {
                return TemporaryStore.createLocalDirectory();
            }
            Path pending = directory.resolve(SavepointEraser.PENDING_DIRECTORY);
            PrivateFiles.deleteRecursively(pending);
            PrivateFiles.createDirectory(pending);
            return pending;
        }

        @Override
        public void commitManifest(SavepointManifest manifest) throws IOException {
            SavepointRuns runs = Objects.requireNonNull(manifest.runs());
            // An assistant may have written to a local directory with the same path.
            checkRunSizes(runs);
            PrivateFiles.forcePath(directory);
            manifest.writeManifest(SavepointDirectory.this);
            Files.deleteIfExists(directory.resolve(CreationFence.KEY_FILE_NAME));
            // The manifest fences the later files of a paused assistant.
            runs.deleteOtherFiles(directory);
        }

        @Override
        public void close() throws IOException {
            lock.close();
        }
    }
}
