package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.transfer.savepoint.TestSavepoints.TestRun;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delays single requests of commands on one object store. {@link SharedStorePropertyTest} combines such delays at random. */
class BucketRaceTest {
    private static final TestRun RUN = TestSavepoints.createRun("erased", "kept");
    private static final TestRun KEPT_RUN = TestSavepoints.createRun("kept");

    private final MemoryObjectStore store = new MemoryObjectStore();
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

    /** The creation has found the interrupted one's run before the deletion, and references it after the collection's last read. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sharesNoRunThatConcurrentDeletionRemoves(boolean acceptsAnnouncement) throws IOException {
        interruptSavepoint(savepoint, 1, RUN);
        SavepointStorage deleted = delayRunDeletion(acceptsAnnouncement, "job/monday");
        SavepointStorage repeated = interceptFirstWrite("?uploads", write -> {
            assertThatThrownBy(deleted::deleteSavepoint).hasMessage("No response");
            write.run();
        });

        TestSavepoints.createSavepoint(repeated, null, RUN);
        delayedWrites.forEach(Runnable::run);

        assertThat(TestSavepoints.restoreKeys(savepoint)).isEqualTo(Set.copyOf(RUN.keys()));
    }

    /** The first increment is killed before it finds that the base is gone, and leaves references to its run. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sharesNoRunOfDeletedBaseWithoutAnnouncement(boolean isKilled) throws IOException {
        SavepointStorage base = store.openStorage("job/sunday");
        TestSavepoints.createSavepoint(base, null, RUN);
        SavepointBase baseRuns = SavepointBase.readBase(base);
        MemoryObjectStore overtaken = wrapStore(store, "?uploads", write -> {
            assertThatThrownBy(delayRunDeletion(false, "job/sunday")::deleteSavepoint)
                    .hasMessage("No response");
            write.run();
        });

        if (isKilled) {
            MemoryObjectStore killer = wrapStore(overtaken, "keylane-references-", write -> {
                write.run();
                throw new ObjectStoreException("Killed");
            });
            SavepointStorage killed =
                    wrapStore(killer, "keylane-references-", Runnable::run).openStorage("job/monday");
            assertThatThrownBy(() -> commitIncrement(killed, baseRuns)).hasMessage("Killed");
        }
        commitIncrement(overtaken.openStorage("job/monday"), baseRuns);
        delayedWrites.forEach(Runnable::run);

        assertThat(TestSavepoints.restoreKeys(savepoint)).isEqualTo(Set.copyOf(RUN.keys()));
    }

    @Test
    void confirmsNoCreationThatWasDeletedBeforeItsManifestArrived() {
        SavepointStorage overtaken = interceptFirstWrite(SavepointManifest.FILE_NAME, write -> {
            savepoint.deleteSavepoint();
            write.run();
        });

        assertThatThrownBy(() -> TestSavepoints.createSavepoint(overtaken, null, RUN))
                .isInstanceOf(SavepointUpdate.ConflictException.class);
        assertThat(store.objects).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsManifestThatArrivesAfterDeletion(boolean isRepetition) throws IOException {
        SavepointStorage unanswered = interceptFirstWrite(SavepointManifest.FILE_NAME, this::delayAndFailWrite);
        assertThatThrownBy(() -> TestSavepoints.createSavepoint(unanswered, null, RUN))
                .isInstanceOf(ObjectStoreException.class);
        if (isRepetition) {
            delayedWrites.forEach(Runnable::run);
        }

        savepoint.deleteSavepoint();
        delayedWrites.forEach(Runnable::run);

        assertThat(store.objects).isEmpty();
    }

    @Test
    void keepsLaterSavepointWhenUnconditionalDeletionIsRepeated() throws IOException {
        TestSavepoints.createSavepoint(savepoint, null, RUN);
        new MemoryObjectStore(store) {
            @Override
            public void deleteVersion(ObjectName name, String expectedVersion) throws IOException {
                delayedWrites.add(() -> objects.remove(name));
                deleteObject(name);
            }
        }.openStorage("job/monday").deleteSavepoint();

        TestSavepoints.createSavepoint(savepoint, null, RUN);
        delayedWrites.forEach(Runnable::run);
        assertThat(TestSavepoints.restoreKeys(savepoint)).isEqualTo(Set.copyOf(RUN.keys()));

        eraseKey(savepoint, "counts", false);
        delayedWrites.forEach(Runnable::run);
        assertThat(TestSavepoints.restoreKeys(savepoint)).containsExactly("kept");

        savepoint.deleteSavepoint();
        assertThat(store.objects).isEmpty();
    }

    @Test
    void keepsLaterSavepointWhenWritesAndDeletionOfRunAreRepeated() throws IOException {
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

        assertThat(TestSavepoints.restoreKeys(savepoint)).isEqualTo(Set.copyOf(RUN.keys()));
    }

    @Test
    void deletesOnlyUnsharedRunsFromBucketThatRefusesWrites() throws IOException {
        TestSavepoints.createSavepoint(savepoint, null, RUN, KEPT_RUN);
        SavepointStorage increment = store.openStorage("job/tuesday");
        TestSavepoints.createSavepoint(increment, savepoint, KEPT_RUN);

        createClientWithQuota(0).openStorage("job/monday").deleteSavepoint();

        assertThat(listRunNames()).hasSize(1);
        assertThat(TestSavepoints.restoreKeys(increment)).containsExactly("kept");
        createClientWithQuota(0).openStorage("job/tuesday").deleteSavepoint();
        assertThat(store.objects).isEmpty();
    }

    /** Before each of the collection's first reads of a savepoint, an increment replaces the savepoint that has the shared run. */
    @ParameterizedTest
    @ValueSource(ints = {4, 6, Integer.MAX_VALUE})
    void keepsRunThatIncrementsShareDuringCollectionWithoutAnnouncement(int maxIncrementCount) throws IOException {
        Deque<SavepointStorage> increments = new ArrayDeque<>(List.of(store.openStorage("job/increment-0")));
        TestSavepoints.createSavepoint(increments.getLast(), null, KEPT_RUN);
        TestSavepoints.createSavepoint(savepoint, null, RUN);
        var client = new MemoryObjectStore(store) {
            @Override
            void beginRead(ObjectName name) throws IOException {
                if (name.key().startsWith("job/increment-") && increments.size() <= maxIncrementCount) {
                    SavepointStorage base = increments.getLast();
                    increments.add(store.openStorage("job/increment-" + increments.size()));
                    TestSavepoints.createSavepoint(increments.getLast(), base, KEPT_RUN);
                    base.deleteSavepoint();
                }
            }

            @Override
            public void writeObject(ObjectName name, List<byte[]> chunks) throws IOException {
                throw new ObjectStoreException("AccessDenied");
            }
        };

        Throwable failure = catchThrowable(client.openStorage("job/monday")::deleteSavepoint);

        assertThat(TestSavepoints.restoreKeys(increments.getLast())).containsExactly("kept");
        if (maxIncrementCount == Integer.MAX_VALUE) {
            assertThat(failure).hasMessageContaining("Repeat the command");
        } else {
            assertThat(failure).isNull();
        }
        assertThat(listRunNames()).hasSize(1);
        assertThat(((SavepointBucket) savepoint).getPool().getMarkers().listNames())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesOnlyOutdatedRunOfEarlierAttemptBeforeManifest(boolean isSameCommand) throws IOException {
        SavepointUpdate.Creation creation = savepoint.beginCreation(null);
        long epoch = isSameCommand ? 2 : 1;
        SavepointManifest earlier =
                TestSavepoints.saveRuns(savepoint, creation, TestSavepoints.INSTANCE_ID, epoch, List.of(RUN, KEPT_RUN));

        TestSavepoints.saveRuns(
                savepoint,
                isSameCommand ? creation : savepoint.beginCreation(null),
                TestSavepoints.INSTANCE_ID,
                3,
                List.of(KEPT_RUN));

        assertThat(listRunNames())
                .containsExactly(earlier.runs().listObjectNames().get(1));
    }

    @Test
    void deletesRunsOfInterruptedDeletionBeforeItWrites() throws IOException {
        interruptSavepoint(savepoint, 1, RUN, TestSavepoints.createRun("outdated"));
        assertThatThrownBy(delayRunDeletion(false, "job/monday")::deleteSavepoint)
                .hasMessage("No response");

        interruptSavepoint(createClientWithQuota(1).openStorage("job/monday"), 3);

        assertThat(listRunNames()).isEmpty();
    }

    @Test
    void keepsAttemptWhoseCheckpointIsStillPinned() throws IOException {
        SavepointUpdate.Creation running = savepoint.beginCreation(null);
        SavepointManifest manifest =
                TestSavepoints.saveRuns(savepoint, running, TestSavepoints.INSTANCE_ID, 2, List.of(RUN));
        interruptSavepoint(savepoint, 3, KEPT_RUN);

        running.update().commitManifest(manifest);

        assertThat(TestSavepoints.restoreKeys(savepoint)).isEqualTo(Set.copyOf(RUN.keys()));
        assertThat(listRunNames()).hasSize(1);
    }

    @Test
    void completesSavepointAfterOutdatedRunHasExhaustedQuota() throws IOException {
        interruptSavepoint(savepoint, 1, RUN, TestSavepoints.createRun("outdated"));

        TestSavepoints.createSavepoint(createClientWithQuota(2).openStorage("job/monday"), null, KEPT_RUN);

        assertThat(TestSavepoints.restoreKeys(savepoint)).containsExactly("kept");
    }

    @Test
    void keepsCurrentRunsOfEarlierAttemptWhileBucketRefusesWrites() throws IOException {
        interruptSavepoint(savepoint, 1, RUN);
        Set<String> runNames = listRunNames();

        assertThatThrownBy(() ->
                        TestSavepoints.createSavepoint(createClientWithQuota(0).openStorage("job/monday"), null, RUN))
                .hasMessage("QuotaExceeded");

        assertThat(TestSavepoints.createSavepoint(savepoint, null, RUN).runs().listObjectNames())
                .hasSameElementsAs(runNames);
    }

    @Test
    void completesInterruptedSavepointInBucketThatRefusesDeletions() throws IOException {
        interruptSavepoint(savepoint, 1, RUN);
        var client = new MemoryObjectStore(store) {
            @Override
            public void deleteObject(ObjectName name) throws IOException {
                throw new ObjectStoreException("AccessDenied");
            }

            @Override
            public void abortUpload(MultipartUpload upload) throws IOException {
                deleteObject(upload.name());
            }
        };

        TestSavepoints.createSavepoint(client.openStorage("job/monday"), null, KEPT_RUN);

        assertThat(TestSavepoints.restoreKeys(savepoint)).containsExactly("kept");
    }

    private Set<String> listRunNames() throws IOException {
        return ((SavepointBucket) savepoint).getPool().listObjects().keySet();
    }

    private static void interruptSavepoint(SavepointStorage storage, long epoch, TestRun... runs) throws IOException {
        TestSavepoints.saveRuns(storage, storage.beginCreation(null), TestSavepoints.INSTANCE_ID, epoch, List.of(runs));
    }

    private static void commitIncrement(SavepointStorage storage, SavepointBase base) throws IOException {
        SavepointUpdate.Creation creation = storage.beginCreation(base);
        creation.update()
                .commitManifest(
                        TestSavepoints.saveRuns(storage, creation, TestSavepoints.INSTANCE_ID, 1, List.of(RUN)));
    }

    /** Returns a client whose writes are refused while the bucket has at least {@code maxRunCount} runs. */
    private MemoryObjectStore createClientWithQuota(int maxRunCount) {
        return new MemoryObjectStore(store) {
            @Override
            public void writeObject(ObjectName name, List<byte[]> chunks) throws IOException {
                if (listRunNames().size() >= maxRunCount) {
                    throw new ObjectStoreException("QuotaExceeded");
                }
                super.writeObject(name, chunks);
            }
        };
    }

    private SavepointStorage delayRunDeletion(boolean acceptsAnnouncement, String key) {
        MemoryObjectStore client = wrapStore(store, ".run", this::delayAndFailWrite);
        return (acceptsAnnouncement
                        ? client
                        : wrapStore(client, "keylane-deletion-", write -> {
                            throw new ObjectStoreException("QuotaExceeded");
                        }))
                .openStorage(key);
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
        return new MemoryObjectStore(delegate) {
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
