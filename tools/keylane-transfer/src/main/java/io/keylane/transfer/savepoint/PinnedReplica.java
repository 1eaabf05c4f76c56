package io.keylane.transfer.savepoint;

import io.keylane.protocol.message.RunMessage;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.scrub.ReplicaDigest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One node's snapshot of one shard at a pinned checkpoint. Each method blocks, and has no result if the node is unreachable or lacks the snapshot. */
interface PinnedReplica {
    /** {@code runs} are oldest first. */
    record RunListing(int storeFormatVersion, List<RunSummary> runs) {}

    String getNodeName();

    int getShard();

    Optional<RunListing> listRuns();

    Optional<ReplicaDigest> readDigest(RunMessage.DigestScope scope);

    @Nullable
    RunPage readPage(long runId, int partIndex);

    /** Has the node write a run to {@code name}, and returns the object's size. Throws if the object storage fails. */
    OptionalLong uploadRun(long runId, ObjectName name, DataKey key) throws IOException;
}
