package io.keylane.simulation.fault;

import io.keylane.coordinator.state.ClusterState;
import io.keylane.protocol.Placement;
import io.keylane.simulation.cluster.CheckedJob;
import io.keylane.simulation.cluster.StorageHost;
import io.keylane.simulation.cluster.TestCluster;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Adds storage nodes, and decommissions one at a time. An operator destroys that node as soon as it holds no shard. */
final class StorageResizing {
    private static final int MAX_NODE_COUNT = 6;

    private final TestCluster cluster;
    private @Nullable StorageHost candidate;

    StorageResizing(TestCluster cluster) {
        this.cluster = cluster;
        cluster.getLog().addCommitObserver(command -> retireIfEmpty());
        cluster.getLog().addCommitObserver(command -> addNodeForNewJob());
    }

    void addNode() {
        if (cluster.getStorageNodes().size() < MAX_NODE_COUNT) {
            cluster.addStorageNode().start();
        }
    }

    /** The request may be lost or refused. The result cancels it if {@code isCancelled}. */
    Runnable decommissionNode(StorageHost host, boolean isCancelled) {
        if (candidate == null || candidate.isRetired()) {
            candidate = host;
        }
        String name = candidate.getName();
        cluster.callLeader(leader -> leader.decommissionNode(name, true)).isDone();
        return () -> {
            if (isCancelled) {
                cluster.callLeader(leader -> leader.decommissionNode(name, false))
                        .isDone();
            }
        };
    }

    private void retireIfEmpty() {
        ClusterState state = cluster.getLog().getCommittedState();
        if (candidate != null
                && !candidate.isRetired()
                && cluster.getJobs().stream().noneMatch(CheckedJob::isRestoring)
                && state.getStorageMembership().isDecommissioned(candidate.getName())
                && state.getJobs().stream().noneMatch(job -> holdsReplica(candidate, job.placement()))) {
            candidate.retire();
            if (cluster.getStorageNodes().size() < Placement.REPLICA_COUNT) {
                addNode();
            }
        }
    }

    /** A new job needs three nodes that accept shards. A node loss during a decommissioning can leave only two. */
    private void addNodeForNewJob() {
        var membership = cluster.getLog().getCommittedState().getStorageMembership();
        if (cluster.getJobs().stream().anyMatch(job -> job.getChecker().findJob() == null)
                && cluster.getStorageNodes().size() == Placement.REPLICA_COUNT
                && cluster.getStorageNodes().stream().anyMatch(host -> membership.isDecommissioned(host.getName()))) {
            addNode();
        }
    }

    private static boolean holdsReplica(StorageHost host, Placement placement) {
        return Arrays.stream(placement.replicas())
                .anyMatch(node -> placement.nodes().get(node).name().equals(host.getName()));
    }
}
