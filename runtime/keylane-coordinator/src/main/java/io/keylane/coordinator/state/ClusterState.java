package io.keylane.coordinator.state;

import io.keylane.coordinator.admin.InstanceLink;
import io.keylane.coordinator.state.Change.CreateJob;
import io.keylane.coordinator.state.ClusterRecord.KnownJob;
import io.keylane.coordinator.state.ClusterRecord.LogIdentity;
import io.keylane.protocol.Failure;
import io.keylane.protocol.NodeEndpoint;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All jobs of the cluster. Equal on each coordinator that has applied the same commands. Not thread-safe. */
public final class ClusterState {
    /**
     * The stored form of one job.
     *
     * @param historyOffsets the offsets of each element of {@code history}, which has its own only in format version 1
     */
    public record JobSnapshot(
            JobRecord job,
            List<StoredCheckpoint> history,
            @Nullable IncidentHistory incidents,
            List<List<PackedOffsets.OffsetRun>> historyOffsets) {

        static JobSnapshot packJob(JobRecord job, CheckpointHistory history) {
            StoredHistory stored = StoredHistory.packHistory(history);
            return new JobSnapshot(job, stored.summaries(), history.incidents, stored.offsets());
        }

        List<StoredCheckpoint> unpackHistory() {
            return new StoredHistory(history, historyOffsets).unpackSummaries();
        }
    }

    /** The stored form of the state, after the format version. */
    public record Snapshot(
            StorageMembership storageMembership,
            int highestJobId,
            Map<String, Integer> retiredAttempts,
            List<JobSnapshot> jobs,
            @Nullable SavepointRegistry savepoints,
            @Nullable LogIdentity identity,
            List<KnownJob> lostJobs,
            Map<String, String> zonesByNode,
            List<String> discardedInstanceIds,
            @Nullable ErasureRegistry erasures,
            List<String> recordHolders,
            Map<String, Long> coordinatorIncarnations,
            List<String> joiningHolders) {}

    private static final int MAX_DISCARDED_INSTANCE_COUNT = 64;

    private final Map<String, JobRecord> jobs = new TreeMap<>();
    private final Map<String, CheckpointHistory> histories = new HashMap<>();

    private final Map<String, Integer> retiredAttempts = new TreeMap<>();
    private final Map<String, String> zonesByNode = new TreeMap<>();
    private final Deque<String> discardedInstanceIds = new ArrayDeque<>();
    private final Map<String, Long> coordinatorIncarnations = new TreeMap<>();
    private List<String> recordHolders = List.of();
    private List<String> joiningHolders = List.of();
    private StorageMembership storageMembership = StorageMembership.INITIAL;
    private SavepointRegistry savepoints = SavepointRegistry.EMPTY;
    private ErasureRegistry erasures = ErasureRegistry.EMPTY;
    private JobIds jobIds = new JobIds(0, List.of());
    private LogIdentity identity = LogIdentity.NONE;

    public LogIdentity getIdentity() {
        return identity;
    }

    /**
     * A node that a restarted leader has not heard may have unconfirmed revisions of a lost log. Later ones begin at the
     * coordinators' last start time, so that they supersede those.
     */
    public LogIdentity advanceRevision(LogIdentity previous) {
        return previous.advanceRevision(
                coordinatorIncarnations.values().stream().max(Long::compare).orElse(0L));
    }

    public int getHighestJobId() {
        return jobIds.getHighest();
    }

    /** Returns the jobs that an earlier log had, and that no backup has restored. */
    public List<KnownJob> listLostJobs() {
        return jobIds.listLostJobs();
    }

    /** Returns a lost job that may be {@code jobName}. An unnamed one is not, once a job of that name has been ended. */
    public @Nullable KnownJob findLostJob(String jobName) {
        return jobIds.findLostJob(jobName, !jobs.containsKey(jobName) && !retiredAttempts.containsKey(jobName));
    }

