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
            assertThat(running).exists();
        }
        assertThat(running).doesNotExist();
    }

    @Test
    void keepsEntriesInNoFileThatOutlivesItsProcess(@TempDir Path parent) throws IOException {
        var storage =
                new SavepointDirectory(parent.resolve("savepoint"), TestSavepoints.createEncryptedAccess(parent, 1));
        SavepointRuns runs = TestSavepoints.createSavepoint(storage, null, TestSavepoints.createRun("key"))
                .runs();
        Path directory = TemporaryStore.createDirectory(parent);

        try (var store = new TemporaryStore(directory)) {
            store.loadShard(new RunSource(storage, runs), 0);

            assertThat(directory).isEmptyDirectory();
        }
    }
}
