package io.keylane.transfer.savepoint;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import org.jspecify.annotations.Nullable;

/**
 * What each process of one savepoint or restore must know.
 *
 * @param checkpoint the pinned one for a savepoint, and the one that the nodes wait for in a restore
 * @param address the savepoint's absolute address, which is the same on all machines, as is {@code baseAddress}
 * @param wrappedKey see {@link DataKey}
 * @param expiryLimit the comparison of replicas omits the entries that are expired at it
 * @param manifestChecksum identifies the savepoint of a restore, since another machine may have another one at {@code address}
 */
record TransferPlan(
        boolean isRestore,
        int jobId,
        CheckpointId checkpoint,
        Placement placement,
        String address,
        @Nullable String baseAddress,
        @Nullable String wrappedKey,
        String compressorVersion,
        long expiryLimit,
        long manifestChecksum) {}
