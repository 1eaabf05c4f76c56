package io.keylane.worker;

import io.keylane.api.Job;
import io.keylane.api.connector.ConnectorException;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.Worker;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.node.NodeContext;
import io.keylane.node.NodeRole;
import io.keylane.node.StartupException;
import io.keylane.node.config.Configuration;
import io.keylane.node.config.Setting;
import io.keylane.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link Worker} with a job from the class path. */
public final class WorkerRole implements NodeRole {
    @Override
    public String getName() {
        return "worker";
    }

    @Override
    public List<Setting<?>> getSettings() {
        return WorkerConfiguration.ALL;
    }

    @Override
    public AutoCloseable start(NodeContext context) {
        WorkerSettings settings = WorkerConfiguration.createWorkerSettings(context.getConfiguration());
        PreparedJob job = prepareJob(context.getConfiguration());
        EventLoop mainLoop = context.getEnvironment().getMainLoop();
        Worker worker = CompletableFuture.supplyAsync(() -> startWorker(context, job, settings), mainLoop)
                .join();
        context.addReadinessCheck(
                () -> worker.isReady() ? null : "The worker is not admitted by a leading coordinator, or is leaving");
        return () -> CompletableFuture.completedFuture(worker)
                .thenComposeAsync(Worker::leaveJob, mainLoop)
                .thenRunAsync(worker::close, mainLoop)
                .join();
    }

    static PreparedJob prepareJob(Configuration configuration) {
        Job job = JobFinder.findJob(configuration.get(WorkerConfiguration.JOB));
        try {
            return PreparedJob.prepareJob(
                            job,
                            configuration.get(WorkerConfiguration.JOB_ARGUMENTS),
                            configuration.get(WorkerConfiguration.TASKS))
                    .withName(WorkerConfiguration.getJobName(configuration));
        } catch (RuntimeException exception) {
            // These two types carry messages for the user. Any other needs its class name.
            boolean hasUserMessage =
                    exception instanceof IllegalArgumentException || exception instanceof ConnectorException;
            throw new StartupException(
                    "Cannot start job '%s': %s"
                            .formatted(job.getName(), hasUserMessage ? exception.getMessage() : exception),
                    exception);
        }
    }

    private static Worker startWorker(NodeContext context, PreparedJob job, WorkerSettings settings) {
        Worker worker = new Worker(
                context.getEnvironment(),
                context.getCoordinators(),
                job,
                settings,
                context.getMeterRegistry(),
                reason -> context.exitWithError("The coordinators refused this worker: " + reason));
        worker.start();
        return worker;
    }
}
