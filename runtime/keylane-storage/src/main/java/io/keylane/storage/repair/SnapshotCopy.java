package io.keylane.storage.repair;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.CopyProgress;
import io.keylane.protocol.message.RepairMessage.SnapshotRenewal;
import io.keylane.protocol.message.RepairMessage.SnapshotSummary;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.protocol.message.ScrubMessage.DigestResponse;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.scrub.SourceVerification;
import io.keylane.storage.scrub.SourceVerification.Result;
import io.keylane.store.ShardImport;
import io.keylane.store.ShardPosition;
import io.keylane.store.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the missing runs of the snapshots that one peer has opened for this node, one page at a time, and replaces the
 * shards with them once other replicas have confirmed that peer. What a failed copy has stored remains in the store for the next one.
 *
 * <p>Thread ownership: the main loop, except the methods that say otherwise.
 */
final class SnapshotCopy {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotCopy.class);
    private static final int MAX_QUERY_COUNT = 512;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    enum Status {
        /** The store is working. */
        WRITING,
        /** The copy needs the answers to {@link #getQueries}. */
        WAITING,
        /** All runs are stored, and the copy needs the results of its verifications. */
        VERIFYING,
        /** The shards with an accepted result have been replaced. */
        FINISHED,
        FAILED
    }

    /** @param isSuperseded whether two other replicas serve later entries, so that no recovery needs the shard's own runs */
    private record Target(ShardReplica shard, long generation, SnapshotSummary snapshot, boolean isSuperseded) {
        boolean isCurrent() {
            return shard.getGeneration() == generation;
        }
    }

    private final StorageContext context;
    private final JobReplica job;
    private final String peer;
    private final long snapshotRequestId;
    private final long startNanos;
    private final Runnable statusListener;
    private final List<Target> targets = new ArrayList<>();

    /** The apply loop fills this, and then only the copy loop uses it. */
    private final Map<Long, ShardImport> importsByShard = new LinkedHashMap<>();

    /** By shard index. A restore has none. */
    private final Map<Integer, SourceVerification> verifications = new LinkedHashMap<>();

    private final Map<Integer, Result> results = new HashMap<>();

    private Status status = Status.WRITING;
    private boolean hasStoredLastPage;
    private List<RunQuery> queries = List.of();
    private List<CopyProgress> progress = List.of();

    /** {@code statusListener} runs whenever the store has done its work. */
    SnapshotCopy(StorageContext context, JobReplica job, String peer, long snapshotRequestId, Runnable statusListener) {
        this.context = context;
        this.job = job;
        this.peer = peer;
        this.snapshotRequestId = snapshotRequestId;
        this.startNanos = context.getNanos();
        this.statusListener = statusListener;
    }

    /**
     * A damaged shard is deleted first, so that none of its runs is reused. So is one that {@code supersessionCondition}
     * accepts, if its copy fits only then.
     */
    void startCopy(
            List<SnapshotSummary> snapshots,
            boolean isRestore,
            Predicate<ShardReplica> supersessionCondition,
            BiFunction<ShardReplica, CheckpointId, SourceVerification> verificationFactory) {
        List<Long> damagedShards = new ArrayList<>();
        for (SnapshotSummary snapshot : snapshots) {
            ShardReplica shard = job.getShards().get(snapshot.shard());
            if (shard.getState() == ShardReplica.State.DAMAGED) {
                damagedShards.add(shard.getStoreShard());
            }
            job.beginImport(shard, snapshot.checkpoint());
            targets.add(new Target(shard, shard.getGeneration(), snapshot, supersessionCondition.test(shard)));
        }
        context.computeResult(context.getApplyLoop(), () -> openImports(damagedShards, isRestore), knownCheckpoints -> {
            if (!isRestore) {
                knownCheckpoints.forEach(
                        (shard, known) -> verifications.put(shard.getIndex(), verificationFactory.apply(shard, known)));
            }
            writePages(List.of());
        });
    }

    /** Runs on the apply loop, after the last segments of the old shards. Returns the ends of the verified runs that they keep. */
    private Map<ShardReplica, CheckpointId> openImports(List<Long> damagedShards, boolean isRestore) {
        Map<ShardReplica, CheckpointId> knownCheckpoints = new LinkedHashMap<>();
        if (!damagedShards.isEmpty()) {
            context.getStore().deleteShards(damagedShards);
        }
        for (Target target : targets) {
            long storeShard = target.shard.getStoreShard();
            ShardPosition position = new ShardPosition(target.snapshot.checkpoint(), target.snapshot.watermark());
            List<RunSummary> runs = target.snapshot.runs();
            ShardImport shardImport = isRestore
                    ? context.getStore().openRestore(storeShard, position, runs)
                    : context.getStore().openImport(storeShard, position, runs);
            if (!isRestore && target.isSuperseded && needsSpaceOfOwnRuns(target, shardImport)) {
                LOGGER.warn(
                        "Deleting the outdated runs of shard {} of job {}, because its copy does not fit beside them",
                        target.shard.getIndex(),
                        job.getJobId());
                context.getStore().deleteShards(List.of(storeShard));
                shardImport = context.getStore().openImport(storeShard, position, runs);
            }
            importsByShard.put(storeShard, shardImport);
            knownCheckpoints.put(
                    target.shard,
                    context.getStore().isUnverified(storeShard)
                            ? CheckpointId.INITIAL
                            : shardImport.getBaseCheckpoint());
        }
        return knownCheckpoints;
    }

    /**
     * Returns whether the copy does not fit, and would need less space without the shard's runs. The available space omits
     * small free extents, which the deletion joins, so it cannot tell whether the copy then fits.
     */
    private boolean needsSpaceOfOwnRuns(Target target, ShardImport shardImport) {
        long availableBytes = context.getStore().getAvailableDiskBytes();
        long ownBytes = context.getStore().sumRunBytes(target.shard.getStoreShard());
        long missingBytes = shardImport.getMissingBytes();
        // Without base runs, the deletion adds nothing to the copy but what it frees itself.
        long requiredBytes = shardImport.getBaseCheckpoint().equals(CheckpointId.INITIAL)
                ? missingBytes
                : target.snapshot.countBytes();
        return ownBytes > 0 && missingBytes > availableBytes && requiredBytes - ownBytes < missingBytes;
    }

    long countBytes() {
        return targets.stream()
                .mapToLong(target -> target.snapshot.countBytes())
                .sum();
    }

    /** A copy fails too when one of its shards has been deleted or marked as damaged. */
    Status getStatus() {
        return (status == Status.WAITING || status == Status.VERIFYING)
                        && !targets.stream().allMatch(Target::isCurrent)
                ? Status.FAILED
                : status;
    }

    /** Called periodically. */
    void requestDigests() {
        verifications.values().forEach(SourceVerification::sendRequestsIfDue);
    }

    void handleDigest(String senderName, DigestResponse response) {
        SourceVerification verification = verifications.get(response.shard());
        if (verification != null) {
            verification.handleResponse(senderName, response);
        }
    }

    /** Requires a finished copy. */
    Result getResult(ShardReplica shard) {
        return results.getOrDefault(shard.getIndex(), Result.VERIFIED);
    }

    /** Requires a verifying copy. Once no verification is pending, it replaces the shards whose source is accepted. */
    void finishCopyIfVerified() {
        verifications.forEach((index, verification) -> results.put(index, verification.getResult()));
        if (results.containsValue(Result.PENDING)) {
            return;
        }
        verifications.values().forEach(SourceVerification::reportDivergence);
        verifications.clear();
        status = Status.WRITING;
        context.runTask(context.getCopyLoop(), this::finishImports, () -> {
            status = Status.FINISHED;
            activateShards();
            statusListener.run();
        });
    }

    /** Runs on the copy loop. {@code results} no longer change. */
    private void finishImports() {
        List<ShardImport> acceptedImports = new ArrayList<>();
        for (Target target : targets) {
            ShardImport shardImport = Objects.requireNonNull(importsByShard.get(target.shard.getStoreShard()));
            if (getResult(target.shard) == Result.UNVERIFIED) {
                shardImport.markUnverified();
            }
            if (getResult(target.shard).isAccepted()) {
                acceptedImports.add(shardImport);
            }
        }
        context.getStore().finishImports(acceptedImports);
    }

    List<RunQuery> getQueries() {
        return queries;
    }

    List<CopyProgress> getProgress() {
        return progress;
    }

    List<ShardReplica> listShards() {
        return targets.stream().map(Target::shard).toList();
    }

    long getStartNanos() {
        return startNanos;
    }

    /** Returns false before the first page, and after one with a wrong checksum. */
    boolean hasStoredLastPage() {
        return hasStoredLastPage;
    }

    /** Has the peer keep the snapshots while the copy needs them, and close them afterwards. */
    void sendRenewal() {
        boolean hasEnded = status == Status.FINISHED || getStatus() == Status.FAILED;
        int[] shards = hasEnded
                ? new int[0]
                : listShards().stream().mapToInt(ShardReplica::getIndex).toArray();
        context.sendMessage(
                peer,
                new SnapshotRenewal(
                        job.getJobId(), snapshotRequestId, job.getProgress().toMessage(), shards));
    }

    /** Requires a waiting copy, as does {@link #writePages}. */
    void failCopy() {
        status = Status.FAILED;
    }

    /** {@code pages} answer the first queries. */
    void writePages(List<RunPage> pages) {
        status = Status.WRITING;
        List<RunQuery> answeredQueries = queries;
        context.computeResult(context.getCopyLoop(), () -> importPages(answeredQueries, pages), step -> {
            status = step.status;
            queries = step.queries;
            progress = step.progress;
            if (!pages.isEmpty()
                    && pages.stream().noneMatch(page -> page.parts().isEmpty())) {
                hasStoredLastPage = status != Status.FAILED;
            }
            if (status == Status.WRITING) {
                context.schedule(POLL_NANOS, () -> writePages(List.of()));
            }
            statusListener.run();
        });
    }

    private record Step(Status status, List<RunQuery> queries, List<CopyProgress> progress) {}

    /** Runs on the copy loop. */
    private Step importPages(List<RunQuery> answeredQueries, List<RunPage> pages) {
        for (int index = 0; index < pages.size(); index++) {
            if (!tryImportPage(answeredQueries.get(index), pages.get(index))) {
                return new Step(Status.FAILED, List.of(), List.of());
            }
        }
        List<RunQuery> nextQueries = importsByShard.values().stream()
                .flatMap(shardImport -> shardImport.createQueries().stream())
                .limit(MAX_QUERY_COUNT)
                .toList();
        List<CopyProgress> nextProgress = importsByShard.values().stream()
                .map(shardImport -> new CopyProgress(
                        ShardReplica.getIndex(shardImport.getShard()), (int) (1000 * shardImport.getCopiedFraction())))
                .toList();
        if (importsByShard.values().stream().allMatch(ShardImport::isComplete)) {
            return new Step(Status.VERIFYING, List.of(), nextProgress);
        }
        return new Step(nextQueries.isEmpty() ? Status.WRITING : Status.WAITING, nextQueries, nextProgress);
    }

    private boolean tryImportPage(RunQuery query, RunPage page) {
        if (page.parts().isEmpty()) {
            return false;
        }
        try {
            Objects.requireNonNull(importsByShard.get(query.shard())).acceptPage(query, page);
            return true;
        } catch (StoreException exception) {
            if (!exception.isCorruption()) {
                throw exception;
            }
            LOGGER.warn(
                    "Refused a run of shard {} from {}: {}",
                    ShardReplica.getIndex(query.shard()),
                    peer,
                    exception.getMessage());
            context.runOnMainLoop(() -> job.suspectShard(ShardReplica.getIndex(query.shard())));
            return false;
        }
    }

    private void activateShards() {
        List<ShardReplica> shards = targets.stream()
                .filter(Target::isCurrent)
                .map(Target::shard)
                .filter(shard -> getResult(shard).isAccepted())
                .toList();
        shards.forEach(job::finishImport);
        shards.stream()
                .filter(shard -> getResult(shard) == Result.UNVERIFIED)
                .forEach(shard -> job.suspectShard(shard.getIndex()));
        job.getPins().pinCurrentPositions(shards);
        job.applyDeferredSegments();
        context.getMetrics().importedShards.increment(shards.size());
    }
}
