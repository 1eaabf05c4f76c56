package io.keylane.transfer.savepoint;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.node.PrivateFiles;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.transfer.editor.ErasedKeys;
import io.keylane.transfer.editor.KeyMatcher;
import io.keylane.transfer.state.ErasureRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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

    private final ErasedKeys requestedKeys;
    private final PendingErasures erasures;

    /** The indexes of the request's keys that had an entry, and the erasures of which the savepoint has no byte any more. */
    public record Rewrite(Set<Integer> matchedIndexes, List<String> erasureIds) {}

    private SavepointEraser(SavepointStorage storage, SavepointUpdate update, ErasureRequest request)
            throws IOException {
        this.storage = storage;
        this.update = update;
        manifest = SavepointManifest.readManifest(storage);
        PendingErasures earlier = PendingErasures.readErasures(storage, manifest);
        requestedKeys = request.hashKeys(manifest.catalog(), earlier.selectHashSeed());
        int[] shards =
                requestedKeys.listShards(request.serializeKeys(manifest.catalog()), manifest.shardFileBytes().length);
        // State that follows a key's deletion stays, because a restore does not read its records again.
        int deletedCount = request.deletions().countDeletedKeys(manifest.jobInstanceId(), manifest.checkpoint());
        erasures = earlier.addErasure(request.erasureId(), requestedKeys.skipKeys(deletedCount), shards);
    }

    /**
     * Rewrites the savepoint without the keys of {@code request} and of its {@link PendingErasures}. It waits up to
     * {@code lockTimeout} for other commands.
     *
     * @param isDeferred whether to add {@code request} to those erasures instead. Format version 1 is always rewritten.
     */
    public static Rewrite eraseKeys(
            SavepointStorage storage, ErasureRequest request, boolean isDeferred, Duration lockTimeout)
            throws IOException {
        while (true) {
            try (SavepointUpdate update = storage.beginUpdate(lockTimeout)) {
                SavepointEraser eraser = new SavepointEraser(storage, update, request);
                if (isDeferred && eraser.manifest.runs() != null) {
                    update.commitManifest(eraser.erasures.storeErasures(storage, eraser.manifest));
                    return new Rewrite(Set.of(), List.of());
                }
                return new Rewrite(
                        eraser.rewriteShards(),
                        Stream.concat(eraser.erasures.erasureIds().stream(), Stream.of(request.erasureId()))
                                .distinct()
                                .toList());
            } catch (SavepointUpdate.ConflictException conflict) {
                System.err.println(conflict.getMessage() + ". Erasing from its result.");
            }
        }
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

    private Set<Integer> rewriteShards() throws IOException {
        long[] fileBytes = manifest.shardFileBytes();
        Set<Integer> matchedIndexes = new HashSet<>();
        KeyMatcher requestMatcher = createMatcher(requestedKeys);
        List<KeyMatcher> matchers =
                erasures.keys().stream().map(this::createMatcher).toList();
        Predicate<byte[]> isErased = storageKey -> {
            boolean isMatch = matchers.stream().anyMatch(matcher -> matcher.findKeyIndexes(storageKey).length > 0);
            if (isMatch) {
                Arrays.stream(requestMatcher.findKeyIndexes(storageKey)).forEach(matchedIndexes::add);
            }
            return isMatch;
        };
        SavepointRuns runs = manifest.runs();
        if (runs != null) {
            for (int shard : erasures.shards()) {
                runs = RunFilter.filterShard(
                        new RunSource(storage, runs), update, shard, page -> removeEntries(page, isErased));
            }
            update.commitManifest(manifest.withRuns(runs, null));
            return matchedIndexes;
        }
        Path directory = storage.requireDirectory("A savepoint with format_version=1");
        Path pending = update.createTemporaryDirectory(DataKey.NONE);
        for (int shard : erasures.shards()) {
            try (ShardFile input = ShardFile.openFile(directory, shard, manifest);
                    ShardFile output = input.createReplacement(pending)) {
                while (input.getOffset() < fileBytes[shard]) {
                    output.appendBlock(removeEntries(input.readBlock(), isErased));
                }
                fileBytes[shard] = output.getOffset();
            }
            PrivateFiles.forcePath(ShardFile.getPath(pending, shard));
        }
        manifest.writeManifest(new SavepointDirectory(pending, storage.access));
        movePendingFiles(directory);
        return matchedIndexes;
    }

    private KeyMatcher createMatcher(ErasedKeys keys) {
        return new KeyMatcher(keys, manifest.catalog(), 0, keys.countKeys());
    }

    private static byte[] removeEntries(byte[] block, Predicate<byte[]> isErased) {
        ByteWriter kept = new ByteWriter(block.length);
        EntryCursor cursor = new EntryCursor();
        for (ByteReader reader = new ByteReader(block); reader.getRemainingBytes() > 0; ) {
            int start = reader.getPosition();
            cursor.readEntry(reader);
            byte[] storageKey = Arrays.copyOfRange(block, cursor.getKeyOffset(), cursor.getCellOffset());
            if (!isErased.test(storageKey)) {
                kept.writeBytes(block, start, reader.getPosition() - start);
            }
        }
        return kept.toByteArray();
    }
}
