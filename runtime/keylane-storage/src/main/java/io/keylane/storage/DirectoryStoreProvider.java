package io.keylane.storage;

import io.keylane.node.Quarantine;
import io.keylane.protocol.DiskUsage;
import io.keylane.storage.runtime.StoreProvider;
import io.keylane.store.StateStore;
import io.keylane.store.StateStores;
import io.keylane.store.StoreMemory;
import io.keylane.store.disk.FileStoreDisk;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the production store in {@code directory}. */
record DirectoryStoreProvider(
        Path directory, StoreMemory memory, int maxShardCount, long hashSeed, MeterRegistry meters)
        implements StoreProvider {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryStoreProvider.class);

    @Override
    public StateStore openStore() {
        return StateStores.open(directory, memory, hashSeed, meters);
    }

    @Override
    public int getMaxShardCount() {
        return maxShardCount;
    }

    /** The store reuses the free extents of its data file. */
    @Override
    public DiskUsage measureDiskUsage() {
        long usedBytes =
                (long) meters.get("keylane.store.disk.used.bytes").gauge().value();
        long fileBytes =
                (long) meters.get("keylane.store.disk.file.bytes").gauge().value();
        return new DiskUsage(usedBytes, directory.toFile().getUsableSpace() + Math.max(0, fileBytes - usedBytes));
    }

    @Override
    public void quarantineStore() throws IOException {
        FileStoreDisk.deleteReservedFiles(directory);
        if (!Quarantine.hasSpaceFor(directory)) {
            // Without a manifest, which holds the locations and checksum salts, nothing can read the data file.
            LOGGER.error(
                    "Deleting the data file of the corrupt store in {}: its replacement needs the space", directory);
            Files.deleteIfExists(directory.resolve(FileStoreDisk.DATA_FILE_NAME));
        }
        Path parent = Files.createTempDirectory(directory.resolveSibling(""), Quarantine.DIRECTORY_PREFIX);
        Path target = Files.move(directory, parent.resolve(directory.getFileName()));
        LOGGER.error("Moved the corrupt store to {}. Delete it when no shard is under-replicated", target);
    }

    @Override
    public void deleteQuarantinedData() {
        try {
            Quarantine.deleteDirectories(directory.resolveSibling(""));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
