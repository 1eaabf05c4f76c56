package io.keylane.store.disk;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.flushShard;
import static io.keylane.store.StoreFixtures.readValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.store.StateStore;
import io.keylane.store.StoreException;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.lsm.LsmStateStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileStoreDiskTest {
    @Test
    void confinesReadErrorToShardThatCanBeReplaced(@TempDir Path directory) throws IOException {
        FileStoreDisk disk = new FileStoreDisk(directory);
        try (StateStore store = LsmStateStore.open(disk, 4 << 20, new SimpleMeterRegistry())) {
            writeValue(store, 0, "old");
            writeValue(store, 1, "other");

            // As for an unreadable sector, the read system call fails on the channel of a directory.
            disk.openReadChannel(directory);
            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() -> readValue(store, 0, "key"))
                    .withCauseInstanceOf(IOException.class)
                    .matches(StoreException::isCorruption);
            assertThat(store.purgeShards(List.of(0L)).join()).isFalse();
            disk.openReadChannel(directory.resolve(FileStoreDisk.DATA_FILE_NAME));

            assertThat(store.isDamaged(0)).isTrue();
            assertThat(readValue(store, 1, "key")).isEqualTo("other");
            store.deleteShard(0);
            writeValue(store, 0, "new");
            assertThat(readValue(store, 0, "key")).isEqualTo("new");
        }
    }

    @Test
    void writesManifestsOverSpaceThatPreviousOnesReserved(@TempDir Path directory) throws IOException {
        try (FileStoreDisk disk = new FileStoreDisk(directory)) {
            disk.replaceManifest(new byte[20_000]);
            for (int length : List.of(22_000, 10)) {
                byte[] manifest = new byte[length];
                Arrays.fill(manifest, (byte) length);
                Path link = Files.createLink(directory.resolve("link-" + length), directory.resolve("manifest.tmp"));
                assertThat(Files.size(link)).isGreaterThan(length);

                disk.replaceManifest(manifest);

                assertThat(disk.readManifests()).containsExactly(manifest, manifest);
                assertThat(Files.isSameFile(link, directory.resolve("manifest")))
                        .isTrue();
            }
        }
    }

    @Test
    void keepsBothManifestsIfOneCannotBeWritten(@TempDir Path directory) throws IOException {
        byte[] manifest = {1};
        try (FileStoreDisk disk = new FileStoreDisk(directory)) {
            disk.replaceManifest(manifest);
            // As on a full disk, the write of the second copy fails.
            Files.delete(directory.resolve("manifest.copy.tmp"));
            Files.createDirectory(directory.resolve("manifest.copy.tmp"));

            assertThatExceptionOfType(StoreException.class).isThrownBy(() -> disk.replaceManifest(new byte[] {2}));

            assertThat(disk.readManifests()).containsExactly(manifest, manifest);
        }
    }

    private static void writeValue(StateStore store, long shard, String value) {
        store.applySegment(
                shard, createPosition(1), new Segment().put("key", value).encode());
        flushShard(store, shard);
    }
}
