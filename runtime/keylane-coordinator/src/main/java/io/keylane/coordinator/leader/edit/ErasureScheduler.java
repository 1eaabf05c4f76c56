package io.keylane.coordinator.leader.edit;

import io.keylane.coordinator.admin.ErasureIds;
import io.keylane.coordinator.admin.ErasureScope;
import io.keylane.coordinator.admin.ErasureScope.Holder;
import io.keylane.coordinator.admin.ErasureStatus;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.ErasureRegistry;
import io.keylane.coordinator.state.ImportNames;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.SavepointRegistry;
import io.keylane.coordinator.state.StoredErasure;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.EditMessage.PurgeResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Purges the recorded erasures from the storage nodes, and follows what else holds their bytes. A job has one purge at a
 * time, which covers all erasures that were waiting at its start.
 */
public final class ErasureScheduler {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

    private record Purge(
            List<String> erasureIds,
            int currentJobId,
            int deletedJobCount,
            List<Holder> holders,
            DiskPurge rounds,
            CompletableFuture<Boolean> result) {}

    private final LeaderContext context;
    private final StorageRegistry storage;
    private final Map<Integer, Purge> purgesByJobId = new TreeMap<>();
    private final Map<String, String> waitReasonsByErasureId = new HashMap<>();
    private long proposedRevision = -1;
    private long proposalNanos;
    private long checkNanos;

    public ErasureScheduler(LeaderContext context, StorageRegistry storage) {
        this.context = context;
        this.storage = storage;
    }

    /**
     * Returns whether the erasure is recorded. Otherwise it proposes that, and the caller asks again.
     *
     * @param shards empty for all
     */
    public boolean tryAddErasure(String erasureId, String jobName, int jobId, CheckpointId checkpoint, BitSet shards) {
        if (context.state.getErasures().findErasure(erasureId).isPresent()) {
            return true;
        } else if (ErasureScopes.isScopeKnown(storage)) {
            // A deleted job has no shard, but naming one makes the nodes delete their logs.
            int shardCount = context.state.getJobs().stream()
                    .filter(job -> job.jobId() == jobId)
                    .mapToInt(job -> job.placement().getShardCount())
                    .findFirst()
                    .orElse(1);
            List<Integer> shardList = (shards.isEmpty() ? IntStream.range(0, shardCount) : shards.stream())
                    .boxed()
                    .toList();
            proposeErasure(new StoredErasure(
                    erasureId,
                    jobName,
                    jobId,
                    checkpoint,
                    context.environment.getEpochMillis(),
                    shardList,
                    0,
                    false,
                    List.of(),
                    List.of(),
                    0,
                    List.of()));
        }
        return false;
    }

    /** Records that {@code savepoint} has no byte of the erasure, nor of its repetitions. The caller asks again until it returns true. */
    public boolean tryRecordRewrite(String erasureId, SavepointLocation savepoint) {
        StoredErasure erasure = context.state.getErasures().erasures().stream()
                .filter(stored -> ErasureIds.isSameOrRepetition(stored.erasureId(), erasureId)
                        && containsSavepoint(stored.savepoints(), savepoint))
                .findFirst()
                .orElse(null);
        if (erasure == null) {
            return true;
        }
        proposeErasure(erasure.withProgress(
                erasure.purgeEpochMillis(),
                erasure.unreachedNodes(),
                erasure.savepoints().stream()
                        .filter(other -> !isSameSavepoint(savepoint, other))
                        .toList(),
                0));
        return false;
    }

    /** Returns the erasures of {@code jobName}, oldest first. */
    public List<ErasureStatus> listErasures(String jobName) {
        return context.state.getErasures().erasures().stream()
                .filter(erasure -> erasure.jobName().equals(jobName))
                .sorted(Comparator.comparingLong(StoredErasure::startEpochMillis))
                .map(erasure -> new ErasureStatus(
                        erasure.erasureId(),
                        erasure.checkpoint().toString(),
                        erasure.startEpochMillis(),
                        erasure.isPurged() ? erasure.purgeEpochMillis() : null,
                        erasure.unreachedNodes(),
                        erasure.isComplete() ? erasure.completionEpochMillis() : null,
                        erasure.isComplete()
                                ? ""
                                : waitReasonsByErasureId.getOrDefault(erasure.erasureId(), "the coordinators")))
                .toList();
    }

    public void handleResponse(String senderName, PurgeResponse response) {
        purgesByJobId.values().forEach(purge -> purge.rounds.handleMessage(senderName, response));
    }

    public void close() {
        purgesByJobId.values().forEach(purge -> purge.result.cancel(false));
    }

