package io.keylane.engine.keyed;

import io.keylane.engine.collection.CollectionCache;
import io.keylane.engine.collection.CollectionId;
import io.keylane.engine.collection.RangeReader;
import io.keylane.engine.collection.ScanBudget;
import io.keylane.protocol.format.StorageKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Deletes the stored entries of a collection, after the last callback. Segments hold only deletes of single entries, so
 * it must find their keys.
 */
final class PendingClear {
    /** The heap size of an array's header and its reference. */
    private static final int KEY_OVERHEAD_BYTES = 32;

    private final ScanBudget.Reservation reservation;
    private final byte[] prefix;
    private final List<byte[]> storedKeys = new ArrayList<>();
    private final RangeReader reader;

    /** Starts to prefetch. */
    PendingClear(CollectionCache collections, ScanBudget.Reservation reservation, int shard, byte[] prefix) {
        this.reservation = reservation;
        this.prefix = prefix;
        CollectionId id = new CollectionId(shard, prefix);
        reader = new RangeReader(collections, id, new byte[0], Integer.MAX_VALUE, (key, cell) -> {
            storedKeys.add(key);
            reservation.addBytes(KEY_OVERHEAD_BYTES + key.length);
            return Integer.MAX_VALUE;
        });
        collections.prefetchEntries(id, Integer.MAX_VALUE);
    }

    /** Continues as {@link RangeReader#readEntries} does. It must be called until it returns true. */
    boolean writeDeletes(WriteSet writeSet, long watermark, Runnable onComplete) {
        if (!reader.readEntries(watermark, reservation, onComplete)) {
            return false;
        }
        // Each of these is a delete, or a write that followed the clearing.
        Map<byte[], byte[]> ownCells = writeSet.findCells(prefix, new byte[0]);
        for (byte[] key : storedKeys) {
            byte[] storageKey = StorageKeys.concatenate(prefix, key);
            if (!ownCells.containsKey(storageKey)) {
                writeSet.addDelete(storageKey);
            }
        }
        return true;
    }
}
