package io.keylane.engine.keyed;

import io.keylane.engine.collection.CollectionId;
import io.keylane.engine.collection.KeyRange;
import io.keylane.engine.collection.RangeReader;
import io.keylane.engine.collection.ScanBudget;
import io.keylane.protocol.format.StorageKeys;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the stored entries of a collection or of a range, after the last callback. It scans their keys, because a prefix
 * delete would delay the other shards of each replica. Only a collection whose deletes exceed the memory of one record gets one.
 */
final class PendingClear {
    private final ScanBudget.Reservation reservation;
    private final WriteSet writeSet;
    private final FunctionServices services;
    private final Invocation invocation;
    private final byte[] prefix;

    /** Null for a range, whose deletes the caches must keep one by one, like any other write. */
    private final @Nullable StoredDeletes deletes;

    private final RangeReader reader;

    /** Starts to prefetch. {@code range} is null for the whole collection. */
    PendingClear(
            FunctionServices services,
            ScanBudget.Reservation reservation,
            WriteSet writeSet,
            Invocation invocation,
            byte[] prefix,
            @Nullable KeyRange range) {
        this.prefix = prefix;
        this.reservation = reservation;
        this.writeSet = writeSet;
        this.services = services;
        this.invocation = invocation;
        deletes = range == null ? writeSet.createStoredDeletes(prefix) : null;
        CollectionId id = new CollectionId(invocation.key.shard, prefix);
        reader = new RangeReader(
                services.collections,
                id,
                Objects.requireNonNullElse(range, KeyRange.ALL),
                false,
                Integer.MAX_VALUE,
                (key, cell) -> addDelete(key));
        reader.prefetchEntries();
    }

    /**
     * Continues as {@link RangeReader#readEntries} does. It must be called until it returns true. It ends early with a prefix
     * delete, or if the deletes exceed a limit, which stays exceeded, so that the checks after the last callback throw.
     */
    boolean writeDeletes(long watermark, Runnable onComplete) {
        return (deletes == null && writeSet.isCleared(prefix))
                || reader.readEntries(watermark, reservation, onComplete);
    }

    private int addDelete(byte[] key) {
        byte[] storageKey = StorageKeys.concatenate(prefix, key);
        if (deletes != null) {
            reservation.addBytes(writeSet.addStoredDelete(deletes, storageKey));
        } else if (!writeSet.tryAddRangeDelete(storageKey, services.budget)) {
            return 0;
        }
        writeSet.limitStoredDeletes(services.budget.getMaxWriteBytes());
        boolean needsKeys = writeSet.tryReserveMemory(services.largeRecords, invocation)
                && (deletes == null || !deletes.isPrefixDelete);
        return needsKeys ? Integer.MAX_VALUE : 0;
    }
}
