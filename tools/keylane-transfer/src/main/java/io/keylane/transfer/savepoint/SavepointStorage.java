package io.keylane.transfer.savepoint;

import io.keylane.storage.savepoint.SavedRunReader;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The files or objects of one savepoint, which need not exist. {@code toString} is the address as the operator wrote it. */
public abstract sealed class SavepointStorage permits SavepointDirectory, SavepointBucket {
    final SavepointAccess access;

    SavepointStorage(SavepointAccess access) {
        this.access = access;
    }

    /** Returns the address that is equal for all ways to name this storage on this machine. */
    public abstract SavepointAddress getCanonicalAddress() throws IOException;

    /** Deletes a complete or interrupted savepoint, but no run that another one needs. */
    public abstract void deleteSavepoint() throws IOException;

    /** Resolves no symbolic link, whose target may differ between the machines of a {@link TransferGroup}. */
    abstract String getAbsoluteAddress();

    /** Returns the machine or server on which the canonical address is valid. */
    abstract String getHostName() throws IOException;

    /** Returns {@link io.keylane.coordinator.admin.SavepointLocation#directoryId}. */
    abstract String readDirectoryId();

    /** Returns whether nothing of the savepoint remains. */
    abstract boolean isMissing() throws IOException;

    abstract List<String> listChildNames() throws IOException;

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

    abstract void checkRunSizes(SavepointRuns runs) throws IOException;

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

    DataKey unwrapKey(@Nullable String wrappedKey) {
        return access.keys().unwrapKey(wrappedKey, this);
    }
}
