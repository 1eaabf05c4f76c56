package io.keylane.storage.repair;

import io.keylane.protocol.message.RepairMessage.CopyProgress;
import io.keylane.protocol.message.RepairMessage.SnapshotQuery;
import io.keylane.protocol.message.RepairMessage.SnapshotRequest;
import io.keylane.protocol.message.RepairMessage.SnapshotResponse;
import io.keylane.protocol.message.RepairMessage.SnapshotSummary;
import io.keylane.protocol.message.RunMessage.Purpose;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunRequest;
import io.keylane.protocol.message.RunMessage.RunResponse;
import io.keylane.protocol.message.ScrubMessage.DigestResponse;
import io.keylane.storage.replica.JobControl;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.Throttle;
import io.keylane.storage.scrub.SourceVerification;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Schedules and paces the {@link SnapshotCopy}s of one job. Few copies run at once, so that each is short, and the log
 * that is kept for it small.
 *
 * <p>Thread ownership: the main loop.
 */
final class SnapshotClient {
    private static final int MAX_COPY_COUNT = 2;
    private static final int MAX_BATCH_SHARD_COUNT = 256;
    private static final int BATCH_GROWTH_FACTOR = 16;

    /** Small shards share a copy, and so a commit of the store, up to what the repair rate allows in this time. */
    private static final int BATCH_SECONDS = 2;

    /** After a copy whose sources differ, the next one waits this many times its duration, or repair timeouts. */
    private static final int NO_MAJORITY_DELAY_FACTOR = 10;

    private final StorageContext context;
    private final JobReplica job;
    private final JobControl control;
    private final RandomGenerator random;
    private final PeerReplicas peers;
    private final LogClient logClient;
    private final Throttle throttle;
    private final List<ShardRepair> repairs;
    private final OpenRequests<List<ShardRepair>> snapshotRequests;
    private final OpenRequests<SnapshotCopy> runRequests;
    private final Map<String, SnapshotCopy> copiesByPeer = new TreeMap<>();

    /** The shards of open snapshot requests and of copies. */
    private final BitSet activeShards = new BitSet();

    /** The shards for which an earlier process has copied runs. */
    private final BitSet recoveredImports = new BitSet();

    /** The peers that get no request before the next tick, because they have failed or exceeded their rate. */
    private final Set<String> pausedPeers = new HashSet<>();

    /** Until this time, interrupted imports wait for their peer, because another one may have different runs. */
    private final Map<String, Long> resumeDeadlinesByPeer = new HashMap<>();

    /** The peer flushes each requested shard, so a request names about as many as one copy takes. */
    private int batchShardCount = BATCH_GROWTH_FACTOR;

    /** The size of the last snapshot that was not copied for lack of space. */
    private long postponedBytes;

    private long nextRenewalNanos;
    private boolean isAdvanceScheduled;

    SnapshotClient(
            StorageContext context,
            JobReplica job,
            JobControl control,
            PeerReplicas peers,
            LogClient logClient,
            Throttle throttle,
            List<ShardRepair> repairs) {
        this.context = context;
        this.job = job;
        this.control = control;
        this.random = context.getEnvironment().createRandom();
        this.peers = peers;
        this.logClient = logClient;
        this.throttle = throttle;
        this.repairs = repairs;
        this.snapshotRequests = new OpenRequests<>(context);
        this.runRequests = new OpenRequests<>(context);
        this.nextRenewalNanos = context.getNanos();
        Arrays.stream(context.getStore().listImports())
                .filter(storeShard -> ShardReplica.getJobId(storeShard) == job.getJobId())
                .forEach(storeShard -> recoveredImports.set(ShardReplica.getIndex(storeShard)));
    }

