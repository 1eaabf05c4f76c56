package io.keylane.transfer.load;

import io.keylane.protocol.CheckpointId;
import io.keylane.transfer.editor.ShardEntries;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Provides the entries of an import in a fixed sequence of batches, so that an interrupted import can continue. */
public interface ImportSource extends StateSource {
    /** A batch ends with the first block that reaches this size. */
    int BATCH_BYTES = 16 << 20;

    int MAX_EPOCHS_IN_FLIGHT = 4;

    /**
     * The entries of one epoch.
     *
     * @param progress identifies the position after them, and all input before it
     * @param fraction the part of the input that has been read
     */
    record Batch(ShardEntries entries, String progress, double fraction, long inputBytes) {}

    /** Returns null at the end. Malformed input throws a {@code StartupException} that names its location. */
    @Nullable
    Batch readBatch() throws IOException;

    @Override
    default void loadState(ImportSession session) throws IOException {
        ArrayDeque<CompletableFuture<CheckpointId>> commits = new ArrayDeque<>();
        for (Batch batch = readBatch(); batch != null; batch = readBatch()) {
            Map<Integer, byte[]> entries = batch.entries().takeEntries();
            String progress = batch.progress();
            commits.addLast(session.submitCommit(editor -> editor.writeEpoch(entries, progress)));
            if (commits.size() == MAX_EPOCHS_IN_FLIGHT) {
                session.awaitStep(commits.removeFirst());
            }
            session.progress().recordProgress(batch.fraction(), batch.inputBytes());
        }
        for (CompletableFuture<CheckpointId> commit : commits) {
            session.awaitStep(commit);
        }
    }
}
