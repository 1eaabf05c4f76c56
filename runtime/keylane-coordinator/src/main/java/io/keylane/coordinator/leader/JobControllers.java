package io.keylane.coordinator.leader;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.state.ImportNames;
import io.keylane.coordinator.state.JobRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The controllers of a leadership, by job name. A controller exists while its job has state, a worker or an editor. */
final class JobControllers {
    private final LeaderContext context;
    private final StorageRegistry storage;
    private final Map<String, JobController> controllers = new TreeMap<>();

    JobControllers(LeaderContext context, StorageRegistry storage) {
        this.context = context;
        this.storage = storage;
        for (JobRecord job : context.state.getJobs()) {
            JobController controller = getController(job.name());
            if (job.lifecycle().isActive() && !job.attempt().workers().isEmpty()) {
                controller.incidents.recordLeaderChange(job.name());
            }
        }
    }

    boolean hasController(String jobName) {
        return controllers.containsKey(jobName);
    }

    void forEachController(Consumer<JobController> action) {
        controllers.values().forEach(action);
    }

    /** Ends the controller of a job that has been deleted or replaced. */
    void dropController(String jobName) {
        JobController controller = controllers.remove(jobName);
        if (controller != null) {
            if (controller.deletion != null) {
                controller.deletion.complete(true);
            }
            controller.close(new IllegalStateException("job='%s' has been deleted or replaced".formatted(jobName)));
        }
    }

    List<String> listRemovedJobs() {
        return controllers.values().stream()
                .filter(JobController::isJobRemoved)
                .map(controller -> controller.jobName)
                .toList();
    }

    void removeUnusedControllers() {
        controllers.values().removeIf(JobController::isUnused);
    }

    /** Returns the controller of {@code jobName}, after removing the worker from all other jobs. */
    JobController claimWorker(String workerName, String jobName) {
        controllers.forEach((name, controller) -> {
            if (!name.equals(jobName)) {
                controller.workers.removeWorker(workerName);
            }
        });
        controllers.values().removeIf(controller -> controller.isUnused() && !controller.jobName.equals(jobName));
        return getController(jobName);
    }

    JobController getController(String jobName) {
        return controllers.computeIfAbsent(
                jobName, name -> new JobController(context, storage, name, () -> hasImportEditor(name)));
    }

    private boolean hasImportEditor(String jobName) {
        JobController controller = controllers.get(ImportNames.toImportName(jobName));
        return controller != null && controller.edits.hasEditor();
    }

    /** Returns the only job, or null without one, if {@code jobName} is null. */
    @Nullable
    JobController findController(@Nullable String jobName) {
        List<String> jobNames = listJobNames();
        // A new cluster has a status before its storage nodes have reported.
        if (jobName == null ? jobNames.isEmpty() && storage.recovery.isPending() : !jobNames.contains(jobName)) {
            requireRestoredLog();
        }
        if (jobName == null && jobNames.size() == 1) {
            jobNames = addLostJobNames(jobNames);
        }
        if (jobName == null && jobNames.size() <= 1) {
            return jobNames.isEmpty() ? null : getController(jobNames.get(0));
        }
        if (jobName == null || !jobNames.contains(jobName)) {
            throw new IllegalArgumentException(
                    "job='%s' must be one of %s".formatted(Objects.requireNonNullElse(jobName, ""), jobNames));
        }
        return getController(jobName);
    }

    /** A request without a job's name may be meant for a job that the log has yet to restore. */
    private List<String> addLostJobNames(List<String> jobNames) {
        Stream<String> lostJobNames = context.state.listLostJobs().stream()
                .map(job -> ImportNames.toJobName(job.name()))
                .filter(name -> !name.isEmpty());
        return Stream.concat(jobNames.stream(), lostJobNames)
                .distinct()
                .sorted()
                .toList();
    }

    /** A job counts from the start of its import. */
    List<String> listJobNames() {
        return controllers.keySet().stream()
                .map(ImportNames::toJobName)
                .distinct()
                .toList();
    }

    JobController requireController(@Nullable String jobName) {
        JobController controller = findController(jobName);
        if (controller == null || controller.findJob() == null) {
            requireRestoredLog();
            throw new IllegalArgumentException("No job has been created yet");
        }
        return controller;
    }

    /** Returns whether the log has all jobs and savepoints that the storage nodes' backups can restore. */
    boolean isLogRestored() {
        return storage.recovery.clusterBackups.isRecordCurrent() && !storage.recovery.isPending();
    }

    /** Precedes an answer that a job, checkpoint or savepoint does not exist. Commands repeat a request after this exception. */
    void requireRestoredLog() {
        if (!isLogRestored()) {
            throw new IllegalStateException(
                    "The leader has not restored its log from the storage nodes' backups yet, which takes up to 30 s if one is down");
        }
    }
}
