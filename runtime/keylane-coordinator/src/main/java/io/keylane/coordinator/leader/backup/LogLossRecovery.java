package io.keylane.coordinator.leader.backup;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.ClusterRecord;
import io.keylane.coordinator.state.ClusterRecord.KnownJob;
import io.keylane.coordinator.state.ClusterRecord.LogIdentity;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.JobRestoration;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.protocol.message.BackupMessage.Backup;
import io.keylane.protocol.message.BackupMessage.BackupPosition;
import io.keylane.protocol.message.BackupMessage.BackupRequest;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a log that has lost entries level with what the other nodes know: the cluster's record, the job ids in use,
 * whole jobs, and the terms of earlier directives. {@link JobBackups} restores the jobs that the log still has.
 *
 * <p>No job is created while one of these steps is pending, so no id is used twice.
 */
public final class LogLossRecovery {
    /** The newest backup of a lost job, and when its first one arrived. */
    private record Candidate(Change.RestoreJob restoration, BackupPosition position, long arrivalNanos) {}

    public final ClusterBackups clusterBackups;
    public final RecordQuorum recordQuorum;

    private final LeaderContext context;
    private final StorageRegistry storage;
    private final TreeMap<Integer, Candidate> candidates = new TreeMap<>();
    private final Set<BackupPosition> receivedPositions = new HashSet<>();

    /** By job name. */
    private final Map<String, Integer> highestWorkerAttempts = new HashMap<>();

    private long highestRejectedTerm = Long.MIN_VALUE;
    private boolean hasProposal;
    private long proposalNanos;

    public LogLossRecovery(LeaderContext context, StorageRegistry storage) {
        this.context = context;
        this.storage = storage;
        this.clusterBackups = new ClusterBackups(context, storage);
        this.recordQuorum = new RecordQuorum(context, storage, clusterBackups);
    }

    public void handleReport(StorageReport report) {
        clusterBackups.handleReport(report);
        listMissingBackups(report)
                .forEach(
                        position -> context.sendMessage(report.endpoint().name(), new BackupRequest(position.jobId())));
    }

    public void handleBackup(String nodeName, Backup backup) {
        BackupPosition position = backup.position();
        if (position.jobId() == ClusterBackups.JOB_ID) {
            clusterBackups.handleBackup(nodeName, backup);
        } else if (isLost(position.jobId())) {
            receivedPositions.add(position);
            Candidate known = candidates.get(position.jobId());
            if (known == null || position.isAfter(known.position)) {
                long arrivalNanos = known == null ? context.clock.getNanos() : known.arrivalNanos;
                candidates.put(
                        position.jobId(), new Candidate(JobBackups.replayBackup(backup), position, arrivalNanos));
            }
        }
    }

    public void recordWorkerAttempt(String jobName, int attempt) {
        highestWorkerAttempts.merge(jobName, attempt, Math::max);
    }

    /** A node has ignored a directive, because it has one with {@code term}. */
    public void handleRejection(long term) {
        highestRejectedTerm = Math.max(highestRejectedTerm, term);
    }

    /** Reacts to a change of the cluster's record. */
    public void handleCommit() {
        hasProposal = false;
        storage.maskOtherHistories();
        clusterBackups.broadcastBackup();
    }

    public void handleCoordinatorsCommit() {
        hasProposal = false;
    }

    /** Returns whether the storage nodes have reported something that the log has yet to account for. */
    public boolean isPending() {
        candidates.keySet().removeIf(jobId -> !isLost(jobId));
        return !candidates.isEmpty()
                || clusterBackups.isAwaitingBackup()
                || findHighestReportedJobId() > context.state.getHighestJobId()
                || isAwaitingJobBackup();
    }

    /** Returns whether a storage node may hold shards that the log's placements lack. */
    public boolean mayHaveUnknownShards() {
        return isPending()
                || !clusterBackups.isRecordCurrent()
                || storage.listLiveReports().stream()
                        .flatMapToInt(StorageRegistry::listJobIds)
                        .anyMatch(this::isLost)
                || context.state.getJobs().stream().anyMatch(job -> storage.findNodeAhead(job) != null);
    }

    /** Like {@link #mayHaveUnknownShards}, but false for jobs without a backup, which wait for an operator. */
    public boolean isRestoringLog() {
        return isPending()
                || !clusterBackups.isRecordCurrent()
                || context.state.getJobs().stream()
                        .anyMatch(job ->
                                !(job.lifecycle() instanceof Lifecycle.LogLost) && storage.findNodeAhead(job) != null);
    }

    /** Describes a lost job that has replaced {@code job}, or returns null. */
    public @Nullable String findSuccessor(JobRecord job) {
        KnownJob lostJob = context.state.findLostJob(job.name());
        return lostJob != null
                        && lostJob.jobId() > job.jobId()
                        && lostJob.name().equals(job.name())
                ? lostJob.describeJob() + ", which has replaced this one"
                : null;
    }

