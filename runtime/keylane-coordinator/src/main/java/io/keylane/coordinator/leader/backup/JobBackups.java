package io.keylane.coordinator.leader.backup;

import io.keylane.coordinator.leader.context.BackupBarrier;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.context.PendingBackup;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.JobRestoration;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.coordinator.state.StoredHistory;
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
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each commit of one job to the replicas of its shard 0, and restores the job from them if the log has lost commits.
 *
 * <p>The leader announces a new checkpoint, attempt, seal, placement or stop only once a quorum of the {@link BackupHolders} has
 * synced it. Each leader hears such a quorum before it advances the job, so it finds each announced commit, however late a
 * node starts.
 */
public final class JobBackups {
    private static final Logger LOG = LoggerFactory.getLogger(JobBackups.class);

    /** The commands after which a backup is replaced by the job's whole state. */
    private static final int MAX_ENTRY_COUNT = 256;

    /** Limits the whole backups for a node that is behind, whose reports may predate those on their way. */
    private static final long MAX_BYTES_PER_SECOND = 4 << 20;

    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A later command may be the one that ends the wait, so a commit is then applied behind the {@link BackupBarrier}. */
    private static final Duration MAX_APPLY_DELAY = Duration.ofSeconds(3);

    /** How long a leader waits for the last holder. It alone has an announced commit only if another one has lost its copy too. */
    static final Duration HOLDER_TIMEOUT = Duration.ofSeconds(30);

    /** {@code job} is the result of a committed {@code command} that the leader has yet to apply. */
    private record PendingCommit(JobRecord job, byte[] command, PendingBackup backup) {}

    /** The next backup waits {@code minDelayNanos} if a commit needs it, and otherwise {@code backoffNanos}, which doubles while the node stays behind. */
    private record SentBackup(long sendNanos, long minDelayNanos, long backoffNanos) {}

    private final LeaderContext context;
    private final StorageRegistry storage;

    /** The job's revision when each node last reported. A node that is still below it has missed an entry. */
    private final Map<String, Long> expectedRevisions = new HashMap<>();

    /** By node name, the last whole backup in answer to a report. */
    private final Map<String, SentBackup> sentBackups = new HashMap<>();

    private final Set<BackupPosition> receivedPositions = new HashSet<>();

    /** For each reported backup that is ahead of the log and has not arrived, when its holder counts as silent. */
    private final Map<BackupPosition, Long> requestDeadlinesNanos = new HashMap<>();

