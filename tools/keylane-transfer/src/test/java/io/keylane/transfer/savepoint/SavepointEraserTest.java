package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.StreamReadConstraints;
import io.keylane.api.JobGraph;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StateStore;
import io.keylane.store.StateStores;
import io.keylane.store.StoreMemory;
import io.keylane.transfer.session.Futures;
import io.keylane.transfer.state.ErasureRequest;
import io.keylane.transfer.state.ValueJson;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavepointEraserTest {
    private static final List<String> KEYS = List.of("a", "b", "c", "kept");
    private static final CheckpointId CHECKPOINT = new CheckpointId(1, 1);
    private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(1);

    private final JobGraph graph = TestSavepoints.GRAPH;

    private List<StateSchema> schemas = StateSchema.describeGraph(graph);

    @TempDir
    Path directory;

    @BeforeEach
    void writeSavepoint(@TempDir Path storeDirectory) throws IOException {
        ByteWriter entries = new ByteWriter();
        for (String key : KEYS) {
            ByteWriter storageKey = new ByteWriter();
            StorageKeys.writeTimerPrefix(storageKey, 5, 0, Serializers.STRING.toBytes(key));
            Entries.writeKey(entries, storageKey.getArray(), 0, storageKey.getSize());
            Entries.writeCell(entries, new byte[0], 0, 0, Long.MAX_VALUE);
        }
        try (StateStore store =
                StateStores.open(storeDirectory, new StoreMemory(256 << 20, 16 << 20), 1, new SimpleMeterRegistry())) {
            store.applySegment(0, new ShardPosition(CHECKPOINT, 0), entries.toByteArray());
            try (ShardSnapshot snapshot = store.openSnapshot(0)) {
                long runId = snapshot.listRuns().get(0).runId();
                try (var writer =
                        RunFileWriter.create(RunFile.getPath(directory, 0, runId), runId, DataKey.NONE, null)) {
                    while (!writer.isComplete()) {
                        writer.appendPage(
                                snapshot.readRun(RunQuery.createForParts(0, runId, writer.getNextPartIndex()), 1));
                    }
                    writer.finishFile();
                    writeManifest(new SavepointRuns(
                            store.getRunFormat().version(),
                            List.of(List.of(SavepointRuns.SavedRun.create(
                                    snapshot.listRuns().get(0), writer.getFileBytes(), null))),
                            null));
                }
            }
        }
    }

    private void writeManifest(SavepointRuns runs) throws IOException {
        var catalog = new StateCatalog(schemas);
        new SavepointManifest(
                        "job",
                        "instance",
                        CHECKPOINT,
                        0,
                        1,
                        List.of(),
                        catalog,
                        new long[1],
                        runs.sumShardBytes(),
                        null,
                        runs,
                        null,
                        null,
                        null,
                        null)
                .writeManifest(new SavepointDirectory(directory, SavepointAccess.LOCAL));
    }

    @Test
    void distinguishesSharedDirectoryOfAnotherHostFromCopy(@TempDir Path copy) throws IOException {
        SavepointLock.lockForWriting(directory, LOCK_TIMEOUT).close();
        String directoryId = openStorage().readDirectoryId();
        for (String name : List.of(SavepointLock.FILE_NAME, SavepointManifest.FILE_NAME)) {
            Files.copy(directory.resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }
        eraseKeys(List.of("a"), LOCK_TIMEOUT);

        assertThat(RegisteredSavepoints.isRegisteredStorage(
                        createRemoteLocation(directory, directoryId), SavepointAccess.LOCAL))
                .isTrue();
        assertThat(RegisteredSavepoints.findAccessFailure(
                        createRemoteLocation(copy, directoryId), SavepointAccess.LOCAL))
                .isNull();
        assertThat(RegisteredSavepoints.isRegisteredStorage(
                        createRemoteLocation(copy, directoryId), SavepointAccess.LOCAL))
                .isFalse();
        assertThat(RegisteredSavepoints.isRegisteredStorage(createRemoteLocation(directory, ""), SavepointAccess.LOCAL))
                .isFalse();
    }

    private static SavepointLocation createRemoteLocation(Path path, String directoryId) {
        return new SavepointLocation("job", "other.invalid", path.toString(), "instance", CHECKPOINT, directoryId);
    }

    private Set<Integer> eraseKeys(List<String> keys, Duration lockTimeout) throws IOException {
        return eraseKeys(
                "counts", format -> keys.stream().map(format::serializeArgument).toList(), lockTimeout);
    }

    private Set<Integer> eraseKeys(
            String operator, Function<ValueJson<?>, List<byte[]>> keySerializer, Duration lockTimeout)
            throws IOException {
        var request = new ErasureRequest("immediate", graph, operator, List.of(), keySerializer);
        return SavepointEraser.eraseKeys(openStorage(), request, false, lockTimeout)
                .matchedIndexes();
    }

    @Test
    void findsKeyUnderOtherNameUntilAnErasureCoversIt() throws IOException {
        assertThat(searchKey("absent")).isEmpty();
        assertThat(searchKey("a")).containsExactly("counts");
        assertThat(directory.resolve(SavepointEraser.PENDING_DIRECTORY)).doesNotExist();

        SavepointEraser.eraseKeys(openStorage(), TestSavepoints.createErasure(List.of("a")), true, LOCK_TIMEOUT);

        assertThat(searchKey("a")).isEmpty();
        assertThat(searchKey("b")).containsExactly("counts");
    }

    /** Searches for a key that the job erases from an operator which the savepoint lacks. */
    private Set<String> searchKey(String key) throws IOException {
        JobGraph renamed = TestSavepoints.buildGraph("renamed");
        var request = new ErasureRequest(
                "id", renamed, "renamed", List.of(), format -> List.of(format.serializeArgument(key)));
        return SavepointKeySearch.selectNamesWithKeys(openStorage(), request, List.of("counts"), LOCK_TIMEOUT);
    }

    @Test
    void keepsStateThatFollowsDeletionOfItsKey() throws IOException {
        var request = new ErasureRequest(
                        "batches",
                        graph,
                        "counts",
                        List.of(),
                        format -> List.of(format.serializeArgument("a"), format.serializeArgument("b")))
                .withDeletions(new ErasureRequest.Deletions(
                        "instance", new TreeMap<>(Map.of(CHECKPOINT, 1, new CheckpointId(2, 2), 2))));

        SavepointEraser.eraseKeys(openStorage(), request, true, LOCK_TIMEOUT);
        SavepointEraser.eraseKeys(openStorage(), request, false, LOCK_TIMEOUT);

        assertThat(eraseKeys(List.of("a", "b"), LOCK_TIMEOUT)).containsExactly(0);
    }

    @Test
    void keepsDeferredErasuresForRestoresUntilNextRewrite() throws IOException {
        SavepointRuns earlierRuns =
                SavepointManifest.readManifest(openStorage()).runs();
        for (String key : List.of("a", "b")) {
            var request = new ErasureRequest(
                    "deferred-" + key, graph, "counts", List.of(), format -> List.of(format.serializeArgument(key)));
            SavepointEraser.eraseKeys(openStorage(), request, true, LOCK_TIMEOUT);
        }
        try (Savepoint savepoint = Savepoint.open(openStorage())) {
            assertThat(savepoint.getManifest().runs()).isEqualTo(earlierRuns);
            assertThat(savepoint.listErasedKeys()).singleElement().matches(keys -> keys.countKeys() == 2);
        }

        assertThat(eraseKeys(List.of("c"), LOCK_TIMEOUT)).containsExactly(0);

        assertThat(SavepointManifest.readManifest(openStorage()).pendingErasures())
                .isNull();
        assertThat(eraseKeys(KEYS, LOCK_TIMEOUT)).containsExactly(KEYS.indexOf("kept"));
    }

    @Test
    void opensSavepointWhosePendingErasuresExceedDefaultStringLimit() throws IOException {
        List<String> keys = Stream.concat(
                        Stream.of("a"), IntStream.range(0, 700_000).mapToObj(Integer::toString))
                .toList();

        SavepointEraser.eraseKeys(openStorage(), TestSavepoints.createErasure(keys), true, LOCK_TIMEOUT);

        assertThat(SavepointManifest.readManifest(openStorage())
                        .pendingErasures()
                        .length())
                .isGreaterThan(StreamReadConstraints.DEFAULT_MAX_STRING_LEN);
        assertThat(TestSavepoints.restoreKeys(openStorage())).containsExactlyInAnyOrder("b", "c", "kept");
    }

    @Test
    void erasesFromSavepointWhoseValuesJobCannotRead() throws IOException {
        schemas = schemas.stream()
                .map(schema -> schema.kind() == StateSchema.Kind.TIMERS
                        ? schema
                        : new StateSchema(
                                schema.operator(),
                                schema.state(),
                                schema.kind(),
                                schema.keyFormat(),
                                schema.mapKeyFormat(),
                                "other"))
                .toList();
        writeManifest(SavepointManifest.readManifest(openStorage()).runs());
        assertThat(new StateCatalog(schemas).findConflict(StateSchema.describeGraph(graph)))
                .isNotNull();

        assertThat(eraseKeys(List.of("a"), LOCK_TIMEOUT)).containsExactly(0);
    }

    @Test
    void erasesTimersOfRemovedOperatorAndDeletesTheirFile() throws IOException {
        schemas = schemas.stream()
                .map(schema -> new StateSchema(
                        "removed",
                        schema.state(),
                        schema.kind(),
                        schema.keyFormat(),
                        schema.mapKeyFormat(),
                        schema.valueFormat(),
                        schema.ttlMillis(),
                        true))
                .toList();
        SavepointRuns earlierRuns =
                SavepointManifest.readManifest(openStorage()).runs();
        writeManifest(earlierRuns);
        Function<ValueJson<?>, List<byte[]>> keySerializer = format -> List.of(format.serializeArgument("a"));

        assertThat(eraseKeys("counts", keySerializer, LOCK_TIMEOUT)).isEmpty();
        assertThat(eraseKeys("removed", keySerializer, LOCK_TIMEOUT)).containsExactly(0);

        assertThat(earlierRuns.listFiles(directory).keySet()).noneMatch(Files::exists);
        assertThat(eraseKeys("removed", keySerializer, LOCK_TIMEOUT)).isEmpty();
    }

    @Test
    void keepsEqualKeyOfOtherOperator() throws IOException {
        schemas = new ArrayList<>(schemas);
        schemas.add(new StateSchema(
                "other", "", StateSchema.Kind.TIMERS, schemas.get(0).keyFormat(), "", ""));
        writeManifest(SavepointManifest.readManifest(openStorage()).runs());

        assertThat(eraseKeys("other", format -> List.of(format.serializeArgument("a")), LOCK_TIMEOUT))
                .isEmpty();
        assertThat(eraseKeys(List.of("a"), LOCK_TIMEOUT)).containsExactly(0);
    }

    @Test
    void matchesNothingInSavepointThatPrecedesOperator() throws IOException {
        assertThat(eraseKeys("later", format -> List.of(format.serializeArgument("a")), LOCK_TIMEOUT))
                .isEmpty();
    }

    @Test
    void keepsEachOfSeveralConcurrentErasures() throws IOException {
        Futures.runTasks(
                KEYS.subList(0, 3).stream()
                        .<Futures.Task>map(key -> () -> assertThat(eraseKeys(List.of(key), LOCK_TIMEOUT))
                                .hasSize(1))
                        .toList(),
                3);

        try (Savepoint savepoint = Savepoint.open(openStorage())) {
            savepoint.verifyBlocks();
        }
        assertThat(eraseKeys(KEYS, LOCK_TIMEOUT)).containsExactly(KEYS.indexOf("kept"));
    }

    @Test
    void changesNothingWhileAnotherCommandReadsTheSavepoint() throws IOException {
        Files.createFile(directory.resolve(SavepointLock.FILE_NAME));
        try (Savepoint savepoint = Savepoint.open(openStorage())) {
            assertThatThrownBy(() -> eraseKeys(KEYS, Duration.ZERO)).hasMessageStartingWith("Another command has used");
            savepoint.verifyBlocks();
        }
        assertThat(eraseKeys(KEYS, Duration.ZERO)).hasSameSizeAs(KEYS);
    }

    @Test
    void acceptsDirectoryOfCommandThatWasKilledWhileWritingItsManifest() throws IOException {
        Files.createFile(directory.resolve(SavepointLock.FILE_NAME));
        assertThatThrownBy(() -> new SavepointWriter(null, openStorage(), null, null))
                .hasMessageEndingWith("manifest.json");
        Files.move(directory.resolve(SavepointManifest.FILE_NAME), directory.resolve(".123456789.tmp"));

        assertThatCode(() -> new SavepointWriter(null, openStorage(), null, null))
                .doesNotThrowAnyException();
    }

    private SavepointStorage openStorage() {
        return new SavepointDirectory(directory, SavepointAccess.LOCAL);
    }
}
