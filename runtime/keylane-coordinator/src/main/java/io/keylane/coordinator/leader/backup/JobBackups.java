package io.keylane.coordinator.leader.backup;

import io.keylane.coordinator.leader.context.BackupBarrier;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.JobRestoration;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.BackupMessage.Backup;
import io.keylane.protocol.message.BackupMessage.BackupEntry;
import io.keylane.protocol.message.BackupMessage.BackupPosition;
import io.keylane.protocol.message.BackupMessage.BackupRequest;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each commit of one job to the replicas of its shard 0, and restores the job from them if the log has lost commits.
 *
 * <p>The leader applies a new checkpoint, attempt, placement or stop only once one of them has synced it. So nobody learns of a
 * commit that has fewer than three durable copies, unless none of them answers.
 */
public final class JobBackups {
    private static final Logger LOG = LoggerFactory.getLogger(JobBackups.class);

    /** The commands after which a backup is replaced by the job's whole state. */
    private static final int MAX_ENTRY_COUNT = 256;

    /** How long a restoration waits for a holder that has not reported, and may have a newer backup. */
    static final Duration HOLDER_TIMEOUT = Duration.ofSeconds(30);

    /** {@code job} is the result of a committed command that the leader has yet to apply. */
    private record PendingCommit(JobRecord job, long sendNanos) {}

    private final LeaderContext context;
    private final StorageRegistry storage;

    /** The job's revision when each node last reported. A node that is still below it has missed an entry. */
    private final Map<String, Long> expectedRevisions = new HashMap<>();

    private final Set<BackupPosition> receivedPositions = new HashSet<>();

    /** For each reported backup that is ahead of the log and has not arrived, when its holder counts as silent. */
    private final Map<BackupPosition, Long> requestDeadlinesNanos = new HashMap<>();

    private @Nullable JobRecord restoredJob;
    private long restoredJobNanos;
    private @Nullable PendingCommit pendingCommit;
    private boolean isPendingCommitSynced;

    /** Whether a commit has timed out since the last acknowledgment. Further waiting would then protect nothing. */
    private boolean hasSyncTimedOut;

    public JobBackups(LeaderContext context, StorageRegistry storage) {
        this.storage = storage;
        this.context = context;
    }

    /** Returns whether the next committed command may be applied to {@code job}. Until then, the caller repeats the call. */
    public boolean tryBackUpCommit(JobRecord job, Change.JobUpdate update, byte[] command) {
        if (pendingCommit == null) {
            JobRecord changed = job.applyUpdate(update);
            boolean isFailure = update instanceof Change.HaltJob && !(changed.lifecycle() instanceof Lifecycle.Stopped);
            if (isFailure || !getPosition(changed).isAfter(getPosition(job))) {
                return true;
            }
            pendingCommit = new PendingCommit(changed, context.clock.getNanos());
            isPendingCommitSynced = false;
            sendCommit(changed, command);
        }
        if (isPendingCommitSynced || hasSyncTimedOut) {
            return true;
        } else if (!context.clock.hasElapsed(pendingCommit.sendNanos, BackupBarrier.SYNC_TIMEOUT)) {
            return false;
        }
        LOG.warn(
                "No storage node of {} has synced the backup of job='{}' within {} s; continuing without it",
                listHolders(pendingCommit.job),
                job.name(),
                BackupBarrier.SYNC_TIMEOUT.toSeconds());
        hasSyncTimedOut = true;
        return true;
    }

    public void handleAck(BackupPosition position) {
        hasSyncTimedOut = false;
        isPendingCommitSynced |= pendingCommit != null && position.includes(getPosition(pendingCommit.job));
    }

    /** {@code job} is the result of {@code command}. */
    public void handleCommit(JobRecord job, byte[] command) {
        if (pendingCommit == null) {
            sendCommit(job, command);
        }
        pendingCommit = null;
    }

    private void sendCommit(JobRecord job, byte[] command) {
        if (job.lifecycle() instanceof Lifecycle.LogLost) {
            return;
        }
        BackupMessage message = job.revision() % MAX_ENTRY_COUNT == 0
                ? createBackup(job)
                : new BackupEntry(context.term, getPosition(job), command);
        listHolders(job).forEach(nodeName -> context.sendMessage(nodeName, message));
    }

