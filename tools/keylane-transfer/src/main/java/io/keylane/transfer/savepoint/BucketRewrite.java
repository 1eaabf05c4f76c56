package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore.VersionedContent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Replaces the manifest of a complete savepoint in object storage. */
final class BucketRewrite extends BucketUpdate {
    /** Those of other updates, which cannot commit after this one, because they precede its read of the manifest. */
    private final List<ObjectName> earlierReferences;

    private final VersionedContent replacedManifest;

    BucketRewrite(SavepointBucket savepoint) throws IOException {
        super(savepoint);
        earlierReferences = pool.listReferences(savepoint.getPrefix());
        VersionedContent manifest = pool.store().readObject(savepoint.getManifestName());
        if (manifest == null) {
            savepoint.getManifestCopies().restoreManifest();
            manifest = pool.store().readObject(savepoint.getManifestName());
        }
        if (manifest == null) {
            throw SavepointManifest.createIncompleteFailure(savepoint);
        }
        replacedManifest = manifest;
        addReferences(new RunPool.References(List.of(uploadDirectory), null, null));
    }

    @Override
    public void commitManifest(SavepointManifest manifest) throws IOException {
        SavepointRuns runs = Objects.requireNonNull(manifest.runs());
        byte[] bytes = ManifestEnvelope.formatManifest(manifest, savepoint).getBytes(UTF_8);
        ObjectName finalReferences = pool.writeReferences(
                savepoint.getPrefix(), new RunPool.References(runs.listObjectNames(), runs.wrappedKey(), null));
        if (!tryWriteManifest(bytes, runs)) {
            throw discardUpdate(finalReferences);
        }
        copyManifest();
        pool.deleteObjects(earlierReferences);
        pool.deleteObjects(ownReferences);
        deleteReplacedFiles(runs);
        pool.collectGarbage();
    }

    /** Returns false if another command has deleted this update's references, or has written the manifest. */
    private boolean tryWriteManifest(byte[] bytes, SavepointRuns runs) throws IOException {
        if (!pool.listReferences(savepoint.getPrefix()).containsAll(ownReferences)) {
            return false;
        }
        Set<String> addedNames = new HashSet<>(runs.listObjectNames());
        ManifestEnvelope.parseObjectNames(replacedManifest.bytes()).forEach(addedNames::remove);
        checkObjects(runs, addedNames);
        return pool.store().tryReplaceObject(savepoint.getManifestName(), replacedManifest.version(), bytes);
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
}
