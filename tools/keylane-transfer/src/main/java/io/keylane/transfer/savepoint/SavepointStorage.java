package io.keylane.transfer.savepoint;

import io.keylane.node.StartupException;
import io.keylane.storage.savepoint.SavedRunReader;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The files or objects of one savepoint, which need not exist. {@code toString} is the address as the operator wrote it. */
public abstract sealed class SavepointStorage permits SavepointDirectory, SavepointBucket {
    final SavepointAccess access;

    SavepointStorage(SavepointAccess access) {
        this.access = access;
    }

    /** Returns the address that is equal for all ways to name this storage on this machine. */
    public abstract SavepointAddress getCanonicalAddress() throws IOException;

    /** Deletes a complete or interrupted savepoint, but no run that another one needs. It fails if another command completes it meanwhile. */
    public abstract void deleteSavepoint() throws IOException;

    /** Resolves no symbolic link, whose target may differ between the machines of a {@link TransferGroup}. */
    abstract String getAbsoluteAddress();

    /** Returns the machine or server on which the canonical address is valid. */
    abstract String getHostName() throws IOException;

    /** Returns whether {@code hostName}, a result of {@link #getHostName} in another command, is this storage's. */
    boolean isOnHost(String hostName) throws IOException {
        return hostName.equals(getHostName());
    }

    /** Returns {@link io.keylane.coordinator.admin.SavepointLocation#directoryId}. */
    abstract String readDirectoryId();

    /** Returns whether nothing of the savepoint remains. */
    abstract boolean isMissing() throws IOException;

    /** Returns whether anything is at the savepoint's own address. */
    boolean hasFiles() throws IOException {
        return !isMissing();
    }

    abstract List<String> listChildNames() throws IOException;

    /** Returns the incomplete savepoints whose references would keep runs of this one after its rewrite. */
    public List<SavepointStorage> listIncompleteSharers() throws IOException {
        return List.of();
    }

    abstract SavepointStorage resolveChild(String name);

    /** Returns null if the savepoint is not complete. */
    abstract byte @Nullable [] readManifestBytes() throws IOException;

    /** Waits up to {@code timeout} for a command that has locked the savepoint for writing. */
    abstract SavepointLock lockForReading(Duration timeout) throws IOException;

    /** Waits up to {@code timeout} for a command that creates the savepoint. Such a command holds a pin, which {@code hasPin} reports. */
    void waitForWriter(Duration timeout, BooleanSupplier hasPin) throws IOException {
        lockForReading(timeout).close();
    }

    abstract SavedRunReader openRun(int shard, SavedRun run, DataKey key) throws IOException;

    /** Reads all of a run, and fails if it is damaged. {@code progressListener} gets the size of each page. */
    void verifyRun(int shard, SavedRun run, DataKey key, LongConsumer progressListener) throws IOException {
        AtomicLong offset = new AtomicLong();
        try (SavedRunReader reader = openRun(shard, run, key)) {
            reader.readPages((page, partIndex) ->
                    progressListener.accept(reader.getOffset() - offset.getAndSet(reader.getOffset())));
        }
    }

    /** Returns how many runs a command verifies at once. */
    int getReaderCount() throws IOException {
        return Runtime.getRuntime().availableProcessors();
    }

    /** Returns a value that is equal for the savepoints that share the stored bytes of a run. */
    abstract Object readRunIdentity(int shard, SavedRun run) throws IOException;

    abstract void checkRunSizes(SavepointRuns runs) throws IOException;

    /** Fails unless {@code runs}, which the stored manifest has, will remain as long as that manifest. */
    void checkRunsRetained(SavepointRuns runs) throws IOException {
        checkRunSizes(runs);
    }

    /** Refuses a storage that has more than an interrupted savepoint leaves. */
    abstract void prepareCreation() throws IOException;

    /** Starts a new savepoint, with the runs of an interrupted one and of {@code base}. */
    abstract SavepointUpdate.Creation beginCreation(@Nullable SavepointBase base) throws IOException;

    /** Starts the replacement of a complete savepoint. Its manifest must be read afterwards. */
    abstract SavepointUpdate beginUpdate(Duration lockTimeout) throws IOException;

    /** Refuses a base whose runs this storage cannot share. */
    abstract void checkBase(SavepointStorage base);

    /** Refuses {@code feature} in object storage. */
    abstract Path requireDirectory(String feature);

    StartupException createConcurrentWriteFailure() {
        return new StartupException(
                "%s was not deleted, because another command has written it meanwhile".formatted(this));
    }

    DataKey unwrapKey(@Nullable String wrappedKey) {
        return access.keys().unwrapKey(wrappedKey, this);
    }
}
