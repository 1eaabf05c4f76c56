package io.keylane.transfer.savepoint;

import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntFunction;

/** One command's change of a savepoint. Readers see none of it before {@link #commitManifest}. */
interface SavepointUpdate extends Closeable {
    /** The update that writes a savepoint's first manifest. {@code transfer} saves the runs of the storage nodes. */
    record Creation(SavepointUpdate update, DataKey key, RunTransfer transfer) implements Closeable {
        @Override
        public void close() throws IOException {
            update.close();
        }
    }

    /** Another command has replaced the manifest since the update began. */
    final class ConflictException extends IOException {
        private static final long serialVersionUID = 1;

        ConflictException(Object savepoint) {
            super("Another command has written %s meanwhile".formatted(savepoint));
        }
    }

    /** Saves a run of this process. {@code pageReader} returns the page that starts at a part index. */
    SavedRun writeRun(int shard, RunSummary run, DataKey key, IntFunction<RunPage> pageReader) throws IOException;

    /** Returns a new path for temporary files, which hold unencrypted state. */
    Path createTemporaryDirectory(DataKey key) throws IOException;

    /** Checks the sizes of the runs of {@code manifest}, stores it, and deletes the runs that are no longer needed. */
    void commitManifest(SavepointManifest manifest) throws IOException;
}