    public ClusterRecord createClusterRecord() {
        return new ClusterRecord(
                identity,
                jobIds.getHighest(),
                Stream.concat(
                                jobs.values().stream().map(job -> new KnownJob(job.jobId(), job.name(), "")),
                                listLostJobs().stream())
                        .toList(),
                new TreeMap<>(retiredAttempts),
                storageMembership,
                savepoints,
                erasures,
                recordHolders,
                joiningHolders);
    }

    /** See {@link ClusterRecord#holders}. */
    public List<String> getRecordHolders() {
        return recordHolders;
    }

    /** See {@link ClusterRecord#joiningHolders}. */
    public List<String> getJoiningHolders() {
        return joiningHolders;
    }

    /** See {@link Change.RecordCoordinators}. */
    public Map<String, Long> getCoordinatorIncarnations() {
        return Collections.unmodifiableMap(coordinatorIncarnations);
    }

    public ErasureRegistry getErasures() {
        return erasures;
    }

    public SavepointRegistry getSavepoints() {
        return savepoints;
    }

    public StorageMembership getStorageMembership() {
        return storageMembership;
    }

    /** Returns the zone that a storage node has last reported, or null if it has never had one. */
    public @Nullable String findZone(String nodeName) {
        return zonesByNode.get(nodeName);
    }

    public @Nullable JobRecord findJob(String jobName) {
        return jobs.get(jobName);
    }

    public Collection<JobRecord> getJobs() {
        return Collections.unmodifiableCollection(jobs.values());
    }

    /** Returns whether a job had this id, which no other job will get. */
    public boolean isDeleted(int jobId) {
        return jobId > 0
                && jobId <= jobIds.getHighest()
                && !jobIds.isLost(jobId)
                && jobs.values().stream().noneMatch(job -> job.jobId() == jobId);
    }

    /** Returns the deleted jobs whose storage nodes are unknown. */
    public List<Integer> listUnrecordedJobIds() {
        Set<Integer> recordedJobIds = Set.copyOf(storageMembership.recordedJobIds());
        return IntStream.rangeClosed(1, jobIds.getHighest())
                .filter(jobId -> isDeleted(jobId) && !recordedJobIds.contains(jobId))
                .boxed()
                .toList();
    }

    /** Returns the last attempt of the deleted or replaced jobs of this name, or 0. */
    public int getRetiredAttempt(String jobName) {
        return retiredAttempts.getOrDefault(jobName, 0);
    }

    /** Returns the instances of the last imports that were deleted unfinished, and so have published nothing. */
    public List<String> listDiscardedInstanceIds() {
        return List.copyOf(discardedInstanceIds);
    }

    public CheckpointHistory getHistory(String jobName) {
        return histories.getOrDefault(jobName, new CheckpointHistory());
    }

    public IncidentHistory getIncidents(String jobName) {
        return getHistory(jobName).incidents;
    }

    /** Applies {@code command} unless it is stale or invalid, and returns whether it did. */
    public boolean applyCommand(Command command) {
        boolean isApplied = command.change().accept(new CommandApplier(command));
        if (isApplied && command.change() instanceof Change.RestoreJob && identity.historyId() == 0) {
            // The log has lost entries, and the cluster's record has no backup.
            savepoints = savepoints.markIncomplete();
        }
        // A restoration must not make the log look newer than a backup that it has yet to merge.
        boolean isRestoration =
                command.change() instanceof Change.MergeClusterRecord || command.change() instanceof Change.RestoreJob;
        if (isApplied && command.change().affectsClusterRecord() && !isRestoration) {
            identity = advanceRevision(identity);
        }
        return isApplied;
    }

