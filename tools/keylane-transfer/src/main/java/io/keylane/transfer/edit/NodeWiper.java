package io.keylane.transfer.edit;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterClient;
import io.keylane.admin.ProgressReporter;
import io.keylane.coordinator.admin.ClusterResponse;
import io.keylane.coordinator.admin.ErasureScope;
import io.keylane.coordinator.leader.edit.DiskPurge;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.transfer.session.ToolSession;
import io.keylane.transfer.state.PinnedScan;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Removes the entries that remain in a decommissioned node's log and free space. A later erasure cannot reach them. */
public final class NodeWiper {
    private static final Duration TIMEOUT = Duration.ofHours(1);

    private NodeWiper() {}

    /**
     * The node must be running, and hold no shard. Returns false if its log may still have entries of an import or
     * restore that has no checkpoint yet.
     */
    public static boolean wipeNode(ClusterClient client, String nodeName) throws IOException {
        List<ClusterResponse.JobSummary> jobs = client.describeCluster().jobs();
        boolean isComplete = jobs.stream().noneMatch(ClusterResponse.JobSummary::hasUnfinishedImport);
        for (ClusterResponse.JobSummary job : jobs) {
            ClusterClient jobClient = new ClusterClient(client.getAccess(), job.name());
            if (jobClient.getStatus().lastCheckpoint() != null) {
                // A node that knows this checkpoint also knows that its shards have moved.
                PinnedCheckpoint checkpoint = PinnedScan.describeCheckpoint(jobClient);
                for (NodeEndpoint node : checkpoint.placement().nodes()) {
                    if (node.name().equals(nodeName)) {
                        wipeJob(client.getAccess(), node, checkpoint.jobId(), checkpoint.checkpoint(), new int[0]);
                    }
                }
            } else if (client.describeErasureScope(job.name()).holders().stream()
                    .anyMatch(holder -> holder.isInPlacement() && holder.name().equals(nodeName))) {
                isComplete = false;
            }
        }
        ErasureScope scope = client.describeErasureScope("");
        for (ErasureScope.Holder holder : scope.holders()) {
            NodeEndpoint node = holder.endpoint();
            if (node != null && node.name().equals(nodeName)) {
                wipeJob(client.getAccess(), node, 0, CheckpointId.INITIAL, scope.deletedJobIds());
            }
        }
        return isComplete;
    }

    private static void wipeJob(
            ClusterAccess access, NodeEndpoint node, int jobId, CheckpointId checkpoint, int[] deletedJobIds)
            throws IOException {
        try (ToolSession session = new ToolSession(access)) {
            // Naming any shard makes the node delete its log.
            var purge = new DiskPurge(
                    session.getEnvironment(),
                    jobId,
                    List.of(node.name()),
                    checkpoint,
                    new int[] {0},
                    List.of(),
                    deletedJobIds);
            session.getEnvironment().getTransport().registerEndpoint(node);
            session.getEnvironment().getTransport().setHandler(purge);
            session.awaitStep(
                    session.submitStep(purge::startPurge),
                    TIMEOUT,
                    purge::getWaitReason,
                    new ProgressReporter("Wiping"));
        }
    }
}
