package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.testsupport.KnownIssue;
import io.keylane.transfer.savepoint.TestSavepoints.TestRun;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delays single requests of commands on one object store. {@link SharedStorePropertyTest} combines such delays at random. */
class BucketRaceTest {
    private static final TestRun RUN = TestSavepoints.createRun("erased", "kept");

    private final MemoryObjectStore store = new MemoryObjectStore(new LinkedHashMap<>());
    private final SavepointStorage savepoint = store.openStorage("job/monday");
    private final List<Runnable> delayedWrites = new ArrayList<>();

    private interface WriteHandler {
        void handleWrite(Runnable write) throws IOException;
    }

    @Test
    void commitsNoRewriteWhoseRunsAnErasureWithoutEffectHasDeleted() throws IOException {
        TestSavepoints.createSavepoint(savepoint, null, RUN);
        eraseKey(savepoint, "counts", true);

        eraseKey(
                interceptFirstWrite(SavepointManifest.FILE_NAME, write -> {
                    eraseKey(savepoint, "other", true);
                    write.run();
                }),
                "counts",
                false);

        assertThat(TestSavepoints.restoreKeys(savepoint)).containsExactly("kept");
    }

    @Test
    void keepsRunsOfUnansweredManifestWrite() throws IOException {
        TestSavepoints.createSavepoint(savepoint, null, RUN);
        SavepointStorage unanswered = interceptFirstWrite(SavepointManifest.FILE_NAME, this::delayAndFailWrite);

        assertThatThrownBy(() -> eraseKey(unanswered, "counts", false)).isInstanceOf(ObjectStoreException.class);
        ((SavepointBucket) savepoint).getPool().collectGarbage();
        delayedWrites.forEach(Runnable::run);

        assertThat(TestSavepoints.restoreKeys(savepoint)).containsExactly("kept");
    }

    @Test
    void keepsLaterSavepointWhenRepeatedDeletionArrives() throws IOException {
        TestSavepoints.createSavepoint(savepoint, null, RUN);
        interceptFirstWrite(SavepointManifest.FILE_NAME, write -> {
                    delayedWrites.add(write);
                    write.run();
                })
                .deleteSavepoint();

        TestSavepoints.createSavepoint(savepoint, null, RUN);
        delayedWrites.forEach(Runnable::run);

        assertThat(TestSavepoints.restoreKeys(savepoint)).isEqualTo(Set.copyOf(RUN.keys()));
    }

    /** The creation has read the interrupted one's references before the deletion, and writes its own during the collection. */
    @ParameterizedTest
    @ValueSource(strings = {"keylane-deletion-", ".run"})
    void sharesNoRunThatConcurrentDeletionRemoves(String pausedRequest) throws IOException {
        assertThatThrownBy(() -> TestSavepoints.createSavepoint(
                        interceptFirstWrite(SavepointManifest.FILE_NAME, this::delayAndFailWrite), null, RUN))
                .isInstanceOf(ObjectStoreException.class);
        List<SavepointUpdate.Creation> creations = new ArrayList<>();
        SavepointStorage deleted = wrapStore(
                        wrapStore(store, "keylane-references-", write -> {
                            creations.add(savepoint.beginCreation(null));
                            write.run();
                        }),
                        pausedRequest,
                        write -> {
                            SavepointUpdate.Creation creation = creations.get(0);
                            creation.update()
                                    .commitManifest(TestSavepoints.saveRuns(
                                            savepoint, creation, TestSavepoints.INSTANCE_ID, 2, List.of(RUN)));
                            write.run();
                        })
                .openStorage("job/monday");

        assertThatThrownBy(deleted::deleteSavepoint).hasMessageContaining("was not deleted");

        assertThat(TestSavepoints.restoreKeys(savepoint)).isEqualTo(Set.copyOf(RUN.keys()));
    }

    @Test
    void confirmsNoCreationWhoseRunsWereDeletedBeforeItsManifestArrived() {
        SavepointStorage overtaken = interceptFirstWrite(SavepointManifest.FILE_NAME, write -> {
            savepoint.deleteSavepoint();
            write.run();
        });

        assertThatThrownBy(() -> TestSavepoints.createSavepoint(overtaken, null, RUN))
                .hasMessageEndingWith("is missing");
    }