    public byte[] toBytes() {
        List<JobSnapshot> snapshots = jobs.values().stream()
                .map(job -> JobSnapshot.packJob(job, getHistory(job.name())))
                .toList();
        return StoredFormat.SNAPSHOT.encodeValue(new Snapshot(
                storageMembership,
                jobIds.getHighest(),
                retiredAttempts,
                snapshots,
                savepoints,
                identity,
                listLostJobs(),
                zonesByNode,
                listDiscardedInstanceIds(),
                erasures,
                recordHolders,
                coordinatorIncarnations,
                joiningHolders));
    }

    public static ClusterState fromBytes(byte[] bytes) {
        ClusterState state = new ClusterState();
        Snapshot stored = StoredFormat.SNAPSHOT.decodeValue(bytes);
        state.storageMembership = stored.storageMembership();
        state.savepoints = Objects.requireNonNullElse(stored.savepoints(), SavepointRegistry.EMPTY);
        state.erasures = Objects.requireNonNullElse(stored.erasures(), ErasureRegistry.EMPTY);
        state.jobIds = new JobIds(stored.highestJobId(), stored.lostJobs());
        state.identity = Objects.requireNonNullElse(stored.identity(), LogIdentity.NONE);
        state.retiredAttempts.putAll(stored.retiredAttempts());
        state.recordHolders = stored.recordHolders();
        state.joiningHolders = stored.joiningHolders();
        state.coordinatorIncarnations.putAll(stored.coordinatorIncarnations());
        state.zonesByNode.putAll(stored.zonesByNode());
        state.discardedInstanceIds.addAll(stored.discardedInstanceIds());
        for (JobSnapshot snapshot : stored.jobs()) {
            state.addJob(snapshot.job(), snapshot.unpackHistory());
            state.getHistory(snapshot.job().name()).incidents =
                    Objects.requireNonNullElse(snapshot.incidents(), IncidentHistory.EMPTY);
        }
        return state;
    }

    /** A job that may be a lost one must not start on empty state. It waits for a backup or for the operator. */
    private void createJob(String jobName, CreateJob creation) {
        KnownJob lostJob = ImportNames.isImportName(jobName) ? null : findLostJob(jobName);
        JobRecord job = JobRecord.create(jobIds.allocateJobId(), jobName, creation, getRetiredAttempt(jobName));
        if (lostJob != null) {
            Failure failure = Lifecycle.LogLost.createFailure(lostJob.describeJob() + ", which the log lacks");
            var lifecycle = new Lifecycle.LogLost(failure, 1);
            job = job.applyUpdate(new Change.HaltJob(lifecycle, List.of(), List.of()));
        }
        addJob(job, List.of());
    }

    private boolean restoreLostJob(JobRecord job, @Nullable JobRecord replaced) {
        if (!jobIds.isLost(job.jobId()) || (replaced != null && JobRestoration.isReplacedBy(job, replaced))) {
            return false;
        }
        removeJob(job.name());
        jobIds.removeLostJob(job.jobId());
        jobIds.deletePredecessors(job.name(), job.jobId());
        addJob(job.restoreBackup(job), List.of());
        return true;
    }

    private boolean mergeRecord(ClusterRecord record) {
        if (!identity.isSameHistory(record.identity().historyId())) {
            return false;
        }
        if (record.jobs().stream().anyMatch(job -> job.name().isEmpty() && job.jobId() > jobIds.getHighest())) {
            // Only its id is known, so no backup of the cluster's record is as new as this job.
            savepoints = savepoints.markIncomplete();
        }
        jobIds.mergeRecord(record);
        if (record.identity().revision() > identity.revision()) {
            // The log may have lost a deletion. The name of a job must agree too, in case it has used the id again.
            List.copyOf(jobs.values()).stream()
                    .filter(job -> record.isDeleted(job.jobId())
                            && (ImportNames.isImportName(job.name())
                                    || record.retiredAttempts().containsKey(job.name())))
                    .forEach(job -> removeJob(job.name()));
            // It may have lost the end of an import.
            for (KnownJob known : record.jobs()) {
                JobRecord imported = jobs.get(ImportNames.toImportName(known.name()));
                if (imported != null && imported.jobId() == known.jobId()) {
                    removeJob(imported.name());
                    jobIds.addLostJob(known);
                }
            }
            record.retiredAttempts().forEach((name, attempt) -> retiredAttempts.merge(name, attempt, Math::max));
            savepoints = savepoints.mergeRegistry(record.savepoints());
            erasures = erasures.mergeRegistry(Objects.requireNonNullElse(record.erasures(), ErasureRegistry.EMPTY));
            storageMembership = storageMembership.mergeMembership(record.storageMembership());
            recordHolders = record.holders();
            joiningHolders = record.joiningHolders();
        }
        identity = identity.mergeIdentity(record.identity());
        return true;
    }

