package io.keylane.store;

import io.keylane.store.disk.FileStoreDisk;
import io.keylane.store.disk.StoreDisk;
import io.keylane.store.disk.UnlinkedStoreDisk;
import io.keylane.store.lsm.LsmStateStore;
import io.keylane.store.lsm.core.Manifest;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Opens the production store. */
public final class StateStores {
    private StateStores() {}

    /**
     * Opens or creates a store that owns {@code directory}.
     *
     *
     * @param hashSeed for the key hashes of a new store; stores can share runs only if they have the same
     * @throws StoreException if the directory is unusable or its data is corrupt
     */
    public static StateStore open(Path directory, StoreMemory memory, long hashSeed, MeterRegistry meters) {
        return openStore(new FileStoreDisk(directory), memory, hashSeed, meters);
    }

    /** Changes nothing in {@code directory}. Returns 0 if it has no store, or one whose first manifest is unreadable. */
    public static int countStoredShards(Path directory) {
        try {
            return Manifest.decode(Files.readAllBytes(directory.resolve(FileStoreDisk.MANIFEST_NAME)))
                    .shards()
                    .size();
        } catch (IOException | RuntimeException unreadable) {
            // Opening the store repairs or reports that.
            return 0;
        }
    }

    /** Creates a store whose data uses the file system of {@code directory}, and vanishes when it is closed or its process ends. */
    public static StateStore createTemporary(Path directory, StoreMemory memory, long hashSeed, MeterRegistry meters)
            throws IOException {
        return openStore(new UnlinkedStoreDisk(directory), memory, hashSeed, meters);
    }

    private static StateStore openStore(StoreDisk disk, StoreMemory memory, long hashSeed, MeterRegistry meters) {
        return LsmStateStore.open(disk, memory, hashSeed, StoreSizes.DEFAULT, StoreRuntime.createThreaded(), meters);
    }
}