    /** Called periodically, once the job has a placement. */
    void repairShards() {
        discardObsoleteImports();
        job.clearObsoleteDisputes();
        resumeDeadlinesByPeer.values().removeIf(deadlineNanos -> context.getNanos() - deadlineNanos >= 0);
        snapshotRequests
                .removeExpired()
                .forEach((peer, requested) -> requested.forEach(repair -> recordFailure(peer, repair)));
        runRequests.removeExpired().values().forEach(SnapshotCopy::failCopy);
        pausedPeers.clear();
        // The absent replica may return with other entries.
        job.listShardsWithoutMajority().stream()
                .filter(this::awaitsSecondSource)
                .forEach(shard -> repairs.get(shard.getIndex()).copyRetryNanos = OptionalLong.empty());
        if (context.getNanos() - nextRenewalNanos >= 0) {
            nextRenewalNanos =
                    context.getNanos() + context.getSettings().repair().timeoutNanos();
            copiesByPeer.values().forEach(SnapshotCopy::sendRenewal);
        }
        copiesByPeer.values().forEach(SnapshotCopy::requestDigests);
        advanceCopies();
    }

    void handleDigest(String peer, DigestResponse response) {
        copiesByPeer.values().forEach(copy -> copy.handleDigest(peer, response));
    }

    boolean isIdle() {
        return activeShards.isEmpty() && recoveredImports.isEmpty();
    }

    private void discardObsoleteImports() {
        for (int index : recoveredImports.stream().toArray()) {
            ShardReplica shard = job.findShard(index);
            if (shard == null || !shard.isOwned() || job.isServing(shard)) {
                recoveredImports.clear(index);
                List<Long> storeShards = List.of(ShardReplica.toStoreShard(job.getJobId(), index));
                context.runTask(context.getApplyLoop(), () -> context.getStore().discardImports(storeShards));
            }
        }
    }

    void handleDisconnect(String peer) {
        snapshotRequests.expireRequest(peer);
        runRequests.expireRequest(peer);
    }

