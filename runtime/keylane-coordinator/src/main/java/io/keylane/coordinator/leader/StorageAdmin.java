package io.keylane.coordinator.leader;

import io.keylane.coordinator.admin.ClusterResponse;
import io.keylane.coordinator.admin.ClusterResponse.JobSummary;
import io.keylane.coordinator.admin.ClusterResponse.NodeSummary;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.planning.StorageNodeView;
import io.keylane.coordinator.state.Change.DecommissionNode;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.StorageMembership;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the admin requests that concern the storage nodes of all jobs. */
final class StorageAdmin {
    private record Request(DecommissionNode change, CompletableFuture<Boolean> result) {}

    private final LeaderContext context;
    private final StorageRegistry storage;
    private final Queue<Request> requests = new ArrayDeque<>();
    private long proposedRevision = -1;
    private long proposalNanos;

    StorageAdmin(LeaderContext context, StorageRegistry storage) {
        this.context = context;
        this.storage = storage;
    }

    /** The result completes when {@code change} is committed, or fails if it is not allowed. */
    CompletableFuture<Boolean> addRequest(DecommissionNode change) {
        Request request = new Request(change, new CompletableFuture<>());
        requests.add(request);
        update();
        return request.result();
    }

    /** Handles one request at a time, so that each is checked against the effects of the earlier ones. */
    void update() {
        StorageMembership membership = context.state.getStorageMembership();
        while (!requests.isEmpty() && tryAnswer(requests.element(), membership)) {
            requests.remove();
        }
        if (!requests.isEmpty()
                && storage.recovery.recordQuorum.isRecordComplete()
                && (proposedRevision != membership.revision()
                        || context.clock.hasElapsed(proposalNanos, context.timeouts.proposal()))) {
            proposedRevision = membership.revision();
            proposalNanos = context.clock.getNanos();
            context.log.proposeCommand(
                    new Command("", proposedRevision, requests.element().change()).toBytes());
        }
    }

    void failRequests(RuntimeException cause) {
        requests.forEach(request -> request.result().completeExceptionally(cause));
    }

    ClusterResponse describeCluster(List<JobSummary> jobs) {
        List<JobRecord> records = List.copyOf(context.state.getJobs());
        List<StorageNodeView> views = listNodes();
        List<NodeSummary> nodes = views.stream()
                .map(node -> describeNode(node, records))
                .filter(node -> node.isAlive() || node.shardCount() > 0 || !node.isDecommissioned())
                .toList();
        int movingShardCount =
                records.stream().mapToInt(job -> job.placement().moves().size()).sum();
        List<String> degradedNodes =
                records.stream().flatMap(this::findDegradedNodes).distinct().toList();
        boolean mayHaveUnknownShards = storage.recovery.mayHaveUnknownShards();
        boolean isBalanced = movingShardCount == 0
                && degradedNodes.isEmpty()
                && views.stream().noneMatch(node -> node.health() == StorageNodeView.Health.UNKNOWN)
                && nodes.stream().noneMatch(node -> node.isDecommissioned() && node.shardCount() > 0)
                && records.stream()
                        .allMatch(job -> PlacementScheduler.findNextPlacement(context, storage, job) == null);
        return new ClusterResponse(
                jobs,
                nodes,
                movingShardCount,
                isBalanced,
                isBalanced ? "" : describeWait(jobs, views, degradedNodes),
                mayHaveUnknownShards,
                storage.recovery.isRestoringLog());
    }

    /** Returns the nodes with an unavailable or lagging replica. Its shard is rebalanced only after the repair. */
    private Stream<String> findDegradedNodes(JobRecord job) {
        List<StorageNodeView> views = storage.getViews(job);
        int[] replicas = job.placement().replicas();
        return IntStream.range(0, replicas.length)
                .filter(index -> views.get(replicas[index]).isUnavailable()
                        || views.get(replicas[index]).laggingShards().contains(index / Placement.REPLICA_COUNT))
                .mapToObj(index -> views.get(replicas[index]).endpoint().name());
    }

