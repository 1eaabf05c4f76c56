package io.keylane.engine.keyed;

import io.keylane.engine.collection.CollectionId;
import io.keylane.engine.collection.RangeReader;
import io.keylane.engine.collection.ScanBudget;
import io.keylane.protocol.format.StorageKeys;

/**
 * Deletes the stored entries of a collection, after the last callback. Segments hold only deletes of single entries, so
 * it must find their keys.
 */
final class PendingClear {
    private final ScanBudget.Reservation reservation;
    private final WriteSet writeSet;
    private final FunctionServices services;
    private final Invocation invocation;
    private final StoredDeletes deletes;
    private final RangeReader reader;

    /** Starts to prefetch. */
    PendingClear(
            FunctionServices services,
            ScanBudget.Reservation reservation,
            WriteSet writeSet,
            Invocation invocation,
            byte[] prefix) {
        this.reservation = reservation;
        this.writeSet = writeSet;
        this.services = services;
        this.invocation = invocation;
        deletes = writeSet.createStoredDeletes(prefix);
        CollectionId id = new CollectionId(invocation.key.shard, prefix);
        reader = new RangeReader(
                services.collections, id, new byte[0], Integer.MAX_VALUE, (key, cell) -> addDelete(key));
        services.collections.prefetchEntries(id, Integer.MAX_VALUE);
    }

    /**
     * Continues as {@link RangeReader#readEntries} does. It must be called until it returns true. It ends early if the deletes
     * exceed a limit, which stays exceeded, so that the checks after the last callback throw.
     */
    boolean writeDeletes(long watermark, Runnable onComplete) {
        return reader.readEntries(watermark, reservation, onComplete);
    }

    private int addDelete(byte[] key) {
        reservation.addBytes(writeSet.addStoredDelete(deletes, StorageKeys.concatenate(deletes.prefix, key)));
        boolean mayGrow = writeSet.getStoredDeleteBytes() <= services.budget.getMaxWriteBytes()
                && writeSet.tryReserveMemory(services.largeRecords, invocation);
        return mayGrow ? Integer.MAX_VALUE : 0;
    }
}
