package io.keylane.coordinator.leader;

import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.admin.CheckpointsResponse;
import io.keylane.coordinator.admin.ClusterResponse;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StopResponse;
import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.coordinator.state.Change.DecommissionNode;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.message.ControlMessage.LoadReport;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One leadership of one coordinator. It may be stale without knowing: it sends only what is committed, and its commands
 * are conditional.
 *
 * <p>Thread ownership: the main loop. In the admin methods, {@code jobName} may be null if there is at most one job,
 * and an {@link IllegalArgumentException} describes a request that cannot succeed.
 */
public final class Leader implements MessageHandler {
    private final LeaderContext context;
    private final StorageRegistry storage;
    private final StorageAdmin storageAdmin;
    private final Map<String, JobController> controllers = new TreeMap<>();
    private EventLoop.ScheduledAction tickAction;

    public Leader(
            Environment environment,
            CoordinatorSettings settings,
            ClusterState state,
            ReplicatedLog log,
            long term,
            AtomicLong sentMessageCount) {
        this.context = new LeaderContext(environment, settings, state, log, term, sentMessageCount);
        this.storage = new StorageRegistry(context);
        this.storageAdmin = new StorageAdmin(context, storage);
        state.getJobs().forEach(job -> getController(job.name()));
        this.tickAction =
                environment.getMainLoop().schedule(settings.timeouts().tick().toNanos(), this::handleTick);
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        if (message instanceof StorageReport report) {
            storage.handleReport(report);
        } else if (message instanceof WorkerReport report) {
            claimWorker(senderName, report.jobName()).handleReport(senderName, report);
        } else if (message instanceof WorkerRegistration registration) {
            claimWorker(senderName, registration.jobName()).handleRegistration(registration);
        } else if (message instanceof LoadReport report && controllers.containsKey(report.jobName())) {
            getController(report.jobName()).handleLoadReport(senderName, report);
        }
    }

    @Override
    public void handleDisconnect(String nodeName) {
        storage.handleDisconnect(nodeName);
        controllers.values().forEach(controller -> controller.workers.handleDisconnect(nodeName));
    }

    /** Reacts to a command that has just taken effect. */
    public void handleCommit(Command command) {
        if (command.change() instanceof DecommissionNode) {
            storageAdmin.update();
            return;
        }
        JobController controller = getController(command.jobName());
        controller.handleCommit(getJob(controller), command.change());
    }

    /** Cancels the timers and fails the waiting admin requests. */
    public void close() {
        tickAction.cancel();
        RuntimeException cause =
                new IllegalStateException("The leadership of term=%d has ended".formatted(context.term));
        controllers.values().forEach(controller -> controller.close(cause));
        storageAdmin.failRequests(cause);
    }

    public StatusResponse getStatus(@Nullable String jobName) {
        return new StatusReporter(context, storage).createStatus(findController(jobName));
    }

    public ClusterResponse describeCluster() {
        return storageAdmin.describeCluster(controllers.keySet().stream()
                .map(this::getStatus)
                .map(ClusterResponse.JobSummary::fromStatus)
                .toList());
    }

    /** Moves all shards off a storage node, or lets it hold shards again. The result completes at the commit. */
    public CompletableFuture<Boolean> decommissionNode(String nodeName, boolean isDecommissioned) {
        return storageAdmin.addRequest(new DecommissionNode(nodeName, isDecommissioned));
    }

    /** Returns the oldest {@code limit} checkpoints after {@code after}, or the newest ones if it is null. */
    public CheckpointsResponse listCheckpoints(@Nullable String jobName, @Nullable CheckpointId after, int limit) {
        JobController controller = findController(jobName);
        String name = controller == null ? "" : controller.jobName;
        return new CheckpointsResponse(name, context.state.getHistory(name).listCheckpoints(after, limit));
    }

    /** Pauses the sources and takes a last checkpoint. Cancelling the result lets the job continue. */
    public CompletableFuture<StopResponse> stopJob(@Nullable String jobName) {
        CompletableFuture<StopResponse> request = new CompletableFuture<>();
        requireController(jobName).requestStop(request);
        return request;
    }

    /** Pins the next checkpoint that completes. */
    public CompletableFuture<PinnedCheckpoint> pinCheckpoint(@Nullable String jobName) {
        CompletableFuture<PinnedCheckpoint> request = new CompletableFuture<>();
        JobController controller = requireController(jobName);
        controller.pins.addRequest(request);
        controller.update();
        return request;
    }

    public void renewPin(@Nullable String jobName, CheckpointId checkpoint) {
        JobController controller = requireController(jobName);
        controller.pins.renewLease(getJob(controller), checkpoint);
    }

    public void releasePin(@Nullable String jobName, CheckpointId checkpoint) {
        requireController(jobName).pins.endLease(checkpoint);
    }

    private void handleTick() {
        context.clock.getNanos();
        controllers.values().forEach(JobController::update);
        storageAdmin.update();
        tickAction = context.environment
                .getMainLoop()
                .schedule(context.timeouts.tick().toNanos(), this::handleTick);
    }

    /** Returns the controller of {@code jobName}, after removing the worker from all other jobs. */
    private JobController claimWorker(String workerName, String jobName) {
        controllers.forEach((name, controller) -> {
            if (!name.equals(jobName)) {
                controller.workers.removeWorker(workerName);
            }
        });
        controllers
                .values()
                .removeIf(controller -> controller.findJob() == null
                        && !controller.jobName.equals(jobName)
                        && controller.workers.getSessions().isEmpty());
        return getController(jobName);
    }

    private JobController getController(String jobName) {
        return controllers.computeIfAbsent(jobName, name -> new JobController(context, storage, name));
    }

    private @Nullable JobController findController(@Nullable String jobName) {
        if (jobName == null && controllers.size() <= 1) {
            return controllers.values().stream().findFirst().orElse(null);
        }
        JobController controller = jobName == null ? null : controllers.get(jobName);
        if (controller == null) {
            throw new IllegalArgumentException("job='%s' must be one of %s"
                    .formatted(Objects.requireNonNullElse(jobName, ""), controllers.keySet()));
        }
        return controller;
    }

    private JobController requireController(@Nullable String jobName) {
        JobController controller = findController(jobName);
        if (controller == null || controller.findJob() == null) {
            throw new IllegalArgumentException("No job has been created yet");
        }
        return controller;
    }

    private static JobRecord getJob(JobController controller) {
        return Objects.requireNonNull(controller.findJob());
    }
}