    public void handleReport(StorageReport report, JobRecord appliedJob) {
        JobRecord job = pendingCommit == null ? appliedJob : pendingCommit.job;
        String nodeName = report.endpoint().name();
        BackupPosition position = findPosition(report, job.jobId());
        if (position != null && position.isAfter(getPosition(job))) {
            if (!receivedPositions.contains(position)) {
                requestDeadlinesNanos.put(
                        position,
                        context.clock.getNanos() + context.timeouts.silence().toNanos());
                context.sendMessage(nodeName, new BackupRequest(job.jobId()));
            }
        } else if (listHolders(job).contains(nodeName)
                && report.diskFailure().isEmpty()
                && !(job.lifecycle() instanceof Lifecycle.LogLost)) {
            Long expectedRevision = expectedRevisions.put(nodeName, job.revision());
            if (position == null || expectedRevision == null || position.revision() < expectedRevision) {
                context.sendMessage(nodeName, createBackup(job));
            }
        }
    }

    public void handleBackup(String nodeName, Backup backup, JobRecord job) {
        receivedPositions.add(backup.position());
        requestDeadlinesNanos.keySet().removeIf(backup.position()::includes);
        JobRecord candidate = replayBackup(backup);
        if (!backup.position().isAfter(getPosition(restoredJob == null ? job : restoredJob))) {
            return;
        }
        if (JobRestoration.isSuccessor(candidate, job)) {
            restoredJob = candidate;
            restoredJobNanos = context.clock.getNanos();
        } else {
            LOG.error(
                    "The backup of job='{}' on '{}' does not continue the log: {}",
                    job.name(),
                    nodeName,
                    backup.position());
        }
    }

    /** Returns whether a newer backup may still arrive. {@code job} must not change meanwhile, or it could refuse that one. */
    public boolean isAwaitingBackup(JobRecord job) {
        requestDeadlinesNanos.values().removeIf(deadlineNanos -> context.clock.getNanos() >= deadlineNanos);
        return !requestDeadlinesNanos.isEmpty()
                || (planRestoration(job) instanceof Change.RestoreJob restoration
                        && isAwaitingHolder(context, storage, restoration.job(), restoredJobNanos));
    }

    /** Returns whether a holder of {@code backup}, which arrived at {@code arrivalNanos}, may yet report a newer one. */
    static boolean isAwaitingHolder(
            LeaderContext context, StorageRegistry storage, JobRecord backup, long arrivalNanos) {
        return !context.clock.hasElapsed(arrivalNanos, HOLDER_TIMEOUT)
                && listHolders(backup).stream().map(storage::findReport).anyMatch(Objects::isNull);
    }

    static @Nullable BackupPosition findPosition(StorageReport report, int jobId) {
        return report.backups().stream()
                .filter(candidate -> candidate.jobId() == jobId)
                .findFirst()
                .orElse(null);
    }

    static JobRecord replayBackup(Backup backup) {
        return JobRestoration.replayCommands(
                backup.entries().stream().map(Command::fromBytes).toList());
    }

    /** Replaces the backups after a change that {@link JobRestoration#replayCommands} cannot apply. */
    public void broadcastBackup(JobRecord job) {
        listHolders(job).forEach(nodeName -> context.sendMessage(nodeName, createBackup(job)));
    }

    public boolean isRestoring(JobRecord job) {
        return isAwaitingBackup(job) || planRestoration(job) != null;
    }

    /** A backup may be ahead only because a later leader exists. The command's expected revision is then stale. */
    public @Nullable Change planRestoration(JobRecord job) {
        return restoredJob != null
                        && getPosition(restoredJob).isAfter(getPosition(job))
                        && JobRestoration.isSuccessor(restoredJob, job)
                ? new Change.RestoreJob(restoredJob)
                : null;
    }

    private Backup createBackup(JobRecord job) {
        Command command = new Command(job.name(), job.revision(), new Change.RestoreJob(job));
        return new Backup(context.term, getPosition(job), List.of(command.toBytes()));
    }

    public static BackupPosition getPosition(JobRecord job) {
        return new BackupPosition(
                job.jobId(),
                job.revision(),
                job.attempt().number(),
                job.getCompleted(),
                job.placement().version(),
                job.lifecycle().needsNewWorker() || job.lifecycle() instanceof Lifecycle.LogLost,
                job.recoveryPoint().epochOffset());
    }

    private static List<String> listHolders(JobRecord job) {
        Placement placement = job.placement();
        return IntStream.range(0, Placement.REPLICA_COUNT)
                .mapToObj(index ->
                        placement.nodes().get(placement.getReplica(0, index)).name())
                .toList();
    }
}
