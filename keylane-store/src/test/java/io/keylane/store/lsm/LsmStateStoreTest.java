package io.keylane.store.lsm;

import io.keylane.store.StateStore;
import io.keylane.store.StateStoreContract;
import io.keylane.store.disk.FileStoreDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;

class LsmStateStoreTest extends StateStoreContract {
    @Override
    protected StateStore openStore(Path storeDirectory) {
        return LsmStateStore.open(new FileStoreDisk(storeDirectory), 1 << 20, new SimpleMeterRegistry());
    }
}
