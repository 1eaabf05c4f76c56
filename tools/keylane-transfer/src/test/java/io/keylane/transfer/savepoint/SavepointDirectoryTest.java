package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.node.PrivateFiles;
import io.keylane.protocol.Placement;
import io.keylane.transfer.savepoint.TestSavepoints.TestRun;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overlaps commands on one directory. */
class SavepointDirectoryTest {
    private static final TestRun RUN = TestSavepoints.createRun("key");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludesAssistantOfCommandWithOtherDataKey(boolean wasEncrypted) throws IOException {
        Path path = directory.resolve("savepoint");
        var killed = new SavepointDirectory(
                path, wasEncrypted ? TestSavepoints.createEncryptedAccess(directory, 1) : SavepointAccess.LOCAL);
        var repeated = new SavepointDirectory(path, TestSavepoints.createEncryptedAccess(directory, 2));
        long runId = RUN.summary().runId();
        Path file = RunFile.getPath(path, 0, runId);
        SavepointUpdate.Creation killedCreation = killed.beginCreation(null);
        killedCreation.close();

        try (RunFileWriter paused = RunFileWriter.createFenced(file, runId, killedCreation.key(), null);
                SavepointUpdate.Creation creation = repeated.beginCreation(null)) {
            assertThat(path).isDirectoryNotContaining(RunFile::isPartialFile);
            SavepointManifest manifest =
                    TestSavepoints.saveRuns(repeated, creation, TestSavepoints.INSTANCE_ID, 1, List.of(RUN));
            paused.appendPage(RUN.page());
            assertThatThrownBy(paused::finishFile).isInstanceOf(NoSuchFileException.class);
            assertThatThrownBy(() -> RunFileWriter.createFenced(file, runId, killedCreation.key(), null))
                    .isInstanceOf(NoSuchFileException.class);
            creation.update().commitManifest(manifest);
        }

        assertThat(TestSavepoints.restoreKeys(repeated)).containsExactly("key");
    }

    @Test
    void deletesOnlyOutdatedRunsOfEarlierAttemptBeforeItCopies() throws IOException {
        Path path = directory.resolve("savepoint");
        var storage = new SavepointDirectory(path, SavepointAccess.LOCAL);
        long runId = RUN.summary().runId();
        List<Path> partialFiles = new ArrayList<>();
        try (SavepointUpdate.Creation creation = storage.beginCreation(null)) {
            TestSavepoints.saveRuns(
                    storage, creation, TestSavepoints.INSTANCE_ID, 1, List.of(RUN, TestSavepoints.createRun("erased")));
            for (long partialRunId : List.of(runId + 1, runId + 2)) {
                partialFiles.add(Files.createFile(
                        RunFile.createPartialPath(RunFile.getPath(path, 0, partialRunId), DataKey.NONE)));
            }
        }

        try (SavepointUpdate.Creation repeated = storage.beginCreation(null)) {
            repeated.transfer().beginAttempt(new TestSavepoints.TestPin(1, Set.of(runId, runId + 1)));
        }

        assertThat(RunFile.listFiles(path, file -> true))
                .containsExactlyInAnyOrder(RunFile.getPath(path, 0, runId), partialFiles.get(0));
    }

    /** The first pin has failed before the small run was synced and renamed. */
    @Test
    void completesSavepointAfterUnsyncedRunOfEarlierPinIsDeleted() throws IOException {
        var storage = new SavepointDirectory(directory.resolve("savepoint"), SavepointAccess.LOCAL);
        TestRun outdatedRun = TestSavepoints.createRun("outdated");
        try (SavepointUpdate.Creation creation = storage.beginCreation(null)) {
            creation.transfer()
                    .saveRun(
                            new TestSavepoints.TestReplica(outdatedRun, storage.access.objectStore()),
                            outdatedRun.summary());

            creation.update()
                    .commitManifest(
                            TestSavepoints.saveRuns(storage, creation, TestSavepoints.INSTANCE_ID, 2, List.of(RUN)));
        }

        assertThat(TestSavepoints.restoreKeys(storage)).containsExactly("key");
    }

