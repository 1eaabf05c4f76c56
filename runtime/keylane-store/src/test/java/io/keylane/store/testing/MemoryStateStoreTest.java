package io.keylane.store.testing;

import io.keylane.store.StateStore;
import io.keylane.store.StateStoreContract;
import java.nio.file.Path;

class MemoryStateStoreTest extends StateStoreContract {
    private final MemoryStateStore store = new MemoryStateStore();

    @Override
    protected StateStore openStore(Path storeDirectory) {
        store.simulateCrash();
        return store;
    }
}