    private Change.@Nullable RestoreJob restoration;
    private long restoredJobNanos;
    private @Nullable PendingCommit pendingCommit;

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
            pendingCommit = new PendingCommit(changed, command, createPendingBackup(changed));
            sendCommit(changed, command);
        }
        if (pendingCommit.backup.isSynced()) {
            return true;
        } else if (!context.clock.hasElapsed(pendingCommit.backup.startNanos, MAX_APPLY_DELAY)) {
            return false;
        }
        LOG.warn(
                "No quorum of {} has synced the backup of job='{}' within {} s; its commits are not announced until one has",
                listHolders(pendingCommit.job),
                job.name(),
                MAX_APPLY_DELAY.toSeconds());
        context.barrier.requireBackup(pendingCommit.backup);
        return true;
    }

    /** Delays the messages about {@code job}, which the leader has inherited, imported or restored, until it has its backup. */
    public void requireBackup(JobRecord job) {
        context.barrier.requireBackup(createPendingBackup(job));
    }

    private PendingBackup createPendingBackup(JobRecord job) {
        BackupHolders holders = storage.getHolders(job);
        return new PendingBackup(
                getPosition(job), context.clock.getNanos(), names -> holders.hasQuorum(names::contains));
    }

    public void handleAck(String nodeName, BackupPosition position) {
        if (pendingCommit != null) {
            pendingCommit.backup.handleAck(nodeName, position);
        }
    }

    /** {@code job} is the result of {@code command}. */
    public void handleCommit(JobRecord job, byte[] command) {
        if (pendingCommit == null) {
            sendCommit(job, command);
        }
        pendingCommit = null;
        if (job.revision() % MAX_ENTRY_COUNT == 0 && !(job.lifecycle() instanceof Lifecycle.LogLost)) {
            broadcastBackup(job);
        }
    }

    private void sendCommit(JobRecord job, byte[] command) {
        if (job.lifecycle() instanceof Lifecycle.LogLost) {
            return;
        }
        BackupMessage message = new BackupEntry(context.term, getPosition(job), command);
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
        } else if (report.diskFailure().isEmpty() && !(job.lifecycle() instanceof Lifecycle.LogLost)) {
            if (listHolders(job).contains(nodeName)
                    && (recordReport(nodeName, position, job) || isAckOverdue(job, nodeName))) {
                sendBackupIfDue(nodeName, appliedJob);
            } else {
                sentBackups.computeIfPresent(
                        nodeName,
                        (name, sent) -> new SentBackup(sent.sendNanos, sent.minDelayNanos, sent.minDelayNanos));
            }
        }
    }

    private void sendBackupIfDue(String nodeName, JobRecord appliedJob) {
        SentBackup previous = sentBackups.get(nodeName);
        long nowNanos = context.clock.getNanos();
        if (previous != null
                && nowNanos - previous.sendNanos
                        < (isAckOverdue(appliedJob, nodeName) ? previous.minDelayNanos : previous.backoffNanos)) {
            return;
        }
        Backup backup = createBackup(appliedJob);
        long minDelayNanos = TimeUnit.SECONDS.toNanos(backup.entries().get(0).length) / MAX_BYTES_PER_SECOND;
        long backoffNanos = previous == null ? 0 : Math.min(2 * previous.backoffNanos, MAX_BACKOFF_NANOS);
        sentBackups.put(nodeName, new SentBackup(nowNanos, minDelayNanos, Math.max(minDelayNanos, backoffNanos)));
        context.sendMessage(nodeName, backup);
    }

    /** Returns whether the holder lacks a backup, or has missed an entry. */
    private boolean recordReport(String nodeName, @Nullable BackupPosition position, JobRecord job) {
        Long expectedRevision = expectedRevisions.put(nodeName, job.revision());
        return position == null || expectedRevision == null || position.revision() < expectedRevision;
    }

    private boolean isAckOverdue(JobRecord job, String nodeName) {
        return (context.barrier.isAckOverdue(job.jobId()) && context.barrier.isAwaitingAck(job.jobId(), nodeName))
                || (pendingCommit != null
                        && !pendingCommit.backup.isSyncedOn(nodeName)
                        && context.clock.hasElapsed(pendingCommit.backup.startNanos, BackupBarrier.ACK_TIMEOUT));
    }

    public void handleBackup(String nodeName, Backup backup, JobRecord job) {
        receivedPositions.add(backup.position());
        requestDeadlinesNanos.keySet().removeIf(backup.position()::includes);
        Change.RestoreJob candidate = replayBackup(backup);
        if (!backup.position().isAfter(getPosition(restoration == null ? job : restoration.job()))) {
            return;
        }
        if (JobRestoration.isSuccessor(candidate.job(), job)) {
            restoration = candidate;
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
                || (context.log.mayLackCommits(context.term) && isAwaitingHolder(context, storage, job, 0))
                || (planRestoration(job) instanceof Change.RestoreJob planned
                        && isAwaitingHolder(context, storage, planned.job(), restoredJobNanos));
    }

    /** Returns whether a node may yet report a backup that is ahead of {@code job}, in a wait that began at {@code startNanos}. */
    static boolean isAwaitingHolder(LeaderContext context, StorageRegistry storage, JobRecord job, long startNanos) {
        return !context.clock.hasElapsed(startNanos, HOLDER_TIMEOUT)
                && storage.getHolders(job).listNames().stream().anyMatch(name -> storage.findReport(name) == null);
    }

    public static boolean hasNewerBackup(StorageReport report, JobRecord job) {
        BackupPosition position = findPosition(report, job.jobId());
        return position != null && position.isAfter(getPosition(job));
    }

    static @Nullable BackupPosition findPosition(StorageReport report, int jobId) {
        return report.backups().stream()
                .filter(candidate -> candidate.jobId() == jobId)
                .findFirst()
                .orElse(null);
    }

    static Change.RestoreJob replayBackup(Backup backup) {
        return JobRestoration.replayCommands(
                backup.entries().stream().map(Command::fromBytes).toList());
    }

    /** Replaces the backups, as a change requires that {@link JobRestoration#replayCommands} cannot apply. */
    public void broadcastBackup(JobRecord job) {
        Backup backup = createBackup(job);
        listHolders(job).forEach(nodeName -> context.sendMessage(nodeName, backup));
    }

    public boolean isRestoring(JobRecord job) {
        return isAwaitingBackup(job) || planRestoration(job) != null;
    }

    /** A backup may be ahead only because a later leader exists. The command's expected revision is then stale. */
    public @Nullable Change planRestoration(JobRecord job) {
        return restoration != null
                        && getPosition(restoration.job()).isAfter(getPosition(job))
                        && JobRestoration.isSuccessor(restoration.job(), job)
                ? restoration
                : null;
    }

    /** Includes the pending commit. */
    private Backup createBackup(JobRecord appliedJob) {
        StoredHistory history = StoredHistory.packHistory(context.state.getHistory(appliedJob.name()));
        Command command =
                new Command(appliedJob.name(), appliedJob.revision(), new Change.RestoreJob(appliedJob, history));
        Backup backup = new Backup(context.term, getPosition(appliedJob), List.of(command.toBytes()));
        return pendingCommit == null
                ? backup
                : backup.withEntry(
                        new BackupEntry(context.term, getPosition(pendingCommit.job), pendingCommit.command));
    }

    public static BackupPosition getPosition(JobRecord job) {
        return new BackupPosition(
                job.jobId(),
                job.revision(),
                job.attempt().number(),
                job.getCompleted(),
                job.placement().version(),
                job.lifecycle().needsNewWorker() || job.lifecycle() instanceof Lifecycle.LogLost,
                job.recoveryPoint().epochOffset(),
                job.storedLifecycle().stopRenewalCount(),
                job.countSealEntries());
    }

    private List<String> listHolders(JobRecord job) {
        return storage.getHolders(job).listNames();
    }
}
