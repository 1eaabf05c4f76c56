package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.store.ShardPosition;
import io.keylane.store.StateStore;
import io.keylane.store.StateStores;
import io.keylane.store.StoreMemory;
import io.keylane.store.disk.FileStoreDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreProviderTest {
    @TempDir
    Path directory;

    @Test
    void keepsDataFileOfCorruptStoreIfReplacementFits() throws IOException {
        assertThat(quarantineStore(4096)).containsExactlyInAnyOrder("data", "manifest", "manifest.copy");
    }

    @Test
    void deletesDataFileOfCorruptStoreIfReplacementNeedsTheSpace() throws IOException {
        assertThat(quarantineStore(directory.toFile().getUsableSpace() / 2))
                .containsExactlyInAnyOrder("manifest", "manifest.copy");
    }

    @Test
    void countsStoredShardsWithoutOpeningStore() throws IOException {
        assertThat(StateStores.countStoredShards(directory)).isZero();
        try (StateStore store =
                StateStores.open(directory, new StoreMemory(4 << 20, 0), 1, new SimpleMeterRegistry())) {
            for (int shard = 0; shard < 3; shard++) {
                store.applySegment(shard, new ShardPosition(new CheckpointId(1, 1), 0), new byte[0]);
            }
            store.purgeShards(List.of(0L, 1L, 2L)).join();
        }
        assertThat(StateStores.countStoredShards(directory)).isEqualTo(3);

        Files.write(directory.resolve(FileStoreDisk.MANIFEST_NAME), new byte[] {1, 2});
        assertThat(StateStores.countStoredShards(directory)).isZero();
    }

    /** Replaces a store whose sparse data file has {@code dataBytes}, and returns the names of the files that are kept. */
    private List<String> quarantineStore(long dataBytes) throws IOException {
        Path storeDirectory = directory.resolve("store");
        var provider = new DirectoryStoreProvider(
                storeDirectory, new StoreMemory(4 << 20, 1 << 20), 0, 1, new SimpleMeterRegistry());
        provider.openStore().close();
        try (var file = new RandomAccessFile(
                storeDirectory.resolve(FileStoreDisk.DATA_FILE_NAME).toFile(), "rw")) {
            file.setLength(dataBytes);
        }

        provider.quarantineStore();

        try (StateStore replacement = provider.openStore();
                Stream<Path> paths = Files.walk(directory)) {
            assertThat(replacement.listShards()).isEmpty();
            return paths.filter(path -> Files.isRegularFile(path) && !path.startsWith(storeDirectory))
                    .map(path -> path.toFile().getName())
                    .toList();
        }
    }
}
