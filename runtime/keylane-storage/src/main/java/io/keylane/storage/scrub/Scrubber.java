package io.keylane.storage.scrub;

import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage.ScrubReport;
import io.keylane.protocol.message.ScrubMessage;
import io.keylane.protocol.message.ScrubMessage.AgreementNotice;
import io.keylane.protocol.message.ScrubMessage.DigestRequest;
import io.keylane.protocol.message.ScrubMessage.DigestResponse;
import io.keylane.protocol.message.ScrubMessage.DivergenceNotice;
import io.keylane.storage.replica.JobControl;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares, in repeated passes, the replicas of the shards for which this node is the initiator: a third of those that
 * it holds. A comparison needs all three replicas in service, so the scrub yields to repairs and moves. A pass starts at
 * the {@link ScrubPosition} or a random shard, so that frequent restarts starve none. Small shards are compared in batches, so that the
 * scrub rate limits a pass, and not the polling interval.
 *
 * <p>Thread ownership: the main loop.
 */
public final class Scrubber {
    private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long MAX_START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int MAX_BATCH_SHARD_COUNT = 64;

    private static final int BATCH_GROWTH_FACTOR = 4;

    public record Job(JobReplica replica, JobControl control) {}

    private record Target(Job job, ShardReplica shard) {
        @Override
        public String toString() {
            return "shard " + shard.getIndex() + " of job " + job.replica.getJobId();
        }
    }

    private final StorageContext context;
    private final Supplier<List<Job>> jobSupplier;
    private final String nodeName;
    private final RandomGenerator random;
    private final DigestServer server;
    private final DigestServer copyServer;
    private final ScrubPosition position;

    /** The rest of the pass, including the keys of {@code comparisons}. */
    private final Set<Target> targets = new LinkedHashSet<>();

    /** The unfinished part of the batch, whose shards belong to {@code batchJobId}. */
    private final Map<Target, ReplicaComparison> comparisons = new LinkedHashMap<>();

    private final Set<Target> targetsWithoutMajority = new LinkedHashSet<>();

    /** The targets whose comparison could not start or finish in this pass. They do not delay the next, and come last in it. */
    private final Set<Target> postponedTargets = new HashSet<>();

    /** The postponed targets of the oldest unfinished pass, which ends when a later pass has compared them. */
    private final Set<Target> overdueTargets = new HashSet<>();

    private int batchJobId;

    private long batchShardLimit = 1;

    /** The most that one shard of the batch has cost. */
    private long maxShardBytes;

    private boolean isPassRunning;
    private long nextPassNanos;
    private long lastPassEndMillis;

    public Scrubber(StorageContext context, Supplier<DiskUsage> usageSupplier, Supplier<List<Job>> jobSupplier) {
        this.context = context;
        this.jobSupplier = jobSupplier;
        this.nodeName = context.getEnvironment().getEndpoint().name();
        this.random = context.getEnvironment().createRandom();
        this.server = new DigestServer(
                context, new ScrubPacer(context.getSettings().scrub(), usageSupplier)::computeDelayNanos);
        double nanosPerByte = 1e9
                / SourceVerification.RATE_FACTOR
                / (double) context.getSettings().repair().bytesPerSecond();
        this.copyServer = new DigestServer(context, byteCount -> (long) ((double) byteCount * nanosPerByte));
        this.position = new ScrubPosition(context);
        this.nextPassNanos = context.getNanos()
                + Math.min(MAX_START_DELAY_NANOS, context.getSettings().scrub().intervalNanos());
        context.schedule(POLL_INTERVAL_NANOS, this::pollPeriodically);
    }

    public void handleMessage(String senderName, ScrubMessage message) {
        if (message instanceof DigestRequest request) {
            JobReplica job = jobSupplier.get().stream()
                    .map(Job::replica)
                    .filter(replica -> replica.getJobId() == request.jobId())
                    .findFirst()
                    .orElse(null);
            sendMessage(
                    senderName, (request.isForCopy() ? copyServer : server).answerRequest(senderName, request, job));
        } else if (message instanceof DivergenceNotice notice) {
            server.handleDivergence(senderName, notice);
            copyServer.handleDivergence(senderName, notice);
        } else if (message instanceof AgreementNotice notice) {
            server.handleAgreement(senderName, notice);
        } else if (message instanceof DigestResponse response) {
            comparisons
                    .values()
                    .forEach(comparison -> comparison.addResponse(senderName, response, context.getNanos()));
        }
    }

    /**
     * Releases the scrub's snapshots, which would keep erased or overwritten entries on disk. Their comparisons are repeated later. Those
     * for copies stay, because an erasure waits for repairs.
     */
    public void closeSnapshots() {
        server.closeIdleSessions(0);
    }