    private void addJob(JobRecord job, List<StoredCheckpoint> summaries) {
        CheckpointHistory history = new CheckpointHistory();
        summaries.forEach(history::addSummary);
        jobs.put(job.name(), job);
        histories.put(job.name(), history);
    }

    private boolean finishImport(JobRecord imported, Change.FinishImport finish) {
        String jobName = ImportNames.toJobName(imported.name());
        if ((jobs.containsKey(jobName) || findLostJob(jobName) != null) && !finish.replacesJob()) {
            return false;
        }
        JobRecord replaced = jobs.get(jobName);
        if (replaced != null && replaced.mayHaveCommittedAfter(finish.replacedCheckpoint())) {
            return false;
        }
        removeJob(imported.name());
        removeJob(jobName);
        jobIds.deletePredecessors(jobName, imported.jobId());
        if (finish.highestReportedAttempt() > 0) {
            retiredAttempts.merge(jobName, finish.highestReportedAttempt(), Math::max);
        }
        JobRecord finished = imported.finishImport(finish, getRetiredAttempt(jobName));
        addJob(finished, List.of());
        getHistory(jobName).recordEdit(finished, finish.epochMillis());
        if (finish.origin() != null) {
            if (replaced != null) {
                savepoints = savepoints.addReplacedJob(replaced);
            }
            savepoints = savepoints.addLink(new InstanceLink(
                    jobName, imported.instanceId(), finish.origin(), replaced == null ? "" : replaced.instanceId()));
        }
        return true;
    }

    /** An import whose later entries the log has lost may have finished. */
    private void recordDiscard(JobRecord job) {
        if (ImportNames.isImportName(job.name()) && !(job.lifecycle() instanceof Lifecycle.LogLost)) {
            discardedInstanceIds.addLast(job.instanceId());
            if (discardedInstanceIds.size() > MAX_DISCARDED_INSTANCE_COUNT) {
                discardedInstanceIds.removeFirst();
            }
        }
    }

    private void removeJob(String jobName) {
        JobRecord job = jobs.remove(jobName);
        histories.remove(jobName);
        if (job != null) {
            storageMembership = storageMembership.addFormerHolders(
                    List.of(job.jobId()),
                    job.placement().nodes().stream().map(NodeEndpoint::name).toList());
        }
        if (job != null && !ImportNames.isImportName(jobName)) {
            retiredAttempts.merge(jobName, job.attempt().number(), Math::max);
        }
    }

    /** Applies one command. Each method returns whether it has taken effect. */
    private final class CommandApplier implements Change.Visitor<Boolean> {
        private final String jobName;
        private final long expectedRevision;
        private final @Nullable JobRecord job;

        CommandApplier(Command command) {
            jobName = command.jobName();
            expectedRevision = command.expectedRevision();
            job = jobs.get(jobName);
        }

        @Override
        public Boolean visitJobUpdate(Change.JobUpdate update) {
            if (job == null || !isCurrent(job) || !job.permitsUpdate(update)) {
                return false;
            }
            JobRecord updated = job.applyUpdate(update);
            jobs.put(jobName, updated);
            getHistory(jobName).recordUpdate(update, job, updated);
            return true;
        }

