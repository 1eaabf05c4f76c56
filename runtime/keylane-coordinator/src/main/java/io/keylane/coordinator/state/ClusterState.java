package io.keylane.coordinator.state;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.state.Change.CreateJob;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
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
            List<CheckpointSummary> history,
            @Nullable IncidentHistory incidents,
            List<List<PackedOffsets.OffsetRun>> historyOffsets) {

        static JobSnapshot packJob(JobRecord job, CheckpointHistory history) {
            List<CheckpointSummary> summaries = history.listCheckpoints(null, Integer.MAX_VALUE);
            return new JobSnapshot(
                    job,
                    summaries.stream()
                            .map(summary -> summary.withSourceOffsets(List.of()))
                            .toList(),
                    history.incidents,
                    summaries.stream()
                            .map(summary -> PackedOffsets.packOffsets(summary.sourceOffsets()))
                            .toList());
        }

        List<CheckpointSummary> unpackHistory() {
            return historyOffsets.isEmpty()
                    ? history
                    : IntStream.range(0, history.size())
                            .mapToObj(index ->
                                    history.get(index).withSourceOffsets(new PackedOffsets(historyOffsets.get(index))))
                            .toList();
        }
    }

    /** The stored form of the state, after the format version. */
    public record Snapshot(
            StorageMembership storageMembership,
            int highestJobId,
            Map<String, Integer> retiredAttempts,
            List<JobSnapshot> jobs,
            @Nullable SavepointRegistry savepoints) {}

    private final Map<String, JobRecord> jobs = new TreeMap<>();
    private final Map<String, CheckpointHistory> histories = new HashMap<>();

    private final Map<String, Integer> retiredAttempts = new TreeMap<>();
    private StorageMembership storageMembership = StorageMembership.INITIAL;
    private SavepointRegistry savepoints = SavepointRegistry.EMPTY;
    private int highestJobId;

    public SavepointRegistry getSavepoints() {
        return savepoints;
    }

    public StorageMembership getStorageMembership() {
        return storageMembership;
    }

    public @Nullable JobRecord findJob(String jobName) {
        return jobs.get(jobName);
    }

    public Collection<JobRecord> getJobs() {
        return Collections.unmodifiableCollection(jobs.values());
    }

    /** Returns whether a job had this id, which no other job will get. */
    public boolean isDeleted(int jobId) {
        return jobId > 0 && jobId <= highestJobId && jobs.values().stream().noneMatch(job -> job.jobId() == jobId);
    }

    /** Returns the last attempt of the deleted or replaced jobs of this name, or 0. */
    public int getRetiredAttempt(String jobName) {
        return retiredAttempts.getOrDefault(jobName, 0);
    }

    public CheckpointHistory getHistory(String jobName) {
        return histories.getOrDefault(jobName, new CheckpointHistory());
    }

    public IncidentHistory getIncidents(String jobName) {
        return getHistory(jobName).incidents;
    }

    /** Applies {@code command} unless it is stale or invalid, and returns whether it did. */
    public boolean applyCommand(Command command) {
        if (command.change() instanceof Change.DecommissionNode change) {
            boolean isCurrent = command.expectedRevision() == storageMembership.revision();
            storageMembership = isCurrent ? storageMembership.applyChange(change) : storageMembership;
            return isCurrent;
        } else if (command.change() instanceof Change.RegisterSavepoint change) {
            boolean isCurrent = command.expectedRevision() == savepoints.revision();
            savepoints = isCurrent ? savepoints.applyChange(change) : savepoints;
            return isCurrent;
        }
        String jobName = command.jobName();
        JobRecord job = jobs.get(jobName);
        if (job == null) {
            if (!(command.change() instanceof CreateJob creation)) {
                return false;
            }
            addJob(JobRecord.create(++highestJobId, jobName, creation, getRetiredAttempt(jobName)), List.of());
            return true;
        }
        if (command.expectedRevision() != job.revision() || !job.permitsChange(command.change())) {
            return false;
        }
        if (command.change() instanceof Change.FinishImport finish) {
            return finishImport(job, finish);
        } else if (command.change() instanceof Change.DeleteJob) {
            removeJob(jobName);
        } else {
            jobs.put(jobName, job.applyChange(command.change()));
            getHistory(jobName).recordChange(command.change());
        }
        return true;
    }

    public byte[] toBytes() {
        List<JobSnapshot> snapshots = jobs.values().stream()
                .map(job -> JobSnapshot.packJob(job, getHistory(job.name())))
                .toList();
        return StoredFormat.SNAPSHOT.encodeValue(
                new Snapshot(storageMembership, highestJobId, retiredAttempts, snapshots, savepoints));
    }

    public static ClusterState fromBytes(byte[] bytes) {
        ClusterState state = new ClusterState();
        Snapshot stored = StoredFormat.SNAPSHOT.decodeValue(bytes);
        state.storageMembership = stored.storageMembership();
        state.savepoints = Objects.requireNonNullElse(stored.savepoints(), SavepointRegistry.EMPTY);
        state.highestJobId = stored.highestJobId();
        state.retiredAttempts.putAll(stored.retiredAttempts());
        for (JobSnapshot snapshot : stored.jobs()) {
            state.addJob(snapshot.job(), snapshot.unpackHistory());
            state.getHistory(snapshot.job().name()).incidents =
                    Objects.requireNonNullElse(snapshot.incidents(), IncidentHistory.EMPTY);
        }
        return state;
    }

    private void addJob(JobRecord job, List<CheckpointSummary> summaries) {
        CheckpointHistory history = new CheckpointHistory();
        summaries.forEach(history::addSummary);
        jobs.put(job.name(), job);
        histories.put(job.name(), history);
    }

    private boolean finishImport(JobRecord imported, Change.FinishImport finish) {
        String jobName = ImportNames.toJobName(imported.name());
        if (jobs.containsKey(jobName) && !finish.replacesJob()) {
            return false;
        }
        removeJob(imported.name());
        removeJob(jobName);
        addJob(imported.finishImport(finish, getRetiredAttempt(jobName)), List.of());
        return true;
    }

    private void removeJob(String jobName) {
        JobRecord job = jobs.remove(jobName);
        histories.remove(jobName);
        if (job != null && !ImportNames.isImportName(jobName)) {
            retiredAttempts.put(jobName, job.attempt().number());
        }
    }
}
