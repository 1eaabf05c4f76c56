package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore.VersionedContent;
import io.keylane.storage.object.ObjectWriter;
import io.keylane.storage.savepoint.RunCodec;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Changes a savepoint in object storage. No object is ever overwritten, except the manifest by a conditional write. So of several
 * concurrent updates one commits, and a paused command or node damages nothing. Thread-safe.
 */
final class BucketUpdate implements SavepointUpdate {
    private final SavepointBucket savepoint;
    private final RunPool pool;
    private final String uploadDirectory = UUID.randomUUID().toString();

    /** Those of this update, and of others that cannot commit after it, because they precede its read of the manifest. */
    private final List<ObjectName> replacedReferences;

    private final @Nullable String manifestVersion;

    BucketUpdate(SavepointBucket savepoint, boolean isCreation) throws IOException {
        this.savepoint = savepoint;
        pool = savepoint.getPool();
        replacedReferences = new ArrayList<>(pool.listReferences(savepoint.getPrefix()));
        VersionedContent manifest = isCreation ? null : pool.store().readObject(savepoint.getManifestName());
        manifestVersion = manifest == null ? null : manifest.version();
        if (manifest != null) {
            addReferences(Set.of(uploadDirectory), null);
        }
    }

    private void addReferences(Set<String> names, @Nullable String wrappedKey) throws IOException {
        replacedReferences.add(
                pool.writeReferences(savepoint.getPrefix(), new RunPool.References(List.copyOf(names), wrappedKey)));
    }

    Creation beginCreation(@Nullable SavepointBase base) throws IOException {
        Set<String> names = new HashSet<>(Set.of(uploadDirectory));
        String earlierKey = null;
        for (RunPool.References interrupted : pool.readReferences(replacedReferences)) {
            names.addAll(interrupted.names());
            earlierKey = interrupted.wrappedKey();
        }
        List<ObjectName> baseReferences = base != null && base.storage() instanceof SavepointBucket bucket
                ? pool.listReferences(bucket.getPrefix())
                : List.of();
        pool.readReferences(baseReferences).forEach(references -> names.addAll(references.names()));
        DataKey key = savepoint
                .access
                .keys()
                .selectKey(base == null ? earlierKey : base.runs().wrappedKey());
        addReferences(names, key.wrappedKey());
        if (!baseReferences.isEmpty()
                && !pool.listReferences(baseReferences.get(0).getParent()).containsAll(baseReferences)) {
            // A repeated command must not adopt objects whose deletion has begun.
            pool.store().deleteObject(replacedReferences.get(replacedReferences.size() - 1));
            throw new ConflictException(baseReferences.get(0).getParent());
        }
        Map<String, Long> sizesByObject = new HashMap<>(pool.listObjects());
        sizesByObject.keySet().removeIf(name -> !RunPool.isCovered(name, names));
        if (base != null) {
            base.runs().listRuns().stream()
                    .filter(run -> !Long.valueOf(run.fileBytes()).equals(sizesByObject.get(run.object())))
                    .forEach(run -> sizesByObject.remove(run.object()));
        }
        return new Creation(
                this,
                key,
                new RunUploader(pool.getDirectory(), new RunObjectNames(uploadDirectory, key), sizesByObject));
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
        List<String> objectNames = runs.listRuns().stream()
                .map(SavedRun::object)
                .filter(Objects::nonNull)
                .toList();
        ObjectName references =
                pool.writeReferences(savepoint.getPrefix(), new RunPool.References(objectNames, runs.wrappedKey()));
        if (!tryWriteManifest(manifest, runs)) {
            pool.store().deleteObject(references);
            pool.store().deleteObject(replacedReferences.get(replacedReferences.size() - 1));
            pool.collectGarbage();
            throw new ConflictException(savepoint);
        }
        for (ObjectName replaced : replacedReferences) {
            pool.store().deleteObject(replaced);
        }
        deleteReplacedFiles(runs);
        pool.collectGarbage();
    }

    /** A command that has deleted this update's references may be deleting its objects. */
    private boolean tryWriteManifest(SavepointManifest manifest, SavepointRuns runs) throws IOException {
        if (!pool.listReferences(savepoint.getPrefix())
                .contains(replacedReferences.get(replacedReferences.size() - 1))) {
            return false;
        }
        savepoint.checkRunSizes(runs);
        return pool.store()
                .tryReplaceObject(
                        savepoint.getManifestName(),
                        manifestVersion,
                        manifest.formatJson().getBytes(UTF_8));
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
