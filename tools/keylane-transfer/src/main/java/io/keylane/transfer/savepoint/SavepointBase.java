package io.keylane.transfer.savepoint;

import io.keylane.node.StartupException;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An earlier savepoint, whose runs a new one shares. */
record SavepointBase(SavepointStorage storage, SavepointRuns runs) {
    static SavepointBase readBase(SavepointStorage storage) throws IOException {
        return new SavepointBase(
                storage,
                Objects.requireNonNullElse(
                        SavepointManifest.readManifest(storage).runs(), SavepointRuns.NONE));
    }

    /** Returns the base of a savepoint in {@code storage}, or null if that needs another data key, and so a copy of all runs. */
    static @Nullable SavepointBase selectBase(SavepointStorage storage, SavepointStorage baseStorage)
            throws IOException {
        SavepointBase base = readBase(baseStorage);
        storage.checkBase(baseStorage);
        String wrappedKey = baseStorage.unwrapKey(base.runs.wrappedKey()).wrappedKey();
        if (baseStorage.access.keys().canShareRuns(wrappedKey)) {
            return base;
        } else if (wrappedKey == null) {
            throw new StartupException(
                    "%s is not encrypted, so it cannot be the base of an encrypted savepoint".formatted(baseStorage));
        }
        System.err.printf(
                "%s has the data key of another --encryption-key or an earlier release, so all runs are copied with a new one.%n",
                baseStorage);
        return null;
    }
}
