package io.keylane.storage.scrub;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.ScrubMessage.DigestResponse;
import io.keylane.protocol.message.ScrubMessage.DivergenceNotice;
import io.keylane.storage.replica.JobControl;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.DigestScopes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the replica from which this node copies a shard with the shard's other replicas. The comparison may use a later
 * epoch than the snapshot, because the segments in between replace the same entries in the copy.
 *
 * <p>The replicas first list their runs. Rounds with growing {@link DigestScopes} follow, until the digests are equal or
 * cover all runs.
 *
 * <p>Thread ownership: the main loop.
 */
public final class SourceVerification {
    /** Digests are read at this multiple of the repair rate, because each copied shard takes two. */
    public static final int RATE_FACTOR = 2;

    private static final Logger LOGGER = LoggerFactory.getLogger(SourceVerification.class);
    private static final int TIMEOUT_FACTOR = 5;

    public enum Result {
        PENDING,
        VERIFIED,
        /** No replica contradicts the source, but none confirms it either. */
        UNVERIFIED,
        /** Another replica must be the source. */
        REJECTED,
        /** The replicas differ, and nothing shows which one is correct. */
        NO_MAJORITY;

        public boolean isAccepted() {
            return this == VERIFIED || this == UNVERIFIED;
        }
    }

    private final StorageContext context;
    private final JobControl control;
    private final ShardReplica shard;
    private final String sourceName;
    private final Predicate<String> currencyCondition;
    private final RandomGenerator random;
    private final boolean isDisputed;
    private final CheckpointId knownCheckpoint;
    private ReplicaComparison comparison;
    private List<DigestScope> scopes = List.of();
    private int refusalCount;
    private long nextRequestNanos;

    /**
     * @param currencyCondition says whether a peer reports that it serves {@code shard}
     * @param isDisputed whether an earlier comparison had no majority, so that one replica is no source
     * @param knownCheckpoint the copy keeps verified runs of its own through it
     */
    public SourceVerification(
            StorageContext context,
            JobControl control,
            ShardReplica shard,
            String sourceName,
            Predicate<String> currencyCondition,
            boolean isDisputed,
            CheckpointId knownCheckpoint,
            RandomGenerator random) {
        this.context = context;
        this.control = control;
        this.shard = shard;
        this.sourceName = sourceName;
        this.currencyCondition = currencyCondition;
        this.isDisputed = isDisputed;
        this.knownCheckpoint = knownCheckpoint;
        this.random = random;
        this.comparison = createComparison();
        this.nextRequestNanos = context.getNanos();
        sendRequestsIfDue();
    }

    /** Returns the silence after which either side of a comparison abandons the other. */
    static long getTimeoutNanos(StorageContext context) {
        return TIMEOUT_FACTOR * context.getSettings().repair().timeoutNanos();
    }

    /** The request must reach each replica before that one applies the epoch, so each refusal extends the lead. */
    private ReplicaComparison createComparison() {
        JobControl.CommitRate rate = control.getCommitRate(shard);
        long epoch = rate.epoch() + (control.isStalled(shard) ? 0 : rate.recentEpochCount() + refusalCount);
        return new ReplicaComparison(
                ReplicaComparison.createRequest(control, random.nextLong(), shard.getIndex(), epoch, true),
                shard.getPeers().stream()
                        .filter(name ->
                                name.equals(sourceName) || shard.getReplicas().contains(name))
                        .toList(),
                context.getNanos());
    }

    /** Called periodically. */
    public void sendRequestsIfDue() {
        if (needsNextRound()) {
            int round = comparison.getRequest().round();
            scopes = round == 0 ? DigestScopes.listScopes(knownCheckpoint, comparison.getListings()) : scopes;
            comparison.startNextRound(scopes.get(round));
            nextRequestNanos = context.getNanos();
        }
        boolean isPending = getResult() == Result.PENDING;
        boolean isRefused = listAwaitedNodes().stream().anyMatch(comparison::hasRefused);
        boolean isEpochUnreachable = control.isStalled(shard)
                && control.getCommitRate(shard).epoch()
                        < comparison.getRequest().epoch();
        if (isPending && (isRefused || isEpochUnreachable)) {
            refusalCount += isRefused ? 1 : 0;
            comparison = createComparison();
            nextRequestNanos = context.getNanos();
        }
        // A decided comparison is still requested, so that its replicas accept the notice of reportDivergence.
        if (getResult() != Result.VERIFIED && context.getNanos() - nextRequestNanos >= 0) {
            nextRequestNanos =
                    context.getNanos() + context.getSettings().repair().timeoutNanos() / 2;
            comparison.getNodeNames().forEach(name -> context.sendMessage(name, comparison.getRequest()));
        }
    }

    public void handleResponse(String peer, DigestResponse response) {
        comparison.addResponse(peer, response, context.getNanos());
        if (needsNextRound()) {
            sendRequestsIfDue();
        }
    }

    private boolean needsNextRound() {
        if (isLastRound() || isSourceConfirmed() || !listAwaitedNodes().isEmpty()) {
            return false;
        } else if (comparison.getRequest().scope() == null) {
            return comparison.getListings().size() >= 2;
        }
        return comparison.getDigests().values().stream()
                        .map(ReplicaDigest::value)
                        .distinct()
                        .count()
                >= 2;
    }

    private boolean isLastRound() {
        return DigestScope.ALL_RUNS.equals(comparison.getRequest().scope());
    }

    private boolean isSourceConfirmed() {
        ReplicaDigest source = comparison.getDigests().get(sourceName);
        return source != null
                && ReplicaDigest.isConfirmed(
                        source.value(), comparison.getDigests().values());
    }

    /** Returns the replicas that are in service and have not answered in this round. */
    private List<String> listAwaitedNodes() {
        return comparison.getNodeNames().stream()
                .filter(name -> !comparison.hasAnswered(name)
                        && currencyCondition.test(name)
                        && !comparison.isSilent(name, context.getNanos(), getTimeoutNanos(context)))
                .toList();
    }

    public Result getResult() {
        Map<String, ReplicaDigest> digests = comparison.getDigests();
        ReplicaDigest source = digests.get(sourceName);
        int awaitedCount = listAwaitedNodes().size();
        long answerCount = comparison.getNodeNames().stream()
                .filter(comparison::hasAnswered)
                .count();
        if (isSourceConfirmed()) {
            return Result.VERIFIED;
        } else if (answerCount + awaitedCount < 2) {
            return isDisputed ? Result.NO_MAJORITY : Result.UNVERIFIED;
        } else if (awaitedCount > 0 || needsNextRound()) {
            return Result.PENDING;
        }
        Optional<String> majority = ReplicaDigest.findMajority(digests.values());
        if (majority.isEmpty()) {
            return Result.NO_MAJORITY;
        }
        return source != null && source.value().equals(majority.get()) ? Result.UNVERIFIED : Result.REJECTED;
    }

    /** Ends the comparison. If it has found a replica that the others outvote, that one is repaired. */
    public void reportDivergence() {
        List<String> divergentNodes = isLastRound() ? comparison.findDivergentNodes() : List.of();
        if (!divergentNodes.isEmpty()) {
            LOGGER.error(
                    "The replicas of shard {} of job {} differ: {}",
                    shard.getIndex(),
                    comparison.getRequest().jobId(),
                    comparison.getDigests());
        }
        if (divergentNodes.size() == 1) {
            context.sendMessage(
                    divergentNodes.get(0),
                    new DivergenceNotice(comparison.getRequest().batchId(), shard.getIndex()));
        }
    }
}
