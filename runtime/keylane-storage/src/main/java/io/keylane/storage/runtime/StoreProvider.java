package io.keylane.storage.runtime;

import io.keylane.protocol.DiskUsage;
import io.keylane.store.StateStore;
import java.io.IOException;

/** Opens a node's store, at the start and again after each failure. Methods may block. */
public interface StoreProvider {
    StateStore openStore();

    /** Requires an open store. */
    default DiskUsage measureDiskUsage() {
        return DiskUsage.UNKNOWN;
    }

    /** Returns the shards for which the store has the memory, or 0 if it has no limit. It does not block. */
    default int getMaxShardCount() {
        return 0;
    }

    /** Removes the closed store, which cannot be opened, so that the next one is empty and has space to be rebuilt. */
    void quarantineStore() throws IOException;

    /** Deletes all data that the node has quarantined, since it may hold erased entries. */
    default void deleteQuarantinedData() {}
}
