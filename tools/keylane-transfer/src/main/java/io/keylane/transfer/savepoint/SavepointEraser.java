package io.keylane.transfer.savepoint;

import io.keylane.api.JobGraph;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.node.PrivateFiles;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.transfer.state.StateFormat;
import io.keylane.transfer.state.ValueJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Removes keys from a savepoint. Run files get new names, so replacing the manifest switches to them.
 *
 * <p>For format version 1, it writes the changed shard files and then a manifest to a subdirectory, and moves them
 * in that order. After an interruption, {@link #finishErasure} completes the moves.
 */
public final class SavepointEraser {
    static final String PENDING_DIRECTORY = "erasure";

    private final SavepointStorage storage;
    private final SavepointUpdate update;
    private final SavepointManifest manifest;

    private SavepointEraser(SavepointStorage storage, SavepointUpdate update) throws IOException {
        this.storage = storage;
        this.update = update;
        manifest = SavepointManifest.readManifest(storage);
    }

    /**
     * Returns the indexes of the keys that had an entry. It waits up to {@code lockTimeout} for other commands.
     *
     * @param keySerializer gives the keys' bytes in the savepoint's format, which may be an earlier release's
     */
    public static Set<Integer> eraseKeys(
            SavepointStorage storage,
            JobGraph graph,
            String operator,
            Function<ValueJson<?>, List<byte[]>> keySerializer,
            Duration lockTimeout)
            throws IOException {
        while (true) {
            try (SavepointUpdate update = storage.beginUpdate(lockTimeout)) {
                return new SavepointEraser(storage, update).rewriteSavepoint(graph, operator, keySerializer);
            } catch (SavepointUpdate.ConflictException conflict) {
                System.err.println(conflict.getMessage() + ". Erasing from its result.");
            }
        }
    }

    private Set<Integer> rewriteSavepoint(
            JobGraph graph, String operator, Function<ValueJson<?>, List<byte[]>> keySerializer) throws IOException {
        ValueJson<?> keyFormat = StateFormat.findKeyFormat(graph, manifest.catalog(), operator);
        if (keyFormat == null) {
            return Set.of();
        }
        List<byte[]> keys = keySerializer.apply(keyFormat);
        Set<ByteBuffer> matchedKeys = rewriteShards(operator, keys);
        return IntStream.range(0, keys.size())
                .filter(index -> matchedKeys.contains(ByteBuffer.wrap(keys.get(index))))
                .boxed()
                .collect(Collectors.toSet());
    }

    /** Returns a lock under which no erasure is pending. */
    static SavepointLock lockForReading(Path directory, Duration timeout) throws IOException {
        while (true) {
            finishErasure(directory);
            SavepointLock lock = SavepointLock.lockForReading(directory, timeout);
            if (!hasPendingErasure(directory)) {
                return lock;
            }
            lock.close();
        }
    }

    static void finishErasure(Path directory) throws IOException {
        if (hasPendingErasure(directory)) {
            try (var unused = SavepointLock.lockForWriting(directory, SavepointLock.DEFAULT_TIMEOUT)) {
                movePendingFiles(directory);
            }
        }
    }

    private static boolean hasPendingErasure(Path directory) {
        return Files.exists(directory.resolve(PENDING_DIRECTORY).resolve(SavepointManifest.FILE_NAME));
    }

    /** Requires the lock for writing. */
    static void movePendingFiles(Path directory) throws IOException {
        Path pending = directory.resolve(PENDING_DIRECTORY);
        if (hasPendingErasure(directory)) {
            try (Stream<Path> files = Files.list(pending)) {
                for (Path file : files.sorted(Comparator.comparing(path -> path.endsWith(SavepointManifest.FILE_NAME)))
                        .toList()) {
                    Files.move(file, directory.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
                    PrivateFiles.forcePath(directory);
                }
            }
            Files.delete(pending);
        }
    }

    private Set<ByteBuffer> rewriteShards(String operator, List<byte[]> keys) throws IOException {
        long[] fileBytes = manifest.shardFileBytes();
        Map<Integer, Set<ByteBuffer>> keysByShard = keys.stream()
                .collect(Collectors.groupingBy(
                        key -> KeyGroups.getKeyGroup(key, fileBytes.length),
                        Collectors.mapping(ByteBuffer::wrap, Collectors.toSet())));
        Set<ByteBuffer> matchedKeys = new HashSet<>();
        SavepointRuns runs = manifest.runs();
        if (runs != null) {
            for (var shard : keysByShard.entrySet()) {
                runs = RunFilter.filterShard(
                        new RunSource(storage, runs),
                        update,
                        shard.getKey(),
                        page -> removeEntries(page, operator, shard.getValue(), matchedKeys));
            }
            update.commitManifest(manifest.withRuns(runs));
            return matchedKeys;
        }
        Path directory = storage.requireDirectory("A savepoint with format_version=1");
        Path pending = update.createTemporaryDirectory(DataKey.NONE);
        for (var shard : keysByShard.entrySet()) {
            try (ShardFile input = ShardFile.openFile(directory, shard.getKey(), manifest);
                    ShardFile output = input.createReplacement(pending)) {
                while (input.getOffset() < fileBytes[shard.getKey()]) {
                    output.appendBlock(removeEntries(input.readBlock(), operator, shard.getValue(), matchedKeys));
                }
                fileBytes[shard.getKey()] = output.getOffset();
            }
            PrivateFiles.forcePath(ShardFile.getPath(pending, shard.getKey()));
        }
        manifest.writeManifest(pending);
        movePendingFiles(directory);
        return matchedKeys;
    }

    private byte[] removeEntries(byte[] block, String operator, Set<ByteBuffer> keys, Set<ByteBuffer> matchedKeys) {
        ByteWriter kept = new ByteWriter(block.length);
        EntryCursor cursor = new EntryCursor();
        for (ByteReader reader = new ByteReader(block); reader.getRemainingBytes() > 0; ) {
            int start = reader.getPosition();
            cursor.readEntry(reader);
            byte[] storageKey = Arrays.copyOfRange(block, cursor.getKeyOffset(), cursor.getCellOffset());
            StorageKeys.DecodedKey key = StorageKeys.isInternal(storageKey) ? null : StorageKeys.decodeKey(storageKey);
            if (key != null
                    && keys.contains(ByteBuffer.wrap(key.key()))
                    && manifest.catalog()
                            .schemas()
                            .get(key.stateId())
                            .operator()
                            .equals(operator)) {
                matchedKeys.add(ByteBuffer.wrap(key.key()));
            } else {
                kept.writeBytes(block, start, reader.getPosition() - start);
            }
        }
        return kept.toByteArray();
    }
}