        @Override
        public Boolean visitCreateJob(Change.CreateJob creation) {
            if (job == null) {
                createJob(jobName, creation);
            }
            return job == null;
        }

        @Override
        public Boolean visitDeleteJob(Change.DeleteJob deletion) {
            if (job == null || !isCurrent(job)) {
                return false;
            }
            recordDiscard(job);
            if (deletion.keepsLink() && !ImportNames.isImportName(jobName)) {
                savepoints = savepoints.addLink(new InstanceLink(jobName, job.instanceId(), null));
            }
            removeJob(jobName);
            jobIds.deletePredecessors(jobName, Integer.MAX_VALUE);
            return true;
        }

        @Override
        public Boolean visitFinishImport(Change.FinishImport finish) {
            return job != null
                    && isChangeable(job)
                    && ImportNames.isImportName(jobName)
                    && finish.keyGroupWatermarks().length == job.placement().getShardCount()
                    && finishImport(job, finish);
        }

        @Override
        public Boolean visitReplaceImport(Change.ReplaceImport replacement) {
            if (job == null || !isChangeable(job)) {
                return false;
            }
            recordDiscard(job);
            removeJob(jobName);
            createJob(jobName, replacement.creation());
            return true;
        }

        @Override
        public Boolean visitRestoreJob(Change.RestoreJob restoration) {
            if (expectedRevision != (job == null ? 0 : job.revision())) {
                return false;
            } else if (job != null && job.jobId() == restoration.job().jobId()) {
                jobs.put(jobName, job.restoreBackup(restoration.job()));
            } else if (!restoreLostJob(restoration.job(), job)) {
                return false;
            }
            getHistory(jobName).restoreOutcomes(restoration.history());
            return true;
        }

        @Override
        public Boolean visitMergeClusterRecord(Change.MergeClusterRecord merge) {
            return mergeRecord(merge.record());
        }

        @Override
        public Boolean visitDecommissionNode(Change.DecommissionNode change) {
            boolean isCurrent = expectedRevision == storageMembership.revision();
            storageMembership = isCurrent ? storageMembership.applyChange(change) : storageMembership;
            return isCurrent;
        }

        @Override
        public Boolean visitRecordZone(Change.RecordZone change) {
            return !change.zone().equals(zonesByNode.put(change.nodeName(), change.zone()));
        }

        @Override
        public Boolean visitRecordFormerHolders(Change.RecordFormerHolders change) {
            storageMembership = storageMembership.addFormerHolders(change.jobIds(), change.nodeNames());
            return true;
        }

        @Override
        public Boolean visitRegisterSavepoint(Change.RegisterSavepoint change) {
            boolean isCurrent = expectedRevision == savepoints.revision();
            savepoints = isCurrent ? savepoints.applyChange(change) : savepoints;
            return isCurrent;
        }

        @Override
        public Boolean visitRecordErasure(Change.RecordErasure change) {
            boolean isCurrent = expectedRevision == erasures.revision();
            erasures = isCurrent ? erasures.putErasure(change.erasure()) : erasures;
            return isCurrent;
        }

        @Override
        public Boolean visitSetRecordHolders(Change.SetRecordHolders change) {
            boolean isCurrent = expectedRevision == identity.revision();
            recordHolders = isCurrent ? change.nodeNames() : recordHolders;
            joiningHolders = isCurrent ? change.joiningNames() : joiningHolders;
            return isCurrent;
        }

        @Override
        public Boolean visitRecordCoordinators(Change.RecordCoordinators change) {
            coordinatorIncarnations.putAll(change.incarnationsByName());
            return true;
        }

        private boolean isCurrent(JobRecord existing) {
            return expectedRevision == existing.revision();
        }

        private boolean isChangeable(JobRecord existing) {
            return isCurrent(existing) && !(existing.lifecycle() instanceof Lifecycle.LogLost);
        }
    }
}
