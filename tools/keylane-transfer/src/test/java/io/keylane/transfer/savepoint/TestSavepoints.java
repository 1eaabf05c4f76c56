package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.window.Windows;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStoreAccess;
import io.keylane.storage.object.ObjectWriter;
import io.keylane.storage.savepoint.RunCodec;
import io.keylane.storage.scrub.ReplicaDigest;
import io.keylane.transfer.editor.KeyMatcher;
import io.keylane.transfer.editor.ShardRange;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import io.keylane.transfer.state.ErasureRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes and reads savepoints of one shard without a cluster. Each key has one timer. */
public final class TestSavepoints {
    static final String INSTANCE_ID = "aaaaaaaa-1";
    static final JobGraph GRAPH = buildGraph();

    private static final StateCatalog CATALOG = new StateCatalog(StateSchema.describeGraph(GRAPH));

    private TestSavepoints() {}

    private static final class CountJob implements Job, Source<String> {
        @Override
        public String getName() {
            return "job";
        }

        @Override
        public void defineGraph(JobGraph graph, List<String> arguments) {
            graph.readFrom("input", this)
                    .keyBy(key -> key, Serializers.STRING, Serializers.STRING)
                    .window(Windows.createTumbling(Duration.ofSeconds(1)), String::length)
                    .countRecords(arguments.get(0));
        }

        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of();
        }