    /** A new file needs a free block, which the disk has only after the outdated runs are deleted. */
    @Test
    void keepsKeyFileOfEarlierAttemptWithSameKey() throws IOException {
        var storage = new SavepointDirectory(
                directory.resolve("savepoint"), TestSavepoints.createEncryptedAccess(directory, 1));
        Path keyFile = storage.getPath().resolve(CreationFence.KEY_FILE_NAME);
        storage.beginCreation(null).close();
        String fileId = PrivateFiles.readFileId(keyFile);

        storage.beginCreation(null).close();

        assertThat(PrivateFiles.readFileId(keyFile)).isEqualTo(fileId);
    }

    @Test
    void keepsSavepointThatIsCompletedWhileDeletionWaits() throws IOException {
        var storage = new SavepointDirectory(directory.resolve("savepoint"), SavepointAccess.LOCAL);
        FutureTask<?> deletion;
        try (SavepointUpdate.Creation creation = storage.beginCreation(null)) {
            deletion = startBlockedTask(storage::deleteSavepoint);
            creation.update()
                    .commitManifest(
                            TestSavepoints.saveRuns(storage, creation, TestSavepoints.INSTANCE_ID, 1, List.of(RUN)));
        }

        assertThatThrownBy(() -> Futures.getResult(deletion)).hasMessageContaining("was not deleted");
        assertThat(TestSavepoints.restoreKeys(storage)).containsExactly("key");
    }

    @Test
    void createsSavepointAfterDeletionThatItHasWaitedFor() throws IOException {
        var storage =
                new SavepointDirectory(Files.createDirectory(directory.resolve("savepoint")), SavepointAccess.LOCAL);
        FutureTask<?> creation;
        try (var unused = SavepointLock.lockForWriting(storage.getPath(), Duration.ZERO)) {
            creation = startBlockedTask(() -> {
                try (var locked = storage.beginCreation(null)) {
                    assertThatThrownBy(() -> SavepointLock.lockForWriting(storage.getPath(), Duration.ZERO))
                            .hasMessageStartingWith("Another command has used");
                    assertThat(locked.key()).isEqualTo(DataKey.NONE);
                }
            });
            PrivateFiles.deleteRecursively(storage.getPath());
        }

        Futures.getResult(creation);
    }

    @Test
    void assistsNoRestoreOfOtherSavepoint() throws IOException {
        var monday = new SavepointDirectory(directory.resolve("monday"), SavepointAccess.LOCAL);
        var tuesday = new SavepointDirectory(directory.resolve("tuesday"), SavepointAccess.LOCAL);
        SavepointManifest manifest = TestSavepoints.createSavepoint(monday, null, RUN);
        TestSavepoints.createSavepoint(tuesday, monday, TestSavepoints.INSTANCE_ID, 2, List.of(RUN));
        var plan = new TransferPlan(
                true,
                1,
                manifest.checkpoint(),
                new Placement(1, List.of(), new int[0], List.of()),
                tuesday.getAbsoluteAddress(),
                null,
                null,
                RunFile.COMPRESSOR_VERSION,
                Long.MIN_VALUE,
                manifest.computeChecksum());

        try (var unused = TransferGroup.createGroup(directory.resolve("work"), plan)) {
            assertThatThrownBy(() -> new TransferAssistant(null, SavepointAccess.LOCAL)
                            .assistTransfer(directory.resolve("work")))
                    .hasMessageContaining("has another savepoint");
        }
    }

    /** Returns once {@code task} waits for a lock. */
    private static FutureTask<?> startBlockedTask(Futures.Task task) {
        var future = new FutureTask<>(() -> {
            task.run();
            return true;
        });
        Thread thread = new Thread(future);
        thread.start();
        while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
        return future;
    }
}