    private boolean tryAnswer(Request request, StorageMembership membership) {
        DecommissionNode change = request.change();
        if (membership.isApplied(change) && isKnown(change.nodeName(), membership)) {
            abandonNode(change);
            request.result().complete(true);
        } else if (context.clock.hasElapsed(0, context.timeouts.silence())) {
            // A new leader first waits for the reports of all live nodes.
            String refusal = findRefusal(change, membership);
            if (refusal == null) {
                abandonNode(change);
                String wait = storage.recovery.recordQuorum.describeWait();
                refusal = wait.isEmpty() ? null : "The leader waits for %s, and repeat this command".formatted(wait);
            }
            if (refusal != null) {
                request.result().completeExceptionally(new IllegalArgumentException(refusal));
            }
        } else {
            request.result()
                    .completeExceptionally(
                            new IllegalStateException("The leader has not heard from all storage nodes yet"));
        }
        return request.result().isDone();
    }

    private void abandonNode(DecommissionNode change) {
        if (change.isDecommissioned()) {
            storage.abandonNode(change.nodeName());
        }
    }

    private boolean isKnown(String nodeName, StorageMembership membership) {
        return membership.isDecommissioned(nodeName)
                || context.state.getRecordHolders().contains(nodeName)
                || membership.formerHolders().contains(nodeName)
                || listNodes().stream().anyMatch(node -> node.endpoint().name().equals(nodeName));
    }

    private @Nullable String findRefusal(DecommissionNode change, StorageMembership membership) {
        List<StorageNodeView> nodes = listNodes();
        if (!isKnown(change.nodeName(), membership)) {
            return "node='%s' must be one of the storage nodes %s"
                    .formatted(
                            change.nodeName(),
                            nodes.stream().map(node -> node.endpoint().name()).toList());
        }
        if (change.isWiped()) {
            return membership.isDecommissioned(change.nodeName()) && !storage.holdsReplica(change.nodeName())
                    ? null
                    : "node='%s' must be decommissioned and hold no shard".formatted(change.nodeName());
        }
        long remainingCount = nodes.stream()
                .filter(node -> node.acceptsShards() && !node.endpoint().name().equals(change.nodeName()))
                .count();
        return !change.isDecommissioned() || remainingCount >= Placement.REPLICA_COUNT
                ? null
                : "Without node='%s', %d available storage nodes remain, but each shard needs %d. Add a node first"
                        .formatted(change.nodeName(), remainingCount, Placement.REPLICA_COUNT);
    }

    private List<StorageNodeView> listNodes() {
        // This adds the nodes that only a placement names.
        context.state.getJobs().forEach(storage::getViews);
        return storage.getViews(null);
    }

    private NodeSummary describeNode(StorageNodeView node, List<JobRecord> jobs) {
        String name = node.endpoint().name();
        int shardCount = 0;
        int incomingCount = 0;
        int outgoingCount = 0;
        for (JobRecord job : jobs) {
            Placement placement = job.placement();
            int index =
                    placement.nodes().stream().map(NodeEndpoint::name).toList().indexOf(name);
            shardCount += (int) Arrays.stream(placement.replicas())
                    .filter(replica -> replica == index)
                    .count();
            incomingCount += (int) placement.moves().stream()
                    .filter(move -> move.toNode() == index)
                    .count();
            outgoingCount += (int) placement.moves().stream()
                    .filter(move -> move.fromNode() == index)
                    .count();
        }
        StorageReport report = storage.findReport(name);
        return new NodeSummary(
                name,
                node.zone(),
                report != null && storage.isAlive(node.endpoint()),
                node.isDecommissioned(),
                shardCount,
                incomingCount,
                outgoingCount,
                report == null ? 0 : report.repairedBytes());
    }

    private String describeWait(List<JobSummary> jobs, List<StorageNodeView> nodes, List<String> degradedNodes) {
        long acceptingCount =
                nodes.stream().filter(StorageNodeView::acceptsShards).count();
        if (acceptingCount < Placement.REPLICA_COUNT) {
            return "only %d storage nodes accept shards".formatted(acceptingCount);
        }
        return jobs.stream()
                .filter(job -> job.jobState() != JobState.RUNNING && job.jobState() != JobState.FINISHED)
                .filter(job -> Optional.ofNullable(context.state.findJob(job.name()))
                        .filter(found -> !found.placement().moves().isEmpty())
                        .isPresent())
                .map(job ->
                        "job '%s' is %s, and a move ends only at a checkpoint".formatted(job.name(), job.jobState()))
                .findFirst()
                .orElse(degradedNodes.isEmpty() ? "" : "%s must catch up or be replaced".formatted(degradedNodes));
    }
}
