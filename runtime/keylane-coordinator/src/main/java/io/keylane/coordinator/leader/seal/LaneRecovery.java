package io.keylane.coordinator.leader.seal;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.format.CommitRecord;
import io.keylane.protocol.message.SealMessage;
import io.keylane.protocol.message.SealMessage.CommitRecordRequest;
import io.keylane.protocol.message.SealMessage.CommitRecordResponse;
import io.keylane.protocol.message.SealMessage.SealRequest;
import io.keylane.protocol.message.SealMessage.SealResponse;
import io.keylane.protocol.message.SealMessage.ShardTip;
import io.keylane.protocol.message.SealMessage.TailRequest;
import io.keylane.protocol.message.SealMessage.TailResponse;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last epoch of one sealed lane: it collects the replicas' tips, selects a candidate, reads its commit record, and has it copied to a
 * quorum. The candidate is at least each epoch that the lane has committed, because the answers intersect each write quorum.
 *
 * <p>One instance is one round under one placement. The only holder of its candidate may fail, so the caller replaces a round that takes too long.
 *
 * <p>Thread ownership: the main loop.
 */
final class LaneRecovery {
    private record Replica(String nodeName, int shard) {}

    private final LeaderContext context;
    private final JobRecord job;
    private final int firstShard;
    private final long recordedEpoch;
    private final List<ReplicaSet> replicaSets;
    private final Predicate<String> isDeclaredLost;
    private final Map<Replica, ShardTip> tips = new HashMap<>();
    private final Set<Replica> durableReplicas = new HashSet<>();

    final long requestId;

    /** -1 until enough replicas have answered. From then on, it only falls. */
    private long candidateEpoch = -1;

    /** That of the candidate; null while it is unknown, and for the recorded epoch. */
    private @Nullable CommitRecord commitRecord;

    LaneRecovery(
            LeaderContext context,
            JobRecord job,
            int[] shards,
            int firstShard,
            long recordedEpoch,
            Predicate<String> isDeclaredLost) {
        this.context = context;
        this.job = job;
        this.firstShard = firstShard;
        this.recordedEpoch = recordedEpoch;
        this.replicaSets = ReplicaSet.listSets(job.placement(), shards);
        this.isDeclaredLost = isDeclaredLost;
        this.requestId = context.allocateRequestId();
    }

    boolean isFinished() {
        return candidateEpoch == recordedEpoch || (commitRecord != null && findIncompleteSet() == null);
    }

    /** Requires {@link #isFinished}. */
    long getEpoch() {
        return candidateEpoch;
    }

    /** Requires {@link #isFinished}, and returns null if the lane continues from its recorded epoch. */
    @Nullable
    CommitRecord findCommitRecord() {
        return commitRecord;
    }

    /** Sends the unanswered requests of the current step. */
    void sendRequests() {
        if (candidateEpoch < 0 && findIncompleteSet() == null) {
            selectCandidate(findHighestCommonTip());
        } else if (candidateEpoch < 0) {
            listShardsByNode(replica -> !tips.containsKey(replica))
                    .forEach((nodeName, shards) -> sendRequest(
                            nodeName,
                            new SealRequest(
                                    job.jobId(), requestId, job.attempt().number(), shards)));
        } else if (candidateEpoch > recordedEpoch && commitRecord == null) {
            listShardsByNode(replica -> replica.shard == firstShard)
                    .keySet()
                    .forEach(nodeName -> sendRequest(
                            nodeName, new CommitRecordRequest(job.jobId(), requestId, firstShard, getCandidate())));
        } else if (!isFinished()) {
            listShardsByNode(replica -> !durableReplicas.contains(replica))
                    .forEach((nodeName, shards) ->
                            sendRequest(nodeName, new TailRequest(job.jobId(), requestId, getCandidate(), shards)));
        }
    }

    void handleResponse(String nodeName, SealMessage message) {
        if (message instanceof SealResponse response) {
            // A later attempt shows that the log has lost entries, or that another leader has finished the seal.
            response.tips().stream()
                    .filter(tip -> tip.tip().attempt() <= job.attempt().number())
                    .forEach(tip -> tips.put(new Replica(nodeName, tip.shard()), tip));
            if (candidateEpoch < 0 && findIncompleteSet() == null) {
                selectCandidate(findHighestCommonTip());
            }
        } else if (message instanceof CommitRecordResponse response
                && commitRecord == null
                && candidateEpoch > recordedEpoch
                && response.checkpoint().equals(getCandidate())) {
            handleCommitRecord(response.commitRecord());
        } else if (message instanceof TailResponse response
                && commitRecord != null
                && response.checkpoint().equals(getCandidate())) {
            Arrays.stream(response.durableShards()).forEach(shard -> durableReplicas.add(new Replica(nodeName, shard)));
        }
    }

