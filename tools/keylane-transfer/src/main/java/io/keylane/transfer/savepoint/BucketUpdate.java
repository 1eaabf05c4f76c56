package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore.VersionedContent;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.storage.object.ObjectWriter;
import io.keylane.storage.savepoint.RunCodec;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Changes a savepoint in object storage. No object is ever overwritten, except the manifest by a conditional write, and no two manifests are
 * equal. So of several concurrent updates one commits. An update whose write has an unknown outcome deletes nothing. Only {@link #writeRun} is
 * thread-safe.
 */
final class BucketUpdate implements SavepointUpdate {
    private final SavepointBucket savepoint;
    private final RunPool pool;
    private final String uploadDirectory = UUID.randomUUID().toString();

    /** Those of other updates, which cannot commit after this one, because they precede its read of the manifest. */
    private final List<ObjectName> earlierReferences;

    private final List<ObjectName> ownReferences = new ArrayList<>();

    /** Null for a creation. */
    private final @Nullable VersionedContent replacedManifest;

    BucketUpdate(SavepointBucket savepoint, boolean isCreation) throws IOException {
        this.savepoint = savepoint;
        pool = savepoint.getPool();
        earlierReferences = pool.listReferences(savepoint.getPrefix());
        replacedManifest = isCreation ? null : pool.store().readObject(savepoint.getManifestName());
        if (replacedManifest != null) {
            addReferences(List.of(uploadDirectory), null);
        } else if (!isCreation) {
            throw SavepointManifest.createIncompleteFailure(savepoint);
        }
    }

    private void addReferences(Collection<String> names, @Nullable String wrappedKey) throws IOException {
        ownReferences.add(
                pool.writeReferences(savepoint.getPrefix(), new RunPool.References(List.copyOf(names), wrappedKey)));
    }

    Creation beginCreation(@Nullable SavepointBase base) throws IOException {
        Set<String> interruptedNames = new HashSet<>();
        String earlierKey = null;
        for (ObjectName name : earlierReferences) {
            RunPool.References interrupted = pool.readReferences(name);
            interruptedNames.addAll(interrupted.names());
            earlierKey = interrupted.wrappedKey();
        }
        DataKey key = savepoint
                .access
                .keys()
                .selectKey(base == null ? earlierKey : base.runs().wrappedKey());
        addReferences(List.of(uploadDirectory), key.wrappedKey());
        SavepointRuns baseRuns = base == null ? SavepointRuns.NONE : base.runs();
        return new Creation(this, key, new RunUploader(savepoint, new RunObjectNames(uploadDirectory, key), runIds -> {
            Set<String> names = new HashSet<>(interruptedNames);
            baseRuns.listRuns().stream()
                    .filter(run -> run.object() != null && runIds.contains(run.parseId()))
                    .forEach(run -> names.add(run.object()));
            return shareObjects(names, key);
        }));
    }

    /** References {@code names}, and returns the size of each of their objects that no collection can delete any more. */
    private Map<String, Long> shareObjects(Set<String> names, DataKey key) throws IOException {
        if (names.isEmpty()) {
            return Map.of();
        }
        addReferences(names, key.wrappedKey());
        Set<String> announcedNames = pool.readAnnouncedNames();
        Map<String, Long> sizesByObject = pool.listObjects();
        sizesByObject.keySet().removeIf(name -> announcedNames.contains(name) || !RunPool.isCovered(name, names));
        return sizesByObject;
    }

    @Override
    public SavedRun writeRun(int shard, RunSummary run, DataKey key, IntFunction<RunPage> pageReader)
            throws IOException {
        String name = new RunObjectNames(uploadDirectory, key).createName(shard, run);
        var codec = new RunCodec(run.runId(), key.bytes());
        try (var writer = new ObjectWriter(
                savepoint.access.objectStore(), pool.getDirectory().resolveChild(name))) {
            while (!codec.isComplete()) {
                codec.encodePage(pageReader.apply(codec.getNextPartIndex()), writer::writeChunks);
            }
            return SavedRun.create(run, writer.finishObject(), name);
        }
    }

    @Override
    public Path createTemporaryDirectory(DataKey key) throws IOException {
        return TemporaryStore.createLocalDirectory();
    }

    @Override
    public void commitManifest(SavepointManifest manifest) throws IOException {
        SavepointRuns runs = Objects.requireNonNull(manifest.runs());
        byte[] bytes = ManifestEnvelope.formatManifest(manifest, savepoint).getBytes(UTF_8);
        ObjectName finalReferences = pool.writeReferences(
                savepoint.getPrefix(), new RunPool.References(runs.listObjectNames(), runs.wrappedKey()));
        if (!tryWriteManifest(bytes, runs)) {
            pool.store().deleteObject(finalReferences);
            deleteReferences(ownReferences);
            pool.collectGarbage();
            throw new ConflictException(savepoint);
        } else if (replacedManifest != null) {
            deleteReplacedObjects(runs);
            return;
        }
        // A deletion of the incomplete savepoint may have removed the references just before the manifest arrived.
        savepoint.checkRunsRetained(runs);
        try {
            deleteReplacedObjects(runs);
        } catch (ObjectStoreException exception) {
            System.err.printf(
                    "%s is complete, but unused objects remain until the next savepoint or deletion: %s%n",
                    savepoint, exception.getMessage());
        }
    }

    /** Returns false if another command has deleted this update's references, or has written the manifest. */
    private boolean tryWriteManifest(byte[] bytes, SavepointRuns runs) throws IOException {
        if (!pool.listReferences(savepoint.getPrefix()).containsAll(ownReferences)) {
            return false;
        }
        Set<String> addedNames = new HashSet<>(runs.listObjectNames());
        if (replacedManifest != null) {
            ManifestEnvelope.parseObjectNames(replacedManifest.bytes()).forEach(addedNames::remove);
        }
        if (!Collections.disjoint(pool.readAnnouncedNames(), addedNames)) {
            throw new ConflictException(savepoint);
        }
        savepoint.checkRunSizes(runs);
        return pool.store()
                .tryReplaceObject(
                        savepoint.getManifestName(),
                        replacedManifest == null ? null : replacedManifest.version(),
                        bytes);
    }

    private void deleteReplacedObjects(SavepointRuns runs) throws IOException {
        deleteReferences(earlierReferences);
        deleteReferences(ownReferences);
        deleteReplacedFiles(runs);
        pool.collectGarbage();
    }

    private void deleteReferences(List<ObjectName> names) throws IOException {
        for (ObjectName name : names) {
            pool.store().deleteObject(name);
        }
    }

    /** Only a directory that was copied to the bucket has runs in its own prefix. */
    private void deleteReplacedFiles(SavepointRuns runs) throws IOException {
        Set<Path> keptFiles = runs.listFiles(Path.of("")).keySet();
        for (String name : savepoint.listNames()) {
            if (RunFile.isRunName(name) && !keptFiles.contains(Path.of(name))) {
                pool.store().deleteObject(savepoint.getPrefix().resolveChild(name));
            }
        }
    }

    /** The references of an update that has not committed stay, so that a repeated command keeps its uploads. */
    @Override
    public void close() {}
}