    @KnownIssue("backups-remaining: no conditional request depends on another object, so none can fence this manifest.")
    @Test
    void failsToRejectManifestThatArrivesAfterDeletion() throws IOException {
        SavepointStorage unanswered = interceptFirstWrite(SavepointManifest.FILE_NAME, this::delayAndFailWrite);
        assertThatThrownBy(() -> TestSavepoints.createSavepoint(unanswered, null, RUN))
                .isInstanceOf(ObjectStoreException.class);

        savepoint.deleteSavepoint();
        delayedWrites.forEach(Runnable::run);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(store.objects).isEmpty());
    }

    @KnownIssue("backups-remaining: without conditional deletions, nothing ties a request to one manifest.")
    @Test
    void failsToKeepLaterSavepointWhenUnconditionalDeletionIsRepeated() throws IOException {
        TestSavepoints.createSavepoint(savepoint, null, RUN);
        new MemoryObjectStore(store.objects) {
            @Override
            public void deleteVersion(ObjectName name, String expectedVersion) throws IOException {
                delayedWrites.add(() -> objects.remove(name));
                deleteObject(name);
            }
        }.openStorage("job/monday").deleteSavepoint();

        TestSavepoints.createSavepoint(savepoint, null, RUN);
        delayedWrites.forEach(Runnable::run);

        assertRestoreFails("is not a complete savepoint");
    }

    @KnownIssue("backups-remaining: repeated writes look like an interrupted command, whose runs a creation shares.")
    @Test
    void failsToKeepLaterSavepointWhenWritesAndDeletionOfRunAreRepeated() throws IOException {
        WriteHandler repeater = write -> {
            delayedWrites.add(write);
            write.run();
        };
        TestSavepoints.createSavepoint(
                wrapStore(wrapStore(store, "keylane-references-", repeater), ".run", repeater)
                        .openStorage("job/monday"),
                null,
                RUN);
        interceptFirstWrite(".run", repeater).deleteSavepoint();
        assertThat(delayedWrites).hasSize(3);

        delayedWrites.subList(0, 2).forEach(Runnable::run);
        TestSavepoints.createSavepoint(savepoint, null, RUN);
        delayedWrites.get(2).run();

        assertRestoreFails(".run");
    }

    @KnownIssue("backups-remaining: a deletion of runs is safe only after its announcement is written.")
    @Test
    void failsToDeleteRunsFromBucketThatRefusesWrites() throws IOException {
        TestSavepoints.createSavepoint(savepoint, null, RUN);
        SavepointStorage full = interceptFirstWrite("keylane-deletion-", write -> {
            throw new ObjectStoreException("QuotaExceeded");
        });

        assertThatThrownBy(full::deleteSavepoint).hasMessage("QuotaExceeded");

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(store.objects).isEmpty());
    }

    @KnownIssue("operator-6, erasure-4: the references of an earlier attempt may be those of a running command.")
    @Test
    void failsToDeleteOutdatedRunOfEarlierAttemptBeforeManifest() throws IOException {
        for (TestRun run : List.of(RUN, TestSavepoints.createRun("kept"))) {
            TestSavepoints.saveRuns(
                    savepoint, savepoint.beginCreation(null), TestSavepoints.INSTANCE_ID, 1, List.of(run));
        }

        Set<String> objectNames =
                ((SavepointBucket) savepoint).getPool().listObjects().keySet();
        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(objectNames).hasSize(1));
    }

    private void assertRestoreFails(String messagePart) {
        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThatCode(() -> TestSavepoints.restoreKeys(savepoint))
                        .doesNotThrowAnyException())
                .withMessageContaining(messagePart);
    }

    private void delayAndFailWrite(Runnable write) throws IOException {
        delayedWrites.add(write);
        throw new ObjectStoreException("No response");
    }

    private static void eraseKey(SavepointStorage storage, String operator, boolean isDeferred) throws IOException {
        SavepointEraser.eraseKeys(
                storage, TestSavepoints.createErasure(operator, List.of("erased")), isDeferred, Duration.ZERO);
    }

    private SavepointStorage interceptFirstWrite(String namePart, WriteHandler handler) {
        return wrapStore(store, namePart, handler).openStorage("job/monday");
    }

    /** Returns a client whose first write or deletion of a name with {@code namePart} goes to {@code handler}. */
    private static MemoryObjectStore wrapStore(MemoryObjectStore delegate, String namePart, WriteHandler handler) {
        return new MemoryObjectStore(delegate.objects) {
            private boolean hasIntercepted;

            @Override
            void sendWrite(ObjectName name, Runnable write) throws IOException {
                if (hasIntercepted || !name.key().contains(namePart)) {
                    delegate.sendWrite(name, write);
                } else {
                    hasIntercepted = true;
                    handler.handleWrite(write);
                }
            }
        };
    }
}