    public ScrubReport createReport() {
        return new ScrubReport(
                lastPassEndMillis,
                targets.size(),
                (long) context.getMetrics().scrubbedShards.count(),
                (long) context.getMetrics().scrubRepairs.count(),
                listTargetsWithoutMajority().stream().map(Target::toString).toList());
    }

    /** Includes the shards that this node cannot copy, because their other replicas differ. */
    private Set<Target> listTargetsWithoutMajority() {
        Set<Target> result = new LinkedHashSet<>(targetsWithoutMajority);
        for (Job job : jobSupplier.get()) {
            job.replica.listShardsWithoutMajority().forEach(shard -> result.add(new Target(job, shard)));
        }
        return result;
    }

    private void pollPeriodically() {
        if (context.getStore().needsSnapshotSpace()) {
            closeSnapshots();
        }
        server.closeIdleSessions(TIMEOUT_NANOS);
        copyServer.closeIdleSessions(SourceVerification.getTimeoutNanos(context));
        comparisons.entrySet().removeIf(entry -> tryEndComparison(entry.getKey(), entry.getValue()));
        if (context.getNanos() - nextPassNanos >= 0
                && (!isPassRunning || (comparisons.isEmpty() && postponedTargets.containsAll(targets)))) {
            startPass();
        }
        if (comparisons.isEmpty()) {
            prioritizeSuspectedShards();
            startBatch();
        }
        for (ReplicaComparison comparison : comparisons.values()) {
            comparison.getNodeNames().forEach(name -> sendMessage(name, comparison.getRequest()));
        }
        context.getMetrics().divergentShards.set(listTargetsWithoutMajority().size());
        context.schedule(POLL_INTERVAL_NANOS, this::pollPeriodically);
    }

    private void startPass() {
        List<Target> passTargets = new ArrayList<>();
        for (Job job : jobSupplier.get()) {
            job.replica.getShards().stream()
                    .filter(this::isInitiator)
                    .forEach(shard -> passTargets.add(new Target(job, shard)));
        }
        targetsWithoutMajority.retainAll(passTargets);
        postponedTargets.retainAll(new HashSet<>(passTargets));
        overdueTargets.retainAll(postponedTargets);
        if (isPassRunning && overdueTargets.isEmpty()) {
            overdueTargets.addAll(postponedTargets);
        }
        targets.removeAll(postponedTargets);
        if (passTargets.isEmpty()) {
            lastPassEndMillis = context.getEnvironment().getEpochMillis();
        } else {
            passTargets.sort(Comparator.comparingLong(target -> target.shard.getStoreShard()));
            OptionalLong startShard = position.startPass();
            long startIndex = startShard.isEmpty()
                    ? random.nextInt(passTargets.size())
                    : passTargets.stream()
                            .filter(target -> target.shard.getStoreShard() < startShard.getAsLong())
                            .count();
            Collections.rotate(passTargets, (int) -startIndex);
            passTargets.sort(Comparator.comparing(postponedTargets::contains));
            targets.addAll(passTargets);
            // Otherwise a pass that outlasts the interval would be replaced before it has retried them.
            postponedTargets.clear();
            isPassRunning = true;
            batchShardLimit = 1;
            maxShardBytes = 0;
            nextPassNanos = context.getNanos() + context.getSettings().scrub().intervalNanos();
        }
    }

    private void prioritizeSuspectedShards() {
        for (OptionalLong storeShard = context.getStore().pollSuspectedShard();
                storeShard.isPresent();
                storeShard = context.getStore().pollSuspectedShard()) {
            suspectStoreShard(storeShard.getAsLong());
        }
        List<Target> reordered = new ArrayList<>();
        for (Job job : jobSupplier.get()) {
            job.replica.drainSuspectedShards().forEach(shard -> reordered.add(new Target(job, shard)));
        }
        if (!reordered.isEmpty()) {
            reordered.addAll(targets);
            targets.clear();
            targets.addAll(reordered);
        }
    }

    private void suspectStoreShard(long storeShard) {
        context.getMetrics().corruptions.increment();
        int index = ShardReplica.getIndex(storeShard);
        for (Job job : jobSupplier.get()) {
            if (job.replica.getJobId() == ShardReplica.getJobId(storeShard) && job.replica.findShard(index) != null) {
                job.replica.suspectShard(index);
            }
        }
    }

