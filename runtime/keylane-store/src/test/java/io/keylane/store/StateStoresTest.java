package io.keylane.store;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;

class StateStoresTest extends StateStoreContract {
    @Override
    protected StateStore openStore(Path storeDirectory) {
        return StateStores.open(storeDirectory, new StoreMemory(4 << 20, 1 << 20), 1, new SimpleMeterRegistry());
    }
}