    private void advanceCopies() {
        // The oldest copy gets the rate first.
        copiesByPeer.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getValue().getStartNanos()))
                .map(Map.Entry::copyOf)
                .toList()
                .forEach(entry -> advanceCopy(entry.getKey(), entry.getValue()));
        requestSnapshots();
    }

    private void advanceCopy(String peer, SnapshotCopy copy) {
        SnapshotCopy.Status status = copy.getStatus();
        if (status == SnapshotCopy.Status.WRITING || runRequests.isOpen(peer)) {
            return;
        }
        if (status == SnapshotCopy.Status.VERIFYING) {
            copy.finishCopyIfVerified();
            return;
        }
        if (status != SnapshotCopy.Status.WAITING) {
            endCopy(peer, copy, status == SnapshotCopy.Status.FINISHED);
            return;
        }
        // A shard that stops the job may also be waiting for this copy to end.
        boolean isUrgent =
                repairs.stream().anyMatch(repair -> repair.needsSnapshot() && peers.isNeededForQuorum(repair.shard));
        if (!isUrgent && !throttle.allowsRequest(context.getNanos())) {
            scheduleAdvance();
        } else if (!pausedPeers.contains(peer)) {
            context.sendMessage(
                    peer,
                    new RunRequest(
                            runRequests.addRequest(peer, copy),
                            isUrgent ? Purpose.QUORUM_REPAIR : Purpose.REPAIR,
                            context.getStore().getRunFormat(),
                            copy.getQueries()));
        }
    }

    /** Waiting for the next tick instead would lose its time whenever a copy cannot exceed the rate afterwards. */
    private void scheduleAdvance() {
        if (!isAdvanceScheduled) {
            isAdvanceScheduled = true;
            context.schedule(throttle.getDelayNanos(context.getNanos()), () -> {
                isAdvanceScheduled = false;
                advanceCopies();
            });
        }
    }

    List<CopyProgress> listCopyProgress() {
        return copiesByPeer.values().stream()
                .flatMap(copy -> copy.getProgress().stream())
                .toList();
    }

    void handleRuns(String peer, RunResponse response) {
        SnapshotCopy copy = runRequests.acceptResponse(peer, response.requestId());
        if (copy == null) {
            return;
        }
        long byteCount =
                response.pages().stream().mapToLong(RunPage::countBytes).sum();
        context.getMetrics().repairedBytes.increment((double) byteCount);
        if (response.purpose() == Purpose.REPAIR) {
            throttle.recordUsage(byteCount, context.getNanos());
        }
        if (response.pages().isEmpty()) {
            pausedPeers.add(peer);
        } else {
            copy.writePages(response.pages());
        }
    }

    private void endCopy(String peer, SnapshotCopy copy, boolean isFinished) {
        copiesByPeer.remove(peer);
        copy.sendRenewal();
        if (!isFinished && copy.hasStoredLastPage()) {
            // Waiting may cost as much time as starting again would.
            resumeDeadlinesByPeer.put(peer, context.getNanos() + (context.getNanos() - copy.getStartNanos()));
        }
        for (ShardReplica shard : copy.listShards()) {
            ShardRepair repair = repairs.get(shard.getIndex());
            if (!isFinished) {
                recordFailure(peer, repair);
                continue;
            }
            activeShards.clear(shard.getIndex());
            repair.copyRetryNanos = OptionalLong.empty();
            if (copy.getResult(shard).isAccepted()) {
                repair.recordSuccess();
            } else {
                repair.recordSnapshotFailure();
            }
            if (copy.getResult(shard) == SourceVerification.Result.NO_MAJORITY
                    && shard.getState() == ShardReplica.State.IMPORTING) {
                job.markWithoutMajority(shard);
                long durationNanos = Math.max(
                        context.getNanos() - copy.getStartNanos(),
                        context.getSettings().repair().timeoutNanos());
                repair.copyRetryNanos = OptionalLong.of(context.getNanos() + NO_MAJORITY_DELAY_FACTOR * durationNanos);
            }
        }
        logClient.continueChains();
    }

    private void recordFailure(String peer, ShardRepair repair) {
        activeShards.clear(repair.shard.getIndex());
        pausedPeers.add(peer);
        if (repair.shard.getState() != ShardReplica.State.IMPORTING
                || !resumeDeadlinesByPeer.containsKey(peer)
                || peers.isNeededForQuorum(repair.shard)) {
            repair.recordSnapshotFailure();
        }
    }

    private boolean canStartCopy() {
        return copiesByPeer.size() + snapshotRequests.getCount() < MAX_COPY_COUNT
                && (copiesByPeer.isEmpty() || getSpaceBudgetBytes() >= postponedBytes);
    }

    /**
     * Returns the size of further snapshots that may be copied. A shard keeps its runs until its copy is complete, so
     * all copies together take at most half of the available space, unless a single shard needs more.
     */
    private long getSpaceBudgetBytes() {
        return context.getStore().getAvailableDiskBytes() / 2 - sumCopyBytes();
    }

    private long sumCopyBytes() {
        return copiesByPeer.values().stream()
                .mapToLong(SnapshotCopy::countBytes)
                .sum();
    }

    private void requestSnapshots() {
        if (!canStartCopy()) {
            return;
        }
        Map<String, List<ShardRepair>> candidatesByPeer = repairs.stream()
                .filter(repair ->
                        repair.needsSnapshot() && !activeShards.get(repair.shard.getIndex()) && !isDelayed(repair))
                .sorted(Comparator.comparingInt(this::getRank))
                .collect(Collectors.groupingBy(ShardRepair::getSnapshotPeer, LinkedHashMap::new, Collectors.toList()));
        candidatesByPeer.forEach((peer, candidates) -> {
            if (canStartCopy()
                    && !pausedPeers.contains(peer)
                    && !snapshotRequests.isOpen(peer)
                    && !copiesByPeer.containsKey(peer)) {
                sendSnapshotRequest(peer, candidates.subList(0, Math.min(candidates.size(), batchShardCount)));
            }
        });
    }

    private boolean isDelayed(ShardRepair repair) {
        return awaitsSecondSource(repair.shard)
                || (repair.copyRetryNanos.isPresent() && context.getNanos() - repair.copyRetryNanos.getAsLong() < 0);
    }

    /** Of two replicas that differ, the absent one may be the correct one. So the copy waits, even if the job does too. */
    private boolean awaitsSecondSource(ShardReplica shard) {
        return job.isWithoutMajority(shard)
                && shard.getReplicas().stream()
                                .filter(name -> peers.isCurrent(shard, name))
                                .count()
                        < 2;
    }

    /** Shards that stop the job come first, and then those that hold the log or disk space. */
    private int getRank(ShardRepair repair) {
        boolean hasStarted =
                repair.shard.getState() != ShardReplica.State.LIVE || recoveredImports.get(repair.shard.getIndex());
        return (peers.isNeededForQuorum(repair.shard) ? 0 : 2) + (hasStarted ? 0 : 1);
    }

    private void sendSnapshotRequest(String peer, List<ShardRepair> selected) {
        selected.forEach(repair -> activeShards.set(repair.shard.getIndex()));
        List<SnapshotQuery> queries = selected.stream()
                .map(repair -> new SnapshotQuery(repair.shard.getIndex(), repair.shard.getMinSnapshotCheckpoint()))
                .toList();
        long requestId = snapshotRequests.addRequest(peer, selected);
        context.sendMessage(
                peer,
                new SnapshotRequest(job.getJobId(), requestId, job.getProgress().toMessage(), queries));
    }

    void handleSnapshots(String peer, SnapshotResponse response) {
        List<ShardRepair> requested = snapshotRequests.acceptResponse(peer, response.requestId());
        if (requested == null) {
            return;
        }
        Map<Integer, SnapshotSummary> offersByShard = new HashMap<>();
        response.snapshots().forEach(snapshot -> offersByShard.put(snapshot.shard(), snapshot));
        List<SnapshotSummary> selected = new ArrayList<>();
        long remainingBytes = BATCH_SECONDS * context.getSettings().repair().bytesPerSecond();
        long spaceBytes = getSpaceBudgetBytes();
        for (ShardRepair repair : requested) {
            ShardReplica shard = repair.shard;
            SnapshotSummary snapshot = offersByShard.get(shard.getIndex());
            if (snapshot == null || shard.getMinSnapshotCheckpoint().isAfter(snapshot.checkpoint())) {
                recordFailure(peer, repair);
            } else if (snapshot.countBytes() > spaceBytes && !(selected.isEmpty() && copiesByPeer.isEmpty())) {
                activeShards.clear(shard.getIndex());
                postponedBytes = snapshot.countBytes();
                remainingBytes = 0;
            } else if (remainingBytes > 0 && repair.needsSnapshot()) {
                selected.add(snapshot);
                spaceBytes -= snapshot.countBytes();
                remainingBytes -= snapshot.countBytes();
            } else {
                activeShards.clear(shard.getIndex());
            }
        }
        if (!selected.isEmpty()) {
            int nextCount = remainingBytes > 0
                    ? Math.max(batchShardCount, BATCH_GROWTH_FACTOR * selected.size())
                    : selected.size() + 1;
            batchShardCount = Math.min(MAX_BATCH_SHARD_COUNT, nextCount);
            SnapshotCopy copy = new SnapshotCopy(context, job, peer, response.requestId(), this::advanceCopies);
            copiesByPeer.put(peer, copy);
            copy.startCopy(
                    selected,
                    response.isRestore(),
                    shard -> !job.isWithoutMajority(shard) && peers.isSupersededByQuorum(shard),
                    (shard, knownCheckpoint) -> new SourceVerification(
                            context,
                            control,
                            shard,
                            peer,
                            name -> peers.isCurrent(shard, name),
                            job.isWithoutMajority(shard),
                            knownCheckpoint,
                            random));
            logClient.continueChains();
        }
    }
}