        @Override
        public SourceReader<String> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new UnsupportedOperationException();
        }
    }

    /** A run that fits into one page. */
    record TestRun(List<String> keys, RunSummary summary, RunPage page) {}

    /** The checkpoints of odd epochs are never pinned by another command, as if the storage nodes had restarted, and the others always are. */
    record TestPin(long epoch, Set<Long> runIds) implements PinnedRuns {
        @Override
        public CheckpointId getCheckpoint() {
            return new CheckpointId(1, epoch);
        }

        @Override
        public Set<Long> listRunIds() {
            return runIds;
        }

        @Override
        public boolean isPinned(CheckpointId checkpoint) {
            return checkpoint.epoch() % 2 == 0;
        }
    }

    /** The storage node that has {@code run}. */
    record TestReplica(TestRun run, ObjectStoreAccess objectStore) implements PinnedReplica {
        @Override
        public String getNodeName() {
            return "storage-0";
        }

        @Override
        public int getShard() {
            return 0;
        }

        @Override
        public Optional<RunListing> listRuns() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Optional<ReplicaDigest> readDigest(DigestScope scope) {
            throw new UnsupportedOperationException();
        }

        @Override
        public RunPage readPage(long runId, int partIndex) {
            return run.page;
        }

        @Override
        public OptionalLong uploadRun(long runId, ObjectName name, DataKey key) throws IOException {
            try (var writer = new ObjectWriter(objectStore, name)) {
                new RunCodec(runId, key.bytes()).encodePage(run.page, writer::writeChunks);
                return OptionalLong.of(writer.finishObject());
            }
        }
    }

    public static JobGraph buildGraph() {
        return buildGraph("counts");
    }

    static JobGraph buildGraph(String operator) {
        return JobGraph.buildGraph(new CountJob(), List.of(operator));
    }

    static TestRun createRun(String... keys) {
        ByteWriter entries = new ByteWriter();
        for (String key : keys) {
            byte[] storageKey = createStorageKey(key);
            Entries.writeKey(entries, storageKey, 0, storageKey.length);
            Entries.writeCell(entries, new byte[0], 0, 0, Long.MAX_VALUE);
        }
        try (var store = new TemporaryStore(TemporaryStore.createLocalDirectory())) {
            store.addEntries(0, entries.toByteArray());
            List<TestRun> runs = new ArrayList<>();
            store.saveRuns(0, (run, pageReader) -> {
                runs.add(new TestRun(List.of(keys), run, pageReader.apply(0)));
                return SavedRun.create(run, 0, null);
            });
            return runs.get(0);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static byte[] createStorageKey(String key) {
        ByteWriter storageKey = new ByteWriter();
        StorageKeys.writeTimerPrefix(storageKey, 5, 0, Serializers.STRING.toBytes(key));
        return storageKey.toByteArray();
    }

    static SavepointManifest createSavepoint(SavepointStorage storage, @Nullable SavepointStorage base, TestRun... runs)
            throws IOException {
        return createSavepoint(storage, base, INSTANCE_ID, 1, List.of(runs));
    }

    /** Makes the same calls of {@code storage} as a {@link SavepointWriter}. */
    static SavepointManifest createSavepoint(
            SavepointStorage storage,
            @Nullable SavepointStorage base,
            String instanceId,
            long epoch,
            List<TestRun> runs)
            throws IOException {
        SavepointBase baseRuns = base == null ? null : SavepointBase.selectBase(storage, base);
        storage.prepareCreation();
        try (SavepointUpdate.Creation creation = storage.beginCreation(baseRuns)) {
            SavepointManifest manifest = saveRuns(storage, creation, instanceId, epoch, runs);
            creation.update().commitManifest(manifest);
            return manifest;
        }
    }

    static SavepointManifest saveRuns(
            SavepointStorage storage,
            SavepointUpdate.Creation creation,
            String instanceId,
            long epoch,
            List<TestRun> runs)
            throws IOException {
        Set<Long> runIds = runs.stream().map(run -> run.summary.runId()).collect(Collectors.toSet());
        creation.transfer().beginAttempt(new TestPin(epoch, runIds));
        creation.transfer().shareBaseRuns(runIds, RunVerifier.LOCAL);
        creation.transfer().beginShards();
        List<SavedRun> savedRuns = new ArrayList<>();
        for (TestRun run : runs) {
            savedRuns.add(creation.transfer().saveRun(new TestReplica(run, storage.access.objectStore()), run.summary));
        }
        creation.transfer().finishShards();
        var savepointRuns =
                new SavepointRuns(1, List.of(savedRuns), creation.key().wrappedKey());
        return new SavepointManifest(
                "job",
                instanceId,
                new CheckpointId(1, epoch),
                0,
                1,
                List.of(),
                CATALOG,
                new long[1],
                savepointRuns.sumShardBytes(),
                null,
                savepointRuns,
                null,
                null,
                null,
                null);
    }

    public static ErasureRequest createErasure(List<String> keys) {
        return createErasure("counts", keys);
    }

    static ErasureRequest createErasure(String operator, List<String> keys) {
        return new ErasureRequest(UUID.randomUUID().toString(), GRAPH, operator, List.of(), format -> keys.stream()
                .map(format::serializeArgument)
                .toList());
    }

    /** Returns the keys that a job has after a restore of {@code storage}. */
    static Set<String> restoreKeys(SavepointStorage storage) throws IOException {
        Set<String> keys = new TreeSet<>();
        try (Savepoint savepoint = Savepoint.open(storage);
                var store = new TemporaryStore(TemporaryStore.createLocalDirectory())) {
            List<KeyMatcher> matchers = savepoint.listErasedKeys().stream()
                    .map(erased -> new KeyMatcher(erased, CATALOG, 0, erased.countKeys()))
                    .toList();
            store.loadShard(new RunSource(storage, savepoint.getManifest().runs()), 0);
            store.scanPages(ShardRange.ofShard(0), (shard, page, isLast) -> {
                EntryCursor cursor = new EntryCursor();
                for (ByteReader reader = new ByteReader(page); reader.getRemainingBytes() > 0; ) {
                    cursor.readEntry(reader);
                    byte[] storageKey = Arrays.copyOfRange(page, cursor.getKeyOffset(), cursor.getCellOffset());
                    if (matchers.stream().allMatch(matcher -> matcher.findKeyIndexes(storageKey).length == 0)) {
                        keys.add(parseKey(storageKey));
                    }
                }
            });
        }
        return keys;
    }

    /** Keys are ASCII, and follow bytes that are not letters. */
    private static String parseKey(byte[] storageKey) {
        return new String(storageKey, ISO_8859_1).replaceAll("[^a-z]", "");
    }

    /** Returns an access with the operator's keys that have {@code keyNumbers}, whose files it writes to {@code directory}. */
    static SavepointAccess createEncryptedAccess(Path directory, int... keyNumbers) throws IOException {
        List<Path> files = new ArrayList<>();
        for (int keyNumber : keyNumbers) {
            byte[] key = new byte[32];
            new Random(keyNumber).nextBytes(key);
            files.add(Files.writeString(
                    directory.resolve("key-" + keyNumber), Base64.getEncoder().encodeToString(key)));
        }
        return new SavepointAccess(ObjectStoreAccess.NONE, OperatorKeys.readFiles(files));
    }
}