    /** Continues with an earlier candidate, which is at least the recorded epoch. */
    void selectCandidate(long epoch) {
        candidateEpoch = Math.max(epoch, recordedEpoch);
        commitRecord = null;
        durableReplicas.clear();
        sendRequests();
    }

    /** Requires that it has not finished. */
    String describeWait() {
        ReplicaSet set = findIncompleteSet();
        if (set == null || (candidateEpoch >= 0 && commitRecord == null)) {
            return "the commit record of checkpoint=%s in shard=%d".formatted(getCandidate(), firstShard);
        }
        int shard = set.shards().stream()
                .filter(member -> !isComplete(set, member))
                .findFirst()
                .orElseThrow();
        if (candidateEpoch >= 0) {
            return "a copy of checkpoint=%s of shard=%d on two of %s".formatted(getCandidate(), shard, set.nodeNames());
        }
        List<String> silentNames = set.nodeNames().stream()
                .filter(name -> !hasAnswered(new Replica(name, shard)))
                .toList();
        List<String> unverifiedNames = set.nodeNames().stream()
                .filter(name -> tips.containsKey(new Replica(name, shard)) && !isVerified(new Replica(name, shard)))
                .toList();
        return unverifiedNames.isEmpty()
                ? "the storage nodes %s of shard=%d".formatted(silentNames, shard)
                : ("the storage nodes %s, because %s may have lost commits of shard=%d in a restart. Start them. If one is lost for good,"
                                + " start it on an empty directory, or run 'keylane cluster decommission %s'")
                        .formatted(silentNames, unverifiedNames, shard, silentNames.get(0));
    }

    /** An outbox without a record precedes the permission of lane commits. */
    private void handleCommitRecord(byte[] bytes) {
        CommitRecord received = bytes.length == 0 ? null : CommitRecord.fromBytes(bytes);
        long adoptableEpoch = received == null ? recordedEpoch : received.findAdoptableEpoch(recordedEpoch);
        if (adoptableEpoch < candidateEpoch) {
            selectCandidate(adoptableEpoch);
        } else {
            commitRecord = received;
            sendRequests();
        }
    }

    private long findHighestCommonTip() {
        Map<Integer, Long> highestEpochs = new HashMap<>();
        tips.forEach((replica, tip) -> highestEpochs.merge(
                replica.shard,
                tip.tip().attempt() == job.attempt().number() ? tip.tip().epoch() : recordedEpoch,
                Math::max));
        return replicaSets.stream()
                .flatMap(set -> set.shards().stream())
                .mapToLong(shard -> highestEpochs.getOrDefault(shard, recordedEpoch))
                .min()
                .orElseThrow();
    }

    /** Returns a set that lacks answers before the selection, or copies after it; or null. */
    private @Nullable ReplicaSet findIncompleteSet() {
        return replicaSets.stream()
                .filter(set -> !set.shards().stream().allMatch(shard -> isComplete(set, shard)))
                .findFirst()
                .orElse(null);
    }

    private boolean isComplete(ReplicaSet set, int shard) {
        if (candidateEpoch >= 0) {
            return countReplicas(set, shard, durableReplicas::contains) >= Placement.WRITE_QUORUM;
        }
        // A node that is declared lost is not fenced, so two of them could still be a write quorum.
        return countReplicas(set, shard, this::isVerified) >= Placement.WRITE_QUORUM
                || (countReplicas(set, shard, this::hasAnswered) == Placement.REPLICA_COUNT
                        && countReplicas(set, shard, tips::containsKey) >= Placement.WRITE_QUORUM);
    }

    private static long countReplicas(ReplicaSet set, int shard, Predicate<Replica> isCounted) {
        return set.nodeNames().stream()
                .filter(name -> isCounted.test(new Replica(name, shard)))
                .count();
    }

    private boolean isVerified(Replica replica) {
        ShardTip tip = tips.get(replica);
        return tip != null && tip.isVerified();
    }

    private boolean hasAnswered(Replica replica) {
        return tips.containsKey(replica) || isDeclaredLost.test(replica.nodeName);
    }

    private Map<String, int[]> listShardsByNode(Predicate<Replica> isListed) {
        Map<String, BitSet> shardsByNode = new TreeMap<>();
        for (ReplicaSet set : replicaSets) {
            for (String nodeName : set.nodeNames()) {
                set.shards().stream()
                        .filter(shard -> isListed.test(new Replica(nodeName, shard)))
                        .forEach(shard -> shardsByNode
                                .computeIfAbsent(nodeName, unused -> new BitSet())
                                .set(shard));
            }
        }
        Map<String, int[]> arraysByNode = new TreeMap<>();
        shardsByNode.forEach(
                (nodeName, shards) -> arraysByNode.put(nodeName, shards.stream().toArray()));
        return arraysByNode;
    }

    private CheckpointId getCandidate() {
        return new CheckpointId(job.attempt().number(), candidateEpoch);
    }

    private void sendRequest(String nodeName, SealMessage request) {
        context.sendJobMessage(job, nodeName, request);
    }
}
