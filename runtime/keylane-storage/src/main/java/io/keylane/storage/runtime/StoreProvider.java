package io.keylane.storage.runtime;

import io.keylane.store.StateStore;
import java.io.IOException;

/** Opens a node's store, at the start and again after each failure. Methods may block. */
public interface StoreProvider {
    StateStore openStore();

    /** Moves the files of the closed, corrupt store aside without deleting them, so that the next store is empty. */
    void quarantineStore() throws IOException;
}
