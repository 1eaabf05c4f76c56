package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.node.config.Configuration;
import io.keylane.node.config.ConfigurationFile;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.format.Entries;
import io.keylane.s3server.LocalS3Server;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore;
import io.keylane.storage.object.ObjectStore.MultipartUpload;
import io.keylane.storage.object.ObjectStoreAccess;
import io.keylane.storage.object.ObjectStoreSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleaves commands on savepoints that share a {@link RunPool}, on an S3 server on loopback. */
class BucketUpdateTest {
    @TempDir
    Path directory;

    private LocalS3Server server;
    private SavepointBucket first;
    private SavepointBucket second;

    @BeforeEach
    void startServer() throws Exception {
        server = new LocalS3Server(directory.resolve("server"), Integer.getInteger("keylane.s3-port", 0));
        Configuration configuration = ConfigurationFile.fromOverrides(server.createSettings(), ObjectStoreSettings.ALL);
        var access = new SavepointAccess(ObjectStoreAccess.fromConfiguration(configuration), OperatorKeys.NONE);
        first = new SavepointBucket(new ObjectName(LocalS3Server.BUCKET, "first"), access);
        second = new SavepointBucket(new ObjectName(LocalS3Server.BUCKET, "second"), access);
    }

    @AfterEach
    void stopServer() throws Exception {
        server.stopServer();
    }

    @Test
    void keepsUploadsOfRunningCommandWhenAnotherSavepointIsDeleted() throws IOException {
        createSavepoint(first);
        SavepointUpdate update = beginAttempt(second, null).update();
        SavepointManifest manifest = writeRuns(update);

        first.deleteSavepoint();
        update.commitManifest(manifest);

        verifyOnlySavepoint(second);
    }

