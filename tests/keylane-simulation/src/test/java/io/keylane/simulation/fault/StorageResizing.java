package io.keylane.simulation.fault;

import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.ImportNames;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.EditMessage.EditRequest;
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
        cluster.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            if (message instanceof EditRequest request && isImportBlocked(request)) {
                cluster.getSimulation().schedule(0, () -> addNodeForImport(request));
            }
            return message;
        });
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
        if (cluster.getJobs().stream().anyMatch(job -> job.getChecker().findJob() == null) && lacksNodeForNewJob()) {
            addNode();
        }
    }

    private void addNodeForImport(EditRequest request) {
        if (isImportBlocked(request)) {
            addNode();
        }
    }

    /** An import also creates a job. */
    private boolean isImportBlocked(EditRequest request) {
        return request.importPlan() != null
                && request.attempt() == 0
                && cluster.getLog().getCommittedState().findJob(ImportNames.toImportName(request.jobName())) == null
                && lacksNodeForNewJob();
    }

    private boolean lacksNodeForNewJob() {
        var membership = cluster.getLog().getCommittedState().getStorageMembership();
        return cluster.getStorageNodes().size() == Placement.REPLICA_COUNT
                && cluster.getStorageNodes().stream().anyMatch(host -> membership.isDecommissioned(host.getName()));
    }

    private static boolean holdsReplica(StorageHost host, Placement placement) {
        return Arrays.stream(placement.replicas())
                .anyMatch(node -> placement.nodes().get(node).name().equals(host.getName()));
    }
}