    /** Returns the highest attempt that a worker or storage node has reported for a job of {@code jobName}. */
    public int findHighestAttempt(String jobName) {
        JobRecord job = context.state.findJob(jobName);
        return storage.listLiveReports().stream()
                .flatMap(report -> report.jobs().stream())
                .filter(report -> (job != null && report.jobId() == job.jobId()) || isLost(report.jobId()))
                .mapToInt(report -> report.highestAttempt())
                .reduce(highestWorkerAttempts.getOrDefault(jobName, 0), Math::max);
    }

    public void update() {
        if (hasProposal && !context.clock.hasElapsed(proposalNanos, context.timeouts.proposal())) {
            return;
        }
        Command command = planCommand();
        hasProposal = command != null;
        if (command != null) {
            proposalNanos = context.clock.getNanos();
            context.log.proposeCommand(command.toBytes());
        }
    }

    /** A node may be ahead only because a later leader exists. The log then has what these commands would add. */
    private @Nullable Command planCommand() {
        ClusterRecord backup = clusterBackups.planMerge();
        if (backup != null) {
            return createMerge(backup);
        } else if (!clusterBackups.isRecordCurrent()) {
            return null;
        } else if (highestRejectedTerm >= context.getDirectiveTerm()) {
            LogIdentity identity = context.state.getIdentity().withTermOffset(highestRejectedTerm + 1 - context.term);
            return createAmendment(context.state.createClusterRecord().withIdentity(identity));
        }
        int highestJobId = findHighestReportedJobId();
        Command command =
                highestJobId > context.state.getHighestJobId() ? planReservation(highestJobId) : planRestoration();
        return command == null ? recordQuorum.planCommand() : command;
    }

    /** Without a backup of the cluster's record, any id up to {@code highestJobId} may be that of a job. */
    private Command planReservation(int highestJobId) {
        ClusterRecord record = context.state.createClusterRecord();
        Stream<KnownJob> lostJobs = IntStream.rangeClosed(record.highestJobId() + 1, highestJobId)
                .mapToObj(jobId -> new KnownJob(jobId, "", findReportingNode(jobId)));
        return createAmendment(record.withJobs(
                highestJobId, Stream.concat(record.jobs().stream(), lostJobs).toList()));
    }

    /** The highest id goes first, since it may have replaced a lower one that a node has yet to delete. */
    private @Nullable Command planRestoration() {
        candidates.keySet().removeIf(jobId -> !isLost(jobId));
        if (candidates.isEmpty() || isAwaitingJobBackup()) {
            return null;
        }
        Candidate candidate = candidates.lastEntry().getValue();
        JobRecord backup = candidate.restoration.job();
        JobRecord job = context.state.findJob(backup.name());
        if (job != null && JobRestoration.isReplacedBy(backup, job)) {
            ClusterRecord record = context.state.createClusterRecord();
            List<KnownJob> otherJobs = record.jobs().stream()
                    .filter(known -> known.jobId() != backup.jobId())
                    .toList();
            return createAmendment(record.withJobs(record.highestJobId(), otherJobs));
        }
        return JobBackups.isAwaitingHolder(context, storage, backup, candidate.arrivalNanos)
                ? null
                : new Command(backup.name(), job == null ? 0 : job.revision(), candidate.restoration);
    }

    private boolean isAwaitingJobBackup() {
        return storage.listLiveReports().stream()
                .anyMatch(report -> listMissingBackups(report).findAny().isPresent());
    }

    private Stream<BackupPosition> listMissingBackups(StorageReport report) {
        return report.backups().stream()
                .filter(position -> isLost(position.jobId()) && !receivedPositions.contains(position));
    }

    private int findHighestReportedJobId() {
        return storage.listLiveReports().stream()
                .flatMapToInt(StorageRegistry::listJobIds)
                .max()
                .orElse(0);
    }

    private String findReportingNode(int jobId) {
        return storage.listLiveReports().stream()
                .filter(report -> StorageRegistry.listJobIds(report).anyMatch(reported -> reported == jobId))
                .map(report -> report.endpoint().name())
                .findFirst()
                .orElse("");
    }

    private boolean isLost(int jobId) {
        return context.state.listLostJobs().stream().anyMatch(job -> job.jobId() == jobId);
    }

    /** Jobs may need {@code record} to resume. While a later revision could hide a lost change, it keeps the present one. */
    private Command createAmendment(ClusterRecord record) {
        return createMerge(
                recordQuorum.isRecordComplete()
                        ? record.withIdentity(context.state.advanceRevision(record.identity()))
                        : record);
    }

    private static Command createMerge(ClusterRecord record) {
        return new Command("", 0, new Change.MergeClusterRecord(record));
    }
}
