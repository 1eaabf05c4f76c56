package io.keylane.transfer.savepoint;

import io.keylane.node.StartupException;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.StateCatalog;
import io.keylane.transfer.load.StateSource;
import io.keylane.transfer.state.SavedSkip;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A complete savepoint of any format. */
public interface Savepoint extends StateSource {
    /** Checks the manifest and the size of each file. No command rewrites the savepoint until it is closed. */
    static Savepoint open(SavepointStorage storage) throws IOException {
        return open(storage, null);
    }

    /** With a {@code workDirectory}, each {@link TransferAssistant} of that directory takes a part of a restore. */
    static Savepoint open(SavepointStorage storage, @Nullable Path workDirectory) throws IOException {
        if (workDirectory != null) {
            storage.requireDirectory("--work-directory");
        }
        SavepointLock lock = storage.lockForReading(SavepointLock.DEFAULT_TIMEOUT);
        try {
            return openLocked(storage, workDirectory, lock);
        } catch (IOException | RuntimeException exception) {
            lock.close();
            throw exception;
        }
    }

    private static Savepoint openLocked(SavepointStorage storage, @Nullable Path workDirectory, SavepointLock lock)
            throws IOException {
        SavepointManifest manifest = SavepointManifest.readManifest(storage);
        if (manifest.findWrappedKey() == null && !storage.access.keys().isEmpty()) {
            throw new StartupException(
                    "%s is not encrypted, so --encryption-key cannot authenticate it. Omit that option if it was written without a key"
                            .formatted(storage));
        }
        SavepointRuns runs = manifest.runs();
        if (runs == null && workDirectory != null) {
            throw new StartupException(
                    "%s has format_version=1, which only one machine can restore. Omit --work-directory"
                            .formatted(storage));
        }
        return runs == null
                ? new SavepointSource(storage.requireDirectory("A savepoint with format_version=1"), manifest, lock)
                : new RunSavepoint(
                        new RunSource(storage, runs),
                        manifest,
                        manifest.computeChecksum(),
                        () -> SavepointManifest.readManifest(storage),
                        workDirectory,
                        lock);
    }

    static void checkFileSize(Path file, long expectedBytes) throws IOException {
        if (!Files.isRegularFile(file) || Files.size(file) != expectedBytes) {
            throw new StartupException("%s must be a file of %d bytes".formatted(file, expectedBytes));
        }
    }

    SavepointManifest getManifest();

    /** Reads all blocks, which verifies their checksums. */
    void verifyBlocks() throws IOException;

    @Override
    default List<SavedSkip> listSkips() {
        return getManifest().listSkips();
    }

    @Override
    default StateCatalog getCatalog() {
        return getManifest().catalog();
    }

    @Override
    default int getKeyGroupCount() {
        return getManifest().keyGroupWatermarks().length;
    }

    @Override
    default long[] getWatermarks(int keyGroupCount) {
        return getManifest().keyGroupWatermarks();
    }

    @Override
    default @Nullable EventTimeState getEventTime() {
        return getManifest().eventTime();
    }

    @Override
    default Map<String, List<Integer>> getFormerPartitionCounts() {
        return Objects.requireNonNullElse(getManifest().formerPartitionCounts(), Map.of());
    }
}
