package io.keylane.transfer.savepoint;

import io.keylane.storage.savepoint.SavedRunReader;
import java.io.IOException;

/** The runs of a savepoint, with what is needed to read them. */
record RunSource(SavepointStorage storage, SavepointRuns runs, DataKey key) {
    RunSource(SavepointStorage storage, SavepointRuns runs) {
        this(storage, runs, storage.unwrapKey(runs.wrappedKey()));
    }

    SavedRunReader openRun(int shard, long runId) throws IOException {
        return storage.openRun(shard, runs.getRun(shard, runId), key);
    }
}