    @Test
    void keepsSharedRunWhenBaseIsDeletedDuringIncrement() throws IOException {
        SavepointManifest manifest = createSavepoint(first);
        SavepointUpdate.Creation creation = beginAttempt(second, SavepointBase.readBase(first));
        creation.transfer().shareBaseRuns(SavepointBase.readBase(first).runs().listRunIds(0), RunVerifier.LOCAL);

        first.deleteSavepoint();
        creation.update().commitManifest(manifest);

        verifyOnlySavepoint(second);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void commitsOneOfTwoConcurrentRewrites(int winnerIndex) throws IOException {
        createSavepoint(first);
        List<SavepointUpdate> updates = List.of(first.beginUpdate(Duration.ZERO), first.beginUpdate(Duration.ZERO));
        List<SavepointManifest> manifests = List.of(writeRuns(updates.get(0)), writeRuns(updates.get(1)));

        updates.get(winnerIndex).commitManifest(manifests.get(winnerIndex));

        assertThatThrownBy(() -> updates.get(1 - winnerIndex).commitManifest(manifests.get(1 - winnerIndex)))
                .isInstanceOf(SavepointUpdate.ConflictException.class);
        verifyOnlySavepoint(first);
    }

    @Test
    void refusesCommitOfSavepointThatWasDeletedMeanwhile() throws IOException {
        SavepointUpdate update = beginAttempt(first, null).update();
        first.deleteSavepoint();
        SavepointManifest manifest = writeRuns(update);

        assertThatThrownBy(() -> update.commitManifest(manifest)).isInstanceOf(SavepointUpdate.ConflictException.class);
        assertThat(server.listFiles("")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void commitsOneOfTwoConcurrentCreations(int winnerIndex) throws IOException {
        List<SavepointUpdate> updates = List.of(
                beginAttempt(first, null).update(), beginAttempt(first, null).update());
        List<SavepointManifest> manifests = List.of(writeRuns(updates.get(0)), writeRuns(updates.get(1)));

        updates.get(winnerIndex).commitManifest(manifests.get(winnerIndex));

        assertThatThrownBy(() -> updates.get(1 - winnerIndex).commitManifest(manifests.get(1 - winnerIndex)))
                .isInstanceOf(SavepointUpdate.ConflictException.class);
        verifyOnlySavepoint(first);
        assertThat(first.listManifestUploads()).isEmpty();
    }

    @Test
    void createsObjectOnlyOnceForEachUpload() throws IOException {
        ObjectStore store = first.getStore();
        ObjectName name = first.getManifestName();
        MultipartUpload upload = store.startUpload(name);
        MultipartUpload otherUpload = store.startUpload(name);

        assertThat(store.tryCreateObject(upload, new byte[] {1})).isTrue();
        assertThat(store.tryCreateObject(upload, new byte[] {1})).isTrue();
        assertThat(store.tryCreateObject(otherUpload, new byte[] {2})).isFalse();
        first.deleteSavepoint();

        assertThat(store.tryCreateObject(upload, new byte[] {1})).isFalse();
        assertThat(store.tryCreateObject(otherUpload, new byte[] {2})).isFalse();
        assertThat(server.listFiles("")).isEmpty();
    }

    @Test
    void repeatsManifestWriteAfterConcurrentRequestResponse() throws IOException {
        createSavepoint(first);
        SavepointUpdate update = first.beginUpdate(Duration.ZERO);
        SavepointManifest manifest = writeRuns(update);
        AtomicInteger writeCount = new AtomicInteger();
        server.setHook((key, isWrite) -> {
            if (isWrite && key.endsWith(SavepointManifest.FILE_NAME) && writeCount.incrementAndGet() == 1) {
                throw LocalS3Server.createError(409, "ConditionalRequestConflict");
            }
        });

        update.commitManifest(manifest);

        verifyOnlySavepoint(first);
    }

    @Test
    void abortsDelayedManifestCopyWhenSavepointIsDeleted() throws IOException {
        createSavepoint(first);
        MultipartUpload upload =
                first.getStore().startUpload(first.getPrefix().resolveChild("redundant-manifest-late"));
        byte[] manifest = first.readManifestBytes();

        first.deleteSavepoint();

        assertThat(first.getStore().tryCreateObject(upload, manifest)).isFalse();
        assertThat(server.listFiles("")).isEmpty();
    }

    @Test
    void collectsUnfinishedUploadOfAbandonedRun() throws IOException {
        ObjectStore store = first.getStore();
        MultipartUpload upload =
                store.startUpload(first.getPool().getDirectory().resolveChild("abandoned/run"));
        List<String> tags = List.of(store.uploadPart(upload, 1, List.of(new byte[1])));
        assertThat(first.getPool().hasGarbage()).isTrue();

        first.getPool().collectGarbage();

        assertThatThrownBy(() -> store.completeUpload(upload, tags)).hasMessageContaining("status=404");
        assertThat(server.listFiles("")).isEmpty();
    }

    @Test
    void completesUploadThatServerHasForgottenOnlyIfObjectExists() throws IOException {
        ObjectStore store = first.getStore();
        MultipartUpload upload = store.startUpload(first.getPrefix().resolveChild("object"));
        List<String> tags = List.of(store.uploadPart(upload, 1, List.of(new byte[1])));
        store.abortUpload(upload);

        assertThatThrownBy(() -> store.completeUpload(upload, tags)).hasMessageContaining("status=404");
        store.writeObject(upload.name(), List.of(new byte[1]));
        store.completeUpload(upload, tags);
    }

    @Test
    void referencesNoRunOfBaseBeforeIncrementIsRegistered() throws IOException {
        createSavepoint(first);
        beginAttempt(second, SavepointBase.readBase(first)).close();

        first.deleteSavepoint();

        assertThat(server.listFiles(RunPool.DIRECTORY_NAME)).isEmpty();
    }

    @Test
    void keepsRunsOfBaseForInterruptedIncrementOnlyIfItNeedsThem() throws IOException {
        createSavepoint(first);
        SavepointUpdate.Creation creation = beginAttempt(second, SavepointBase.readBase(first));
        creation.transfer().shareBaseRuns(Set.of(), RunVerifier.LOCAL);
        assertThat(first.listIncompleteSharers()).isEmpty();

        creation.transfer().shareBaseRuns(SavepointBase.readBase(first).runs().listRunIds(0), RunVerifier.LOCAL);

        assertThat(first.listIncompleteSharers()).singleElement().hasToString(second.toString());
    }

    @Test
    void deletesOnlyExpectedVersion() throws IOException {
        createSavepoint(first);

        first.getStore().deleteVersion(first.getManifestName(), "\"0123456789abcdef0123456789abcdef\"");

        verifyOnlySavepoint(first);
    }

    @Test
    void recognizesOtherNameOfSameServer() throws IOException {
        assertThat(first.isOnHost(first.getHostName().replace("127.0.0.1", "localhost")))
                .isTrue();
        assertThat(first.isOnHost(first.getHostName().replace("127.0.0.1", "127.0.0.2")))
                .isFalse();
        assertThat(first.isOnHost("localhost:1")).isFalse();
        assertThat(first.isOnHost("Amazon S3")).isFalse();
    }

    @Test
    void confirmsDeletionAtRegisteredAddressButNotAtReplica() throws Exception {
        createSavepoint(first);
        var replica = new LocalS3Server(directory.resolve("replica"), 0);
        try {
            for (Path file : server.listFiles("")) {
                Path copy = replica.getPath(server.getPath("").relativize(file).toString());
                Files.copy(
                        file,
                        Files.createDirectories(copy.getParent()).resolve(copy.getFileName()),
                        StandardCopyOption.COPY_ATTRIBUTES);
            }
            String replicaName = URI.create(replica.getEnvironment().get("AWS_ENDPOINT_URL_S3"))
                    .getAuthority();
            ServerAlias sameServer = ServerAlias.findAlias(
                            first, first.getHostName().replace("127.0.0.1", "localhost"))
                    .orElseThrow();
            ServerAlias otherServer = ServerAlias.findAlias(first, replicaName).orElseThrow();

            first.deleteSavepoint();

            assertThat(sameServer.isDeleted()).isTrue();
            assertThat(otherServer.isDeleted()).isFalse();
            createSavepoint(first);
            assertThat(ServerAlias.findAlias(first, replicaName)).isEmpty();
            assertThat(ServerAlias.findAlias(first, "Amazon S3")).isEmpty();
        } finally {
            replica.stopServer();
        }
    }

    private static SavepointUpdate.Creation beginAttempt(SavepointBucket storage, SavepointBase base)
            throws IOException {
        SavepointUpdate.Creation creation = storage.beginCreation(base);
        creation.transfer().beginAttempt(new TestSavepoints.TestPin(2, Set.of()));
        return creation;
    }

    private void verifyOnlySavepoint(SavepointBucket storage) throws IOException {
        try (Savepoint savepoint = Savepoint.open(storage)) {
            savepoint.verifyBlocks();
        }
        List<String> names = server.listFiles(RunPool.DIRECTORY_NAME).stream()
                .map(file -> file.getFileName().toString())
                .toList();
        assertThat(names).filteredOn(name -> !SharingMarkers.isMarkerName(name)).hasSize(1);
        assertThat(names).filteredOn(SharingMarkers::isMarkerName).hasSizeLessThanOrEqualTo(1);
    }

    private SavepointManifest createSavepoint(SavepointBucket storage) throws IOException {
        SavepointUpdate update = beginAttempt(storage, null).update();
        SavepointManifest manifest = writeRuns(update);
        update.commitManifest(manifest);
        return manifest;
    }

    private SavepointManifest writeRuns(SavepointUpdate update) throws IOException {
        ByteWriter entries = new ByteWriter();
        Entries.writeKey(entries, new byte[] {9}, 0, 1);
        Entries.writeCell(entries, new byte[1], 0, 1, Long.MAX_VALUE);
        try (var store = new TemporaryStore(directory.resolve("store"))) {
            store.addEntries(0, entries.toByteArray());
            var runs = new SavepointRuns(
                    store.getFormatVersion(),
                    List.of(store.saveRuns(0, (run, pageReader) -> update.writeRun(0, run, DataKey.NONE, pageReader))),
                    null);
            return new SavepointManifest(
                    "job",
                    "instance",
                    CheckpointId.INITIAL,
                    0,
                    0,
                    List.of(),
                    StateCatalog.EMPTY,
                    new long[1],
                    runs.sumShardBytes(),
                    null,
                    runs,
                    null,
                    null,
                    null,
                    null);
        }
    }
}
