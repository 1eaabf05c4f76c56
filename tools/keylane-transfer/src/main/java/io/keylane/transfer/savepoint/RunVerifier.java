package io.keylane.transfer.savepoint;

import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;

/** Reads the saved runs on which an increment or a schedule relies. Thread-safe. */
public abstract class RunVerifier {
    /** Reads in this process. */
    static final RunVerifier LOCAL = new RunVerifier() {};

    RunVerifier() {}

    /** Returns how many runs to verify at once. */
    int getStreamCount(SavepointStorage storage) throws IOException {
        return storage.getReaderCount();
    }

    /** Fails unless all of {@code run} was read and is intact. */
    void verifyRun(SavepointStorage storage, int shard, SavedRun run, DataKey key) throws IOException {
        storage.verifyRun(shard, run, key, byteCount -> {});
    }
}
