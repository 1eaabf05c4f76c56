package io.keylane.storage.replica;

import io.keylane.protocol.message.EditMessage.PurgeRequest;
import io.keylane.storage.runtime.StorageContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Removes what deleted jobs have left on a node that has no part in the erased job. Thread ownership: the main loop. */
public final class NodePurges {
    private static final int MAX_PURGE_COUNT = 64;

    private final StorageContext context;

    /** Oldest first. A purge that is forgotten starts again. */
    private final Map<Long, CompletableFuture<Boolean>> resultsByPurgeId = new LinkedHashMap<>();

    public NodePurges(StorageContext context) {
        this.context = context;
    }

    /** Advances a purge, and returns what it waits for, or an empty string once it is complete. */
    public String advancePurge(PurgeRequest request) {
        CompletableFuture<Boolean> result =
                resultsByPurgeId.computeIfAbsent(request.purgeId(), purgeId -> startPurge(request));
        if (resultsByPurgeId.size() > MAX_PURGE_COUNT) {
            resultsByPurgeId.remove(resultsByPurgeId.keySet().iterator().next());
        }
        if (!result.isDone()) {
            return "a rewrite of its store, which also waits for running exports and savepoints";
        } else if (!result.join()) {
            resultsByPurgeId.remove(request.purgeId());
            return "the repair of a damaged shard";
        }
        return "";
    }

    /** The deletion of log files finishes first, and on the apply loop that of shards. */
    private CompletableFuture<Boolean> startPurge(PurgeRequest request) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        context.runAfterReleases(() -> context.runTask(
                context.getApplyLoop(), () -> JobPurges.purgeStore(context, request, List.of(), result)));
        return result;
    }
}
