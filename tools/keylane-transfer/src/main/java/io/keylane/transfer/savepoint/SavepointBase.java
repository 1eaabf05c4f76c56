package io.keylane.transfer.savepoint;

import io.keylane.node.StartupException;
import java.io.IOException;
import java.util.Objects;

/** An earlier savepoint, whose runs a new one shares. */
record SavepointBase(SavepointStorage storage, SavepointRuns runs) {
    static SavepointBase readBase(SavepointStorage storage) throws IOException {
        return new SavepointBase(
                storage,
                Objects.requireNonNullElse(
                        SavepointManifest.readManifest(storage).runs(), SavepointRuns.NONE));
    }

    void checkEncryption() {
        if (storage.unwrapKey(runs.wrappedKey()).wrappedKey() == null
                && !storage.access.keys().canShareRuns(null)) {
            throw new StartupException(
                    "%s is not encrypted, so it cannot be the base of an encrypted savepoint".formatted(storage));
        }
    }
}
