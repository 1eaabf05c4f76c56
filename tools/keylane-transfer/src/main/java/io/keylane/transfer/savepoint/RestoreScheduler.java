package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.ProgressReporter;
import io.keylane.node.StartupException;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.RepairMessage.CopyProgress;
import io.keylane.protocol.message.RepairMessage.RestoreStatus;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Offers each shard of a savepoint to its replicas, and waits until every reachable replica and a quorum have it. All replicas read from
 * object storage. From a directory only the first reachable one does, and the others repair theirs. A node with a stalled disk is reachable, so after {@link #STALL_TIMEOUT}
 * without progress, each replica that lacks a shard gets the offer, and a quorum suffices.
 * A node that fails to read an object gets no further offers, and repairs its shards too. The members of a {@link TransferGroup} offer equal shares.
 */
final class RestoreScheduler implements RestoreServer.Listener {
    private static final long OFFER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration QUORUM_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);

    /** Covers the rewrite of a large shard, or its paced copy to another replica. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofHours(1);

    private record NodeStatus(
            long arrivalNanos, BitSet shards, OptionalLong copiedBytes, Map<Integer, Integer> permillesByShard) {}

    /** Returns no placement if the restore has ended. */
    interface PlacementSource {
        Optional<Placement> readPlacement() throws IOException;
    }

    private final ClusterAccess access;
    private final TransferPlan plan;
    private final @Nullable TransferGroup group;
    private final AtomicLong sentBytes;
    private final RunSource source;
    private final long[] shardBytes;
    private final LongSupplier clock;
    private final long startNanos;
    private final ProgressReporter progress = new ProgressReporter("Restoring");
    private final Map<String, NodeStatus> statusesByNode = new ConcurrentHashMap<>();
    private final Map<String, String> readFailuresByNode = new ConcurrentHashMap<>();
    private final AtomicLong unreportedBytes = new AtomicLong();
    private final CompletableFuture<Boolean> failure = new CompletableFuture<>();
    private long lastQuorumNanos;
    private long lastProgressNanos;
    private boolean hasStalled;
    private int lastRestoredCount;

    RestoreScheduler(
            ClusterAccess access,
            TransferPlan plan,
            RunSource source,
            @Nullable TransferGroup group,
            AtomicLong sentBytes) {
        this(access, plan, source, group, sentBytes, System::nanoTime);
    }

    RestoreScheduler(
            ClusterAccess access,
            TransferPlan plan,
            RunSource source,
            @Nullable TransferGroup group,
            AtomicLong sentBytes,
            LongSupplier clock) {
        this.clock = clock;
        startNanos = clock.getAsLong();
        lastQuorumNanos = startNanos;
        lastProgressNanos = startNanos;
        this.access = access;
        this.plan = plan;
        this.group = group;
        this.sentBytes = sentBytes;
        this.source = source;
        shardBytes = source.runs().sumShardBytes();
    }

    /** The plan's checkpoint is committed, and no replica had a segment before it. */
    void restoreShards(PlacementSource placements) throws IOException {
        List<RestoreServer> servers = new ArrayList<>();
        try {
            // Each server has a thread for the network and one for the files.
            int maxCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
            while (servers.size() < Math.min(maxCount, plan.placement().nodes().size())) {
                servers.add(new RestoreServer(access, source, plan.checkpoint(), this));
            }
            for (Placement placement = plan.placement();
                    placement != null && !checkCompletion(placement);
                    placement = placements.readPlacement().orElse(null)) {
                IntPredicate isOwnShard = selectOwnShards();
                for (int index = 0; index < placement.nodes().size(); index++) {
                    servers.get(index % servers.size())
                            .sendOffer(
                                    placement.nodes().get(index),
                                    plan.jobId(),
                                    selectShards(placement, index, isOwnShard));
                }
                LockSupport.parkNanos(OFFER_INTERVAL_NANOS);
                if (failure.isDone()) {
                    Futures.getResult(failure);
                }
            }
        } finally {
            for (RestoreServer server : servers) {
                server.close();
            }
        }
    }

    private IntPredicate selectOwnShards() throws IOException {
        if (group == null) {
            return shard -> true;
        }
        List<String> members = group.listLiveMembers();
        int memberIndex = members.indexOf(group.getMemberName());
        return shard -> memberIndex >= 0 && shard % members.size() == memberIndex;
    }

    int[] selectShards(Placement placement, int nodeIndex, IntPredicate isOwnShard) {
        return IntStream.range(0, placement.getShardCount())
                .filter(isOwnShard)
                .filter(shard -> findReadFailure(placement, nodeIndex) == null)
                .filter(shard -> {
                    int[] replicas = listReachableReplicas(placement, shard);
                    if (hasStalled || source.storage() instanceof SavepointBucket) {
                        return Arrays.stream(replicas).anyMatch(node -> node == nodeIndex)
                                && !getStatus(placement, nodeIndex).shards.get(shard);
                    }
                    return replicas.length > 0
                            && replicas[0] == nodeIndex
                            && countRestored(placement, shard, replicas) == 0;
                })
                .toArray();
    }

    boolean checkCompletion(Placement placement) {
        int reachableCount = 0;
        int restoredCount = 0;
        boolean hasQuorum = true;
        boolean isQuorumRestored = true;
        for (int shard = 0; shard < placement.getShardCount(); shard++) {
            int[] replicas = listReachableReplicas(placement, shard);
            hasQuorum &= replicas.length > Placement.REPLICA_COUNT / 2;
            reachableCount += replicas.length;
            int restoredReplicaCount = countRestored(placement, shard, replicas);
            if (restoredReplicaCount == 0) {
                requireReader(placement, replicas);
            }
            restoredCount += restoredReplicaCount;
            isQuorumRestored &= restoredReplicaCount >= Placement.WRITE_QUORUM;
        }
        long nowNanos = clock.getAsLong();
        long byteCount = unreportedBytes.getAndSet(0);
        lastQuorumNanos = hasQuorum ? nowNanos : lastQuorumNanos;
        lastProgressNanos = byteCount > 0 || restoredCount > lastRestoredCount ? nowNanos : lastProgressNanos;
        lastRestoredCount = restoredCount;
        boolean isStalled = nowNanos - lastProgressNanos > STALL_TIMEOUT.toNanos();
        hasStalled |= isStalled && hasQuorum;
        if (nowNanos - lastQuorumNanos > QUORUM_TIMEOUT.toNanos()) {
            throw new ClusterUnavailableException(
                    "Waited %d s for a quorum of the storage nodes".formatted(QUORUM_TIMEOUT.toSeconds()));
        } else if (nowNanos - lastProgressNanos > PROGRESS_TIMEOUT.toNanos()) {
            throw new ClusterUnavailableException(
                    "The storage nodes restored no shard within %d s".formatted(PROGRESS_TIMEOUT.toSeconds()));
        } else if (hasQuorum) {
            computeRestoredFraction(placement).ifPresent(fraction -> progress.recordProgress(fraction, byteCount));
        } else {
            progress.recordWait("a quorum of the storage nodes");
        }
        return isQuorumRestored && (isStalled || restoredCount == reachableCount);
    }

    /** Omits the nodes that have not answered yet, because what an earlier command has restored there would count for this one's rate. */
    OptionalDouble computeRestoredFraction(Placement placement) {
        double totalBytes = 0;
        double restoredBytes = 0;
        for (int shard = 0; shard < placement.getShardCount(); shard++) {
            for (int node : listReachableReplicas(placement, shard)) {
                NodeStatus status = getStatus(placement, node);
                if (status.copiedBytes.isPresent()) {
                    totalBytes += (double) shardBytes[shard];
                    restoredBytes += (double) shardBytes[shard]
                            * (status.shards.get(shard) ? 1 : status.permillesByShard.getOrDefault(shard, 0) / 1000.0);
                }
            }
        }
        return totalBytes == 0 ? OptionalDouble.empty() : OptionalDouble.of(restoredBytes / totalBytes);
    }

    private void requireReader(Placement placement, int[] replicas) {
        List<String> failures = Arrays.stream(replicas)
                .mapToObj(node -> findReadFailure(placement, node))
                .filter(Objects::nonNull)
                .toList();
        if (!failures.isEmpty() && failures.size() == replicas.length) {
            throw new StartupException(String.join(System.lineSeparator(), failures));
        }
    }

    private @Nullable String findReadFailure(Placement placement, int nodeIndex) {
        return readFailuresByNode.get(placement.nodes().get(nodeIndex).name());
    }

    private int[] listReachableReplicas(Placement placement, int shard) {
        long nowNanos = clock.getAsLong();
        return IntStream.range(0, Placement.REPLICA_COUNT)
                .map(replicaIndex -> placement.getReplica(shard, replicaIndex))
                .filter(node -> nowNanos - getStatus(placement, node).arrivalNanos < NODE_TIMEOUT.toNanos())
                .toArray();
    }

    private int countRestored(Placement placement, int shard, int[] nodes) {
        return (int) Arrays.stream(nodes)
                .filter(node -> getStatus(placement, node).shards.get(shard))
                .count();
    }

    private NodeStatus getStatus(Placement placement, int nodeIndex) {
        return statusesByNode.computeIfAbsent(
                placement.nodes().get(nodeIndex).name(),
                name -> new NodeStatus(startNanos, new BitSet(), OptionalLong.empty(), Map.of()));
    }

    @Override
    public void handleStatus(String nodeName, RestoreStatus status) {
        BitSet shards = new BitSet();
        Arrays.stream(status.shards()).forEach(shards::set);
        NodeStatus previous = statusesByNode.put(
                nodeName,
                new NodeStatus(
                        clock.getAsLong(),
                        shards,
                        OptionalLong.of(status.copiedBytes()),
                        status.copies().stream()
                                .collect(Collectors.toMap(
                                        CopyProgress::shard, CopyProgress::copiedPermille, Math::max))));
        if (previous != null) {
            // A node's count starts again with its process.
            unreportedBytes.addAndGet(
                    Math.max(0, status.copiedBytes() - previous.copiedBytes.orElse(status.copiedBytes())));
        }
    }

    @Override
    public void handleReadFailure(String nodeName, String reason) {
        readFailuresByNode.putIfAbsent(nodeName, nodeName + ": " + reason);
    }

    @Override
    public void recordBytes(long byteCount) {
        sentBytes.addAndGet(byteCount);
    }

    @Override
    public void handleFailure(Throwable cause) {
        failure.completeExceptionally(cause);
    }
}
