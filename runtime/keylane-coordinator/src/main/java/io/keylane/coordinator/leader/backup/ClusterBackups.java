package io.keylane.coordinator.leader.backup;

import io.keylane.coordinator.leader.context.BackupBarrier;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.context.PendingBackup;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.ClusterRecord;
import io.keylane.coordinator.state.ClusterRecord.LogIdentity;
import io.keylane.coordinator.state.Command;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryIds;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.BackupMessage.Backup;
import io.keylane.protocol.message.BackupMessage.BackupPosition;
import io.keylane.protocol.message.BackupMessage.BackupRequest;
import io.keylane.protocol.message.BackupMessage.HistoryNotice;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a backup of the {@link ClusterRecord} on each storage node, and finds one that is ahead of the log.
 *
 * <p>Its {@link BackupPosition} has the job id 0, the history id as revision, and the record's revision as epoch.
 */
public final class ClusterBackups {
    public static final int JOB_ID = BackupBarrier.CLUSTER_ID;

    private final LeaderContext context;
    private final StorageRegistry storage;

    /** The backups that were ahead of the log when they arrived, by node name. */
    private final Map<String, ClusterRecord> receivedRecords = new TreeMap<>();

    private long firstArrivalNanos;
    private boolean hasCreatedFirstJob;

    ClusterBackups(LeaderContext context, StorageRegistry storage) {
        this.context = context;
        this.storage = storage;
    }

    /** The job ids of a node from another history mean other jobs, so such a node counts as one with a failed disk. */
    public StorageReport maskOtherHistory(StorageReport report) {
        BackupPosition position = findPosition(report);
        LogIdentity identity = context.state.getIdentity();
        boolean isOtherHistory = HistoryIds.EARLIER_RELEASE.equals(position)
                ? HistoryIds.excludesEarlierReleases(identity.historyId())
                : (position != null && !identity.isSameHistory(position.revision()));
        if (!isOtherHistory) {
            return report;
        }
        return new StorageReport(
                report.endpoint(),
                report.zone(),
                report.incarnation(),
                List.of(),
                report.repairedBytes(),
                "Its data is from before the cluster was started again on empty directories, or the coordinators' is."
                        + " If most storage nodes say so, start the coordinators on empty directories. Otherwise start"
                        + " this node on an empty one",
                report.scrub(),
                List.of(),
                report.diskUsage(),
                report.maxShardCount());
    }

    void handleReport(StorageReport report) {
        String nodeName = report.endpoint().name();
        if (context.barrier.isAwaitingAck(JOB_ID)) {
            context.sendMessage(
                    nodeName, new HistoryNotice(context.state.getIdentity().historyId()));
        }
        BackupPosition position = findPosition(report);
        if (isAhead(position)) {
            context.sendMessage(nodeName, new BackupRequest(JOB_ID));
        } else if (position == null || getPosition().isAfter(position) || context.barrier.isAwaitingAck(JOB_ID)) {
            sendBackup(report);
        }
    }

    void handleBackup(String nodeName, Backup backup) {
        if (Command.fromBytes(backup.entries().get(0)).change() instanceof Change.MergeClusterRecord merge) {
            firstArrivalNanos = receivedRecords.isEmpty() ? context.clock.getNanos() : firstArrivalNanos;
            receivedRecords.put(nodeName, merge.record());
        }
    }

    /** Must follow each creation of a job by this leader. A job id that any node had reported would precede it. */
    public void recordJobCreation() {
        hasCreatedFirstJob |= context.state.getHighestJobId() == 1;
    }

    /** The record has no backup before the log has a history. */
    public void requireBackup() {
        if (context.state.getIdentity().historyId() != 0) {
            context.barrier.requireBackup(new PendingBackup(getPosition(), context.clock.getNanos(), this::isQuorum));
        }
    }

    /** One node suffices beside failed disks, since a deletion or a directive may be what frees their space. */
    private boolean isQuorum(Set<String> syncedNames) {
        List<String> nodeNames = syncedNames.stream().filter(this::isEligible).toList();
        if (nodeNames.size() != 1) {
            return nodeNames.size() >= Placement.WRITE_QUORUM
                    && listMissingVoters(nodeNames).isEmpty();
        }
        List<StorageReport> reports = listEligibleReports();
        return reports.size() > 1
                && reports.stream()
                        .allMatch(report -> nodeNames.contains(report.endpoint().name())
                                || !report.diskFailure().isEmpty());
    }