    /** Called on each tick. */
    public void advanceErasures() {
        if (!context.clock.hasElapsed(checkNanos, CHECK_INTERVAL)) {
            return;
        }
        checkNanos = context.clock.getNanos();
        ErasureRegistry registry = context.state.getErasures();
        waitReasonsByErasureId.clear();
        purgesByJobId.entrySet().removeIf(entry -> {
            boolean isNeeded = entry.getValue().erasureIds.stream()
                    .flatMap(id -> registry.findErasure(id).stream())
                    .anyMatch(erasure -> !erasure.isPurged() && erasure.jobId() == entry.getKey());
            if (!isNeeded) {
                entry.getValue().result.cancel(false);
            }
            return !isNeeded;
        });
        // First, so that one purge covers all erasures of a restored job.
        if (registry.erasures().stream().anyMatch(this::tryMoveErasure)) {
            return;
        }
        for (StoredErasure erasure : registry.erasures()) {
            if (!erasure.isComplete() && ErasureScopes.isScopeKnown(storage)) {
                ErasureScope scope = ErasureScopes.describeScope(context.state, storage, erasure.jobName());
                String waitReason =
                        erasure.isPurged() ? advanceCompletion(erasure, scope) : advancePurge(erasure, scope);
                if (!waitReason.isEmpty()) {
                    waitReasonsByErasureId.put(erasure.erasureId(), waitReason);
                }
            } else if (!storage.recovery.recordQuorum.describeWait().isEmpty()) {
                waitReasonsByErasureId.put(erasure.erasureId(), storage.recovery.recordQuorum.describeWait());
            }
        }
    }

    /** Returns whether an imported or restored job has succeeded that of an incomplete erasure, and proposes to purge it too. */
    private boolean tryMoveErasure(StoredErasure erasure) {
        JobRecord successor = erasure.isComplete() || !context.state.isDeleted(erasure.jobId())
                ? null
                : findSuccessor(erasure, false);
        if (successor == null) {
            return false;
        }
        List<SavepointLocation> cleanSavepoints = erasure.isPurged()
                ? listSavepoints(erasure).stream()
                        .filter(savepoint -> !savepoint.jobInstanceId().equals(successor.instanceId())
                                && !containsSavepoint(erasure.savepoints(), savepoint))
                        .toList()
                : erasure.cleanSavepoints();
        proposeErasure(erasure.moveToJob(successor, cleanSavepoints));
        return true;
    }

    /** Returns a later job that may have loaded a savepoint of the erasure's job, or null. {@code isUnfinished} selects running imports. */
    private @Nullable JobRecord findSuccessor(StoredErasure erasure, boolean isUnfinished) {
        return context.state.getJobs().stream()
                .filter(job -> isUnfinished ? ImportNames.isImportName(job.name()) : job.isImported())
                .filter(job -> context.state
                        .getSavepoints()
                        .listLinkedJobNames(ImportNames.toJobName(job.name()), context.state::findJob)
                        .contains(erasure.jobName()))
                .min(Comparator.comparing(job -> !job.name().equals(erasure.jobName())))
                .orElse(null);
    }

    /** Returns what the erasure waits for, as does the next method. */
    private String advancePurge(StoredErasure erasure, ErasureScope scope) {
        List<Holder> holders =
                scope.holders().stream().filter(holder -> !holder.isRemoved()).toList();
        Purge purge = purgesByJobId.get(erasure.jobId());
        // A new holder may have copied a run before its source rewrote it.
        if (purge != null
                && (!purge.holders.equals(holders)
                        || purge.currentJobId != scope.jobId()
                        || purge.deletedJobCount != scope.deletedJobIds().length)) {
            purge.result.cancel(false);
            purgesByJobId.remove(erasure.jobId());
        }
        List<String> silentNames = listNames(holders, holder -> holder.endpoint() == null);
        if (scope.jobId() != erasure.jobId() && !context.state.isDeleted(erasure.jobId())) {
            return "the end of a restore";
        } else if (!silentNames.isEmpty()) {
            return silentNames.stream().map(name -> name + " (an answer)").collect(Collectors.joining(", "));
        }
        purge = purgesByJobId.computeIfAbsent(erasure.jobId(), jobId -> startPurge(jobId, scope, holders));
        if (purge.result.isDone() && purge.erasureIds.contains(erasure.erasureId())) {
            proposeErasure(erasure.withProgress(
                            context.environment.getEpochMillis(),
                            listNames(scope.holders(), Holder::isRemoved),
                            erasure.hasUnknownHolders()
                                    ? List.of()
                                    : listSavepoints(erasure).stream()
                                            .filter(savepoint ->
                                                    !containsSavepoint(erasure.cleanSavepoints(), savepoint))
                                            .toList(),
                            0)
                    .withUnknownHolders(!scope.unrecordedJobIds().isEmpty()
                            || !scope.lostJobs().isEmpty()
                            || findSuccessor(erasure, true) != null));
        }
        return purge.rounds.getWaitReason();
    }

