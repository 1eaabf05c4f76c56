package io.keylane.transfer.savepoint;

import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectWriter;
import io.keylane.storage.savepoint.RunCodec;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;

/**
 * Changes a savepoint in object storage. No object is ever overwritten, except the manifest by a conditional write, and no two manifests are
 * equal. So of several concurrent updates at most one commits. An update whose write has an unknown outcome deletes nothing. Only {@link
 * #writeRun} is thread-safe.
 */
abstract sealed class BucketUpdate implements SavepointUpdate permits BucketCreation, BucketRewrite {
    final SavepointBucket savepoint;
    final RunPool pool;
    final List<ObjectName> ownReferences = new ArrayList<>();
    String uploadDirectory = UUID.randomUUID().toString();

    BucketUpdate(SavepointBucket savepoint) throws IOException {
        this.savepoint = savepoint;
        pool = savepoint.getPool();
    }

    final void addReferences(RunPool.References references) throws IOException {
        ownReferences.add(pool.writeReferences(savepoint.getPrefix(), references));
    }

    @Override
    public final SavedRun writeRun(int shard, RunSummary run, DataKey key, IntFunction<RunPage> pageReader)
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
    public final Path createTemporaryDirectory(DataKey key) throws IOException {
        return TemporaryStore.createLocalDirectory();
    }

    /** Fails if an object of {@code runs} is missing, or if a collection may delete one of {@code addedNames}. */
    final void checkObjects(SavepointRuns runs, Collection<String> addedNames) throws IOException {
        if (!Collections.disjoint(pool.readAnnouncedNames(), addedNames)) {
            throw new ConflictException(savepoint);
        }
        savepoint.checkRunSizes(runs);
    }

    /** Follows the write of the manifest, and precedes the deletion of any references. */
    final void copyManifest() throws IOException {
        if (!savepoint.getManifestCopies().tryWriteCopy()) {
            throw new ConflictException(savepoint);
        }
    }

    /** Deletes the objects of an update whose manifest can no longer be written. */
    final ConflictException discardUpdate(ObjectName finalReferences) throws IOException {
        pool.store().deleteObject(finalReferences);
        pool.deleteObjects(ownReferences);
        pool.collectGarbage();
        return new ConflictException(savepoint);
    }

    /** The references of an update that has not committed stay, so that a repeated command keeps its uploads. */
    @Override
    public final void close() {}
}
