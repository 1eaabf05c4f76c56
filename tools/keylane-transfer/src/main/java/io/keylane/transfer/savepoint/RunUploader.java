package io.keylane.transfer.savepoint;

import io.keylane.node.StartupException;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Has the storage nodes upload the runs that a {@link RunPool} lacks. It has each object verified that it shares, and replaces a damaged one. */
final class RunUploader implements RunTransfer {
    static final int STREAMS_PER_NODE = 6;

    private record PoolObject(String name, long byteCount, boolean isVerified) {}

    private final SavepointBucket savepoint;
    private final BucketCreation creation;
    private final Map<String, PoolObject> objectsByContentId = new ConcurrentHashMap<>();

    private RunVerifier verifier = RunVerifier.LOCAL;

    RunUploader(BucketCreation creation) {
        savepoint = creation.savepoint;
        this.creation = creation;
    }

    @Override
    public void beginAttempt(PinnedRuns pin) throws IOException {
        objectsByContentId.clear();
        addObjects(creation.beginAttempt(pin));
    }

    @Override
    public void shareBaseRuns(Set<Long> runIds, RunVerifier objectVerifier) throws IOException {
        verifier = objectVerifier;
        addObjects(creation.shareBaseRuns(runIds));
    }

    private void addObjects(Map<String, Long> sizesByObject) {
        sizesByObject.forEach((name, byteCount) -> objectsByContentId.putIfAbsent(
                RunObjectNames.parseContentId(name), new PoolObject(name, byteCount, false)));
    }

    @Override
    public int getStreamCount(int nodeCount) {
        return STREAMS_PER_NODE * nodeCount;
    }

    @Override
    public @Nullable SavedRun saveRun(PinnedReplica replica, RunSummary run) throws IOException {
        RunObjectNames names = creation.getNames();
        String contentId = names.createContentId(replica.getShard(), run);
        PoolObject object = objectsByContentId.get(contentId);
        SavedRun savedRun = object == null ? null : SavedRun.create(run, object.byteCount, object.name);
        if (object == null || savedRun == null || !(object.isVerified || verifyObject(replica.getShard(), savedRun))) {
            objectsByContentId.remove(contentId);
            String name = names.createName(replica.getShard(), run);
            OptionalLong size = replica.uploadRun(
                    run.runId(), savepoint.getPool().getDirectory().resolveChild(name), names.key());
            if (size.isEmpty()) {
                return null;
            }
            savedRun = SavedRun.create(run, size.getAsLong(), name);
        }
        objectsByContentId.put(
                contentId, new PoolObject(Objects.requireNonNull(savedRun.object()), savedRun.fileBytes(), true));
        return savedRun;
    }

    private boolean verifyObject(int shard, SavedRun run) throws IOException {
        try {
            verifier.verifyRun(savepoint, shard, run, creation.getNames().key());
            return true;
        } catch (StartupException | ObjectStoreException exception) {
            System.err.printf("%s. Copying its run from the cluster.%n", exception.getMessage());
            return false;
        }
    }
}