    /** A batch is what the scrub rate allows in a second. A job's shards have similar sizes, so the previous batch predicts that. */
    private void startBatch() {
        if (targets.isEmpty()) {
            return;
        }
        Target first = targets.iterator().next();
        if (isPassRunning && !postponedTargets.contains(first)) {
            position.recordProgress(first.shard.getStoreShard());
        }
        JobReplica job = first.job.replica;
        if (job.getJobId() != batchJobId) {
            batchShardLimit = 1;
        } else if (maxShardBytes > 0) {
            long shardCount = Math.max(1, context.getSettings().scrub().bytesPerSecond() / maxShardBytes);
            batchShardLimit =
                    Math.min(shardCount, Math.min(MAX_BATCH_SHARD_COUNT, BATCH_GROWTH_FACTOR * batchShardLimit));
        }
        batchJobId = job.getJobId();
        maxShardBytes = 0;
        long batchId = random.nextLong();
        targets.stream()
                .filter(target -> target.job.replica.equals(job))
                .limit(batchShardLimit)
                .toList()
                .forEach(target -> startComparison(target, batchId));
    }

    private void startComparison(Target target, long batchId) {
        List<String> holders = listHolders(target.shard);
        if (!target.shard.isOwned()) {
            finishTarget(target);
        } else if (isMoving(target) || !target.job.replica.isServing(target.shard)) {
            postponeTarget(target);
        } else {
            // The request must reach each replica before that one applies the epoch. A stopped job has no lead.
            JobControl.CommitRate rate = target.job.control.getCommitRate(target.shard);
            long epoch = rate.epoch() + rate.recentEpochCount();
            DigestRequest request =
                    ReplicaComparison.createRequest(target.job.control, batchId, target.shard.getIndex(), epoch, false);
            comparisons.put(target, new ReplicaComparison(request, holders, context.getNanos()));
        }
    }

    /** The moves of a stopped job never finish, so the scrub does not wait for them. */
    private static boolean isMoving(Target target) {
        return target.shard.getPeers().size() >= Placement.REPLICA_COUNT && !target.job.control.isStalled(target.shard);
    }

    private boolean tryEndComparison(Target target, ReplicaComparison current) {
        List<String> divergentNodes = current.findDivergentNodes();
        JobControl control = target.job.control;
        if (current.hasAllDigests() && divergentNodes.size() != 1) {
            if (divergentNodes.isEmpty()) {
                targetsWithoutMajority.remove(target);
                current.getDigests().forEach((name, digest) -> {
                    if (digest.isUnverified()) {
                        sendMessage(
                                name, new AgreementNotice(current.getRequest().batchId(), target.shard.getIndex()));
                    }
                });
            } else {
                LOGGER.error(
                        "No two independent replicas of {} agree, so none is replaced: {}",
                        target,
                        current.getDigests());
                targetsWithoutMajority.add(target);
                context.getMetrics().scrubDivergences.increment();
            }
            context.getMetrics().scrubbedShards.increment();
            maxShardBytes = Math.max(maxShardBytes, Math.max(1, current.getReadBytes()));
            finishTarget(target);
            return true;
        }
        if (current.isAbandoned(context.getNanos(), TIMEOUT_NANOS)
                || (control.isStalled(target.shard)
                        && control.getCommitRate(target.shard).epoch()
                                < current.getRequest().epoch())) {
            postponeTarget(target);
            return true;
        }
        if (current.hasAllDigests()) {
            // Repeated until the node refuses the request. The shard is then compared again, after its repair.
            LOGGER.error(
                    "The replica of {} on {} differs, or is unverified: {}",
                    target,
                    divergentNodes.get(0),
                    current.getDigests());
            sendMessage(
                    divergentNodes.get(0),
                    new DivergenceNotice(current.getRequest().batchId(), target.shard.getIndex()));
        }
        return false;
    }

    private void finishTarget(Target target) {
        postponedTargets.remove(target);
        targets.remove(target);
        if (overdueTargets.remove(target) && overdueTargets.isEmpty()) {
            lastPassEndMillis = context.getEnvironment().getEpochMillis();
        }
        if (targets.isEmpty() && isPassRunning) {
            isPassRunning = false;
            lastPassEndMillis = context.getEnvironment().getEpochMillis();
        }
    }

    private void postponeTarget(Target target) {
        postponedTargets.add(target);
        targets.remove(target);
        targets.add(target);
    }

    private boolean isInitiator(ShardReplica shard) {
        List<String> holders = listHolders(shard);
        return shard.isOwned() && holders.get(shard.getIndex() % holders.size()).equals(nodeName);
    }

    private static List<String> listHolders(ShardReplica shard) {
        return shard.getReplicas().stream().sorted().toList();
    }

    private void sendMessage(String receiverName, ScrubMessage message) {
        if (receiverName.equals(nodeName)) {
            handleMessage(nodeName, message);
        } else {
            context.sendMessage(receiverName, message);
        }
    }
}
