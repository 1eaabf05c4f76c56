package io.keylane.transfer.savepoint;

import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Moves runs from the storage nodes into one kind of {@link SavepointStorage}. Many threads call {@link #saveRun} at once. */
interface RunTransfer {
    int getStreamCount(int nodeCount);

    /**
     * Deletes the runs of earlier attempts that {@code pin} lacks. Only the command that began the creation calls this, for each pin and before
     * it registers that checkpoint, because those runs may have entries that were erased before it.
     */
    void beginAttempt(PinnedRuns pin) throws IOException;

    /**
     * Only the command that began the creation calls this, once the savepoint is registered. It shares only {@code runIds}, since the other runs
     * of the base may have erased entries, which an interrupted savepoint would keep. {@link #saveRun} passes shared objects to {@code objectVerifier}.
     */
    void shareBaseRuns(Set<Long> runIds, RunVerifier objectVerifier) throws IOException;

    default void beginShards() throws IOException {}

    /** Skips a run that the savepoint has already. Returns null if {@code replica} cannot provide it. */
    @Nullable
    SavedRun saveRun(PinnedReplica replica, RunSummary run) throws IOException;

    /** Makes the saved runs durable. */
    default void finishShards() throws IOException {}
}
