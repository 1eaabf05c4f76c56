package io.keylane.transfer.savepoint;

import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.object.ObjectName;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Has the storage nodes upload the runs that a {@link RunPool} lacks. */
final class RunUploader implements RunTransfer {
    private static final int STREAMS_PER_NODE = 6;

    private final ObjectName poolDirectory;
    private final RunObjectNames names;

    /** The name and size of each object. */
    private final Map<String, Map.Entry<String, Long>> objectsByContentId = new ConcurrentHashMap<>();

    /** {@code sizesByObject} has the objects of the pool that the savepoint may share. */
    RunUploader(ObjectName poolDirectory, RunObjectNames names, Map<String, Long> sizesByObject) {
        this.poolDirectory = poolDirectory;
        this.names = names;
        sizesByObject.forEach(
                (name, size) -> objectsByContentId.put(RunObjectNames.parseContentId(name), Map.entry(name, size)));
    }

    @Override
    public int getStreamCount(int nodeCount) {
        return STREAMS_PER_NODE * nodeCount;
    }

    @Override
    public @Nullable SavedRun saveRun(PinnedReplica replica, RunSummary run) throws IOException {
        String contentId = names.createContentId(replica.getShard(), run);
        Map.Entry<String, Long> object = objectsByContentId.get(contentId);
        if (object == null) {
            String name = names.createName(replica.getShard(), run);
            OptionalLong size = replica.uploadRun(run.runId(), poolDirectory.resolveChild(name), names.key());
            if (size.isEmpty()) {
                return null;
            }
            object = Map.entry(name, size.getAsLong());
            objectsByContentId.put(contentId, object);
        }
        return SavedRun.create(run, object.getValue(), object.getKey());
    }
}
