package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryStoreTest {
    @Test
    void deletesStoreOfKilledCommandButNotOfRunningOne(@TempDir Path parent) throws IOException {
        Path running = TemporaryStore.createDirectory(parent);
        try (var unused = new TemporaryStore(running)) {
            Path killed = TemporaryStore.createDirectory(parent);
            Files.createFile(killed.resolve(SavepointLock.FILE_NAME));
            Files.createFile(killed.resolve("data"));

            TemporaryStore.createDirectory(parent);

            assertThat(killed).doesNotExist();
            assertThat(running).isNotEmptyDirectory();
        }
        assertThat(running).doesNotExist();
    }
}