    /**
     * Returns the voters outside {@code nodeNames}, if a change needs one of them. Voters are the holders that each later leader knows.
     * The others may confirm alone only after an operator has given up all voters but one, or their disks have failed.
     */
    List<String> listMissingVoters(Collection<String> nodeNames) {
        List<String> voters = context.state.getRecordHolders().stream()
                .filter(name -> !context.state.getJoiningHolders().contains(name)
                        && isEligible(name)
                        && !storage.isAbandoned(name))
                .filter(name -> {
                    StorageReport report = storage.findReport(name);
                    return report == null || report.diskFailure().isEmpty();
                })
                .toList();
        List<String> missingNames =
                voters.stream().filter(name -> !nodeNames.contains(name)).toList();
        return voters.size() < Placement.WRITE_QUORUM || voters.size() - missingNames.size() >= Placement.WRITE_QUORUM
                ? List.of()
                : missingNames;
    }

    /** A decommissioned node may be removed once it has no replica, so its backup then confirms nothing. */
    private boolean isEligible(String nodeName) {
        return !context.state.getStorageMembership().isDecommissioned(nodeName) || storage.holdsReplica(nodeName);
    }

    /** Returns the reports of the live nodes that may confirm a change. */
    List<StorageReport> listEligibleReports() {
        return storage.listLiveReports().stream()
                .filter(report -> isEligible(report.endpoint().name()))
                .toList();
    }

    List<String> listEligibleNames() {
        return listEligibleReports().stream()
                .map(report -> report.endpoint().name())
                .toList();
    }

    boolean hasNewerBackup(StorageReport report) {
        return isAhead(findPosition(report));
    }

    void broadcastBackup() {
        storage.listLiveReports().stream()
                .filter(report -> !hasNewerBackup(report))
                .forEach(this::sendBackup);
    }

    /** Returns whether a node has reported a backup that the log has yet to merge. */
    boolean isAwaitingBackup() {
        return storage.listLiveReports().stream().anyMatch(this::hasNewerBackup);
    }

    /** Returns whether the log has merged the backups of the live nodes. {@link RecordQuorum} covers the others. */
    public boolean isRecordCurrent() {
        return !isAwaitingBackup()
                && (storage.listLiveReports().size() >= Placement.WRITE_QUORUM
                        || context.clock.hasElapsed(0, context.timeouts.startupGrace()));
    }

    /** Returns a record to merge, or null. An empty log continues the history that most nodes have. */
    @Nullable
    ClusterRecord planMerge() {
        LogIdentity identity = context.state.getIdentity();
        receivedRecords.values().removeIf(record -> !isAhead(getPosition(record.identity())));
        ClusterRecord newest = receivedRecords.values().stream()
                .max(Comparator.comparingLong(this::countHolders)
                        .thenComparingLong(record -> record.identity().revision()))
                .orElse(null);
        if (newest != null) {
            boolean isConfirmed = identity.historyId() != 0
                    || countHolders(newest) >= Placement.WRITE_QUORUM
                    || context.clock.hasElapsed(firstArrivalNanos, JobBackups.HOLDER_TIMEOUT);
            return isConfirmed ? newest : null;
        }
        boolean startsHistory = identity.historyId() == 0
                && !context.state.getJobs().isEmpty()
                && storage.listLiveReports().size() >= Placement.REPLICA_COUNT
                && !isAwaitingBackup();
        if (!startsHistory) {
            return null;
        }
        long historyId = HistoryIds.createId(context.environment.createRandom(), hasCreatedFirstJob);
        return context.state
                .createClusterRecord()
                .withIdentity(new LogIdentity(historyId, 1, identity.termOffset()))
                .withHolders(listEligibleNames());
    }

    private long countHolders(ClusterRecord record) {
        return receivedRecords.values().stream()
                .filter(other ->
                        other.identity().historyId() == record.identity().historyId())
                .count();
    }

    private boolean isAhead(@Nullable BackupPosition position) {
        return position != null
                && context.state.getIdentity().isSameHistory(position.revision())
                && position.isAfter(getPosition());
    }

    private void sendBackup(StorageReport report) {
        if (context.state.getIdentity().historyId() != 0 && report.diskFailure().isEmpty()) {
            Command command = new Command("", 0, new Change.MergeClusterRecord(context.state.createClusterRecord()));
            context.sendMessage(
                    report.endpoint().name(), new Backup(context.term, getPosition(), List.of(command.toBytes())));
        }
    }

    private BackupPosition getPosition() {
        return getPosition(context.state.getIdentity());
    }

    private static BackupPosition getPosition(LogIdentity identity) {
        return new BackupPosition(JOB_ID, identity.historyId(), 0, new CheckpointId(0, identity.revision()), 0);
    }

    private static @Nullable BackupPosition findPosition(StorageReport report) {
        return JobBackups.findPosition(report, JOB_ID);
    }
}