    private String advanceCompletion(StoredErasure erasure, ErasureScope scope) {
        List<String> nodeNames =
                listNames(scope.holders(), holder -> erasure.unreachedNodes().contains(holder.name()));
        List<SavepointLocation> listed = context.state.getSavepoints().locations();
        List<SavepointLocation> savepoints = erasure.savepoints().stream()
                .filter(savepoint -> containsSavepoint(listed, savepoint))
                .toList();
        List<String> reasons = new ArrayList<>();
        if (!savepoints.isEmpty()) {
            reasons.add("the rewrite or deletion of the savepoints "
                    + savepoints.stream()
                            .map(savepoint -> savepoint.equals(SavepointLocation.UNLISTED)
                                    ? "that the list lacks"
                                    : savepoint.path())
                            .distinct()
                            .collect(Collectors.joining(", ")));
        }
        if (!nodeNames.isEmpty()) {
            reasons.add("the wiping of the decommissioned storage nodes " + nodeNames);
        }
        if (!scope.unrecordedJobIds().isEmpty() || !scope.lostJobs().isEmpty()) {
            reasons.add("the storage nodes of deleted or lost jobs, which 'keylane state erase' names");
        }
        boolean hasImport = findSuccessor(erasure, true) != null;
        if (hasImport) {
            reasons.add("the end of a restore");
        }
        if (reasons.isEmpty() && erasure.hasUnknownHolders()) {
            // They are known by now, but have not been purged.
            proposeErasure(erasure.restartPurge());
            return "";
        }
        StoredErasure advanced = erasure.withProgress(
                        erasure.purgeEpochMillis(),
                        nodeNames,
                        savepoints,
                        reasons.isEmpty() ? context.environment.getEpochMillis() : 0)
                .withUnknownHolders(erasure.hasUnknownHolders() || hasImport);
        if (!advanced.equals(erasure)) {
            proposeErasure(advanced);
        }
        return String.join("; ", reasons);
    }

    private Purge startPurge(int jobId, ErasureScope scope, List<Holder> holders) {
        List<StoredErasure> erasures = context.state.getErasures().erasures().stream()
                .filter(erasure -> erasure.jobId() == jobId && !erasure.isPurged())
                .toList();
        Predicate<Holder> followsJob = holder -> holder.isInPlacement() && scope.jobId() == jobId;
        var rounds = new DiskPurge(
                context.environment,
                jobId,
                listNames(holders, followsJob),
                Collections.max(erasures.stream().map(StoredErasure::checkpoint).toList()),
                erasures.stream()
                        .flatMap(erasure -> erasure.shards().stream())
                        .distinct()
                        .mapToInt(Integer::intValue)
                        .toArray(),
                listNames(holders, followsJob.negate()),
                scope.deletedJobIds());
        holders.forEach(holder ->
                context.environment.getTransport().registerEndpoint(Objects.requireNonNull(holder.endpoint())));
        return new Purge(
                erasures.stream().map(StoredErasure::erasureId).toList(),
                scope.jobId(),
                scope.deletedJobIds().length,
                holders,
                rounds,
                rounds.startPurge());
    }

    private List<SavepointLocation> listSavepoints(StoredErasure erasure) {
        SavepointRegistry registry = context.state.getSavepoints();
        return Stream.concat(
                        registry.listErasedLocations(erasure.jobName(), context.state::findJob).stream(),
                        registry.listSharedLocations(erasure.jobName(), context.state::findJob).stream())
                .toList();
    }

    private static boolean containsSavepoint(List<SavepointLocation> savepoints, SavepointLocation savepoint) {
        return savepoints.stream().anyMatch(other -> isSameSavepoint(savepoint, other));
    }

    private static boolean isSameSavepoint(SavepointLocation first, SavepointLocation second) {
        return first.hasSameDirectory(second) && first.hasSameSavepoint(second);
    }

    private static List<String> listNames(List<Holder> holders, Predicate<Holder> condition) {
        return holders.stream().filter(condition).map(Holder::name).toList();
    }

    /** Does nothing while an earlier proposal is open. Each caller repeats its call. */
    private void proposeErasure(StoredErasure erasure) {
        long revision = context.state.getErasures().revision();
        if (storage.recovery.recordQuorum.isRecordComplete()
                && (proposedRevision != revision
                        || context.clock.hasElapsed(proposalNanos, context.timeouts.proposal()))) {
            proposedRevision = revision;
            proposalNanos = context.clock.getNanos();
            context.log.proposeCommand(new Command("", revision, new Change.RecordErasure(erasure)).toBytes());
        }
    }
}
