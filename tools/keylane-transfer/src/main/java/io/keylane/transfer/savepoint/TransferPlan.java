package io.keylane.transfer.savepoint;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What each process of one savepoint or restore must know.
 *
 * @param checkpoint the pinned one for a savepoint, and the one that the nodes wait for in a restore
 * @param directory the savepoint's absolute path, which is the same on all machines, as is {@code baseDirectory}
 * @param expiryLimit the comparison of replicas omits the entries that are expired at it
 */
record TransferPlan(
        boolean isRestore,
        int jobId,
        CheckpointId checkpoint,
        Placement placement,
        Path directory,
        @Nullable Path baseDirectory,
        String compressorVersion,
        long expiryLimit) {
    TransferPlan {
        directory = directory.toAbsolutePath();
        baseDirectory = baseDirectory == null ? null : baseDirectory.toAbsolutePath();
    }
}
