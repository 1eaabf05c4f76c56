package io.keylane.coordinator.leader.backup;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.ClusterRecord;
import io.keylane.coordinator.state.Command;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the log has each confirmed change of the {@link ClusterRecord}. Until then the record must not change,
 * since its next revision would hide a lost one.
 *
 * <p>Any two of the record's holders confirm a change, so a leader finds it in the reports of all holders but one. It needs
 * no report while a majority of the coordinator processes have run since a leader with a complete record has named them in
 * the log: each later commit is then in the log of one of them.
 *
 * <p>A new node becomes a holder in two changes. It confirms nothing until the others have synced the first, which names it.
 */
public final class RecordQuorum {
    private final LeaderContext context;
    private final StorageRegistry storage;
    private final ClusterBackups backups;

    /** By name, the coordinator processes that have run during this leadership. */
    private final Map<String, Long> incarnations = new TreeMap<>();

    RecordQuorum(LeaderContext context, StorageRegistry storage, ClusterBackups backups) {
        this.context = context;
        this.storage = storage;
        this.backups = backups;
    }

    public void recordCoordinator(String name, long incarnation) {
        incarnations.put(name, incarnation);
    }

    /** Also waits for the entry that names this leader's coordinators, on which the next revision depends. */
    public boolean isRecordComplete() {
        return backups.isRecordCurrent() && (context.state.getRecordHolders().isEmpty() || hasRecordedMajority());
    }

    /** Returns why the record cannot change without an operator's action, or an empty string. */
    public String describeWait() {
        List<String> names = listAwaitedHolders();
        if (!context.clock.hasElapsed(0, context.timeouts.silence())) {
            return "";
        } else if (!names.isEmpty()) {
            return ("the storage nodes %s, which may have changes that the restarted coordinators lack. Start or decommission"
                            + " all but one of them")
                    .formatted(names);
        }
        List<String> liveNames = backups.listEligibleNames();
        List<String> voters = backups.listMissingVoters(liveNames);
        return voters.isEmpty() || liveNames.size() < Placement.WRITE_QUORUM
                ? ""
                : "the storage nodes %s, which must learn of the new ones. Start or decommission them"
                        .formatted(voters);
    }

    /** @throws IllegalStateException if {@link #describeWait} is not empty */
    public void requireHolders() {
        String wait = describeWait();
        if (!wait.isEmpty()) {
            throw new IllegalStateException("The leader waits for " + wait);
        }
    }

    /** Returns the next update of the holders or coordinators in the log, or null. */
    @Nullable
    Command planCommand() {
        if (context.state.getIdentity().historyId() == 0
                || !backups.isRecordCurrent()
                || !listAwaitedHolders().isEmpty()) {
            return null;
        } else if (!context.state.getRecordHolders().isEmpty() && countRecordedCoordinators() < incarnations.size()) {
            return new Command("", 0, new Change.RecordCoordinators(new TreeMap<>(incarnations)));
        }
        List<String> holders = planHolders();
        List<String> formerHolders = context.state.getRecordHolders();
        boolean isNamingSynced = !context.barrier.isAwaitingAck(ClusterBackups.JOB_ID);
        List<String> joiningNames = holders.stream()
                .filter(name -> !formerHolders.isEmpty()
                        && (!formerHolders.contains(name)
                                || (!isNamingSynced
                                        && context.state.getJoiningHolders().contains(name))))
                .toList();
        boolean isUnchanged = holders.equals(formerHolders) && joiningNames.equals(context.state.getJoiningHolders());
        return isUnchanged || !canChangeHolders()
                ? null
                : new Command(
                        "", context.state.getIdentity().revision(), new Change.SetRecordHolders(holders, joiningNames));
    }

    /** A new leader first waits for the reports of all live nodes. Without two disks, the change would block the barrier. */
    private boolean canChangeHolders() {
        return isRecordComplete()
                && backups.listMissingVoters(backups.listEligibleNames()).isEmpty()
                && context.clock.hasElapsed(0, context.timeouts.silence())
                && backups.listEligibleReports().stream()
                                .filter(report -> report.diskFailure().isEmpty())
                                .count()
                        >= Placement.WRITE_QUORUM;
    }

    private List<String> planHolders() {
        Stream<String> retainedNames = context.state.getRecordHolders().stream()
                .filter(name -> !context.state.getStorageMembership().isDecommissioned(name))
                .filter(name -> !storage.isLost(name) || storage.holdsReplica(name));
        return Stream.concat(retainedNames, backups.listEligibleNames().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the holders without a current report, if they alone may have a confirmed change that the log lacks. */
    private List<String> listAwaitedHolders() {
        if (hasRecordedMajority()) {
            return List.of();
        }
        List<String> names = context.state.getRecordHolders().stream()
                .filter(name -> {
                    StorageReport report = storage.findReport(name);
                    return (report == null || backups.hasNewerBackup(report)) && !storage.isAbandoned(name);
                })
                .toList();
        return names.size() < Placement.WRITE_QUORUM ? List.of() : names;
    }

    private boolean hasRecordedMajority() {
        return 2 * countRecordedCoordinators() > context.log.getPeerNames().size() + 1;
    }

    private long countRecordedCoordinators() {
        return incarnations.entrySet().stream()
                .filter(context.state.getCoordinatorIncarnations().entrySet()::contains)
                .count();
    }
}
