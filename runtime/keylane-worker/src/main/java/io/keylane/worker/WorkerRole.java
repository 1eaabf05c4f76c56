package io.keylane.worker;

import io.keylane.api.Job;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.Worker;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.node.NodeContext;
import io.keylane.node.NodeRole;
import io.keylane.node.StartupException;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.config.Configuration;
import io.keylane.node.config.Setting;
import io.keylane.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Worker} with a job from the class path. */
public final class WorkerRole implements NodeRole {
    /** Begins the log message of a worker whose connector has been unavailable for longer than a failover takes. */
    public static final String LONG_WAIT_MESSAGE = "Still waiting for a connector";

    private static final Logger LOG = LoggerFactory.getLogger(WorkerRole.class);
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(500);

    private volatile @Nullable WorkerShutdown shutdown;

    @Override
    public String getName() {
        return "worker";
    }

    @Override
    public List<Setting<?>> getSettings() {
        return WorkerConfiguration.ALL;
    }

    @Override
    public Throwable redactFailure(Throwable failure) {
        return RedactedException.redactException(failure);
    }

    @Override
    public AutoCloseable start(NodeContext context) {
        WorkerSettings settings = WorkerConfiguration.createWorkerSettings(context.getConfiguration());
        PreparedJob job = prepareJob(context.getConfiguration());
        job.graphs().forEach(graph -> WorkerConfiguration.confirmRemovals(context.getConfiguration(), graph));
        PreparedJob guestJob = context.getConfiguration().get(WorkerConfiguration.LOCAL_RECOVERY)
                ? prepareJob(context.getConfiguration())
                : null;
        if (guestJob != null) {
            guestJob.graphs().forEach(graph -> WorkerConfiguration.confirmRemovals(context.getConfiguration(), graph));
        }
        EventLoop mainLoop = context.getEnvironment().getMainLoop();
        Worker worker = CompletableFuture.supplyAsync(() -> startWorker(context, job, guestJob, settings), mainLoop)
                .join();
        context.addReadinessCheck(() -> worker.isReady()
                ? null
                : "The worker is not admitted by a leading coordinator, does not hear it, or is leaving");
        shutdown = new WorkerShutdown(worker, mainLoop);
        return () -> {
            CompletableFuture.completedFuture(worker)
                    .thenComposeAsync(Worker::leaveJob, mainLoop)
                    .join();
            closeTasks();
        };
    }

    /** Ends a started worker without a handover or a checkpoint, and waits until its functions have closed. */
    public void closeTasks() {
        WorkerShutdown started = shutdown;
        if (started != null) {
            started.closeTasks();
        }
    }

    static PreparedJob prepareJob(Configuration configuration) {
        Job job = loadJob(configuration);
        JobCode.requireSeparateData(
                JobCode.listProcessEntries(JobCode.findEntry(job)), configuration.get(CommonSettings.DATA_DIRECTORY));
        return prepareJob(configuration, job, JobCode.computeHash(job), () -> awaitConnectors(job, configuration));
    }

    static Job loadJob(Configuration configuration) {
        RedactedException.setShowsMessages(configuration.get(WorkerConfiguration.SHOW_EXCEPTION_MESSAGES));
        RedactedException.setJobArguments(configuration.get(WorkerConfiguration.JOB_ARGUMENTS));
        return JobFinder.findJob(configuration.get(WorkerConfiguration.JOB));
    }

    static PreparedJob prepareJob(
            Configuration configuration, Job job, String codeHash, Supplier<PreparedJob> openConnectors) {
        try {
            PreparedJob prepared = openConnectors.get();
            // The workers of a job must agree on its code as on its arguments.
            return new PreparedJob(
                    WorkerConfiguration.getJobName(configuration),
                    Stream.concat(prepared.sharedArguments().stream(), Stream.of(codeHash))
                            .toList(),
                    prepared.graphs(),
                    prepared.discoveryGraph(),
                    prepared.startPositions(),
                    prepared.sinkPartitionCounts(),
                    prepared.keyMovements(),
                    prepared.boundaries(),
                    prepared.sources(),
                    prepared.broadcasts());
        } catch (Throwable exception) {
            throw new StartupException(
                    "Cannot start job '%s': %s"
                            .formatted(
                                    job.getName(),
                                    RedactedException.describeStartFailure(
                                            exception, job.getClass().getClassLoader())),
                    RedactedException.redactException(exception));
        }
    }

    private static PreparedJob awaitConnectors(Job job, Configuration configuration) {
        for (String message = "Waiting for a connector"; ; message = LONG_WAIT_MESSAGE) {
            try {
                return PreparedJob.prepareJob(
                        job,
                        configuration.get(WorkerConfiguration.JOB_ARGUMENTS),
                        configuration.get(WorkerConfiguration.TASKS));
            } catch (ConnectorUnavailableException exception) {
                LOG.warn("{}: {}", message, RedactedException.describeConnectorFailure(exception));
                LockSupport.parkNanos(RETRY_BACKOFF.toNanos());
            }
        }
    }

    private static Worker startWorker(
            NodeContext context, PreparedJob job, @Nullable PreparedJob guestJob, WorkerSettings settings) {
        Worker worker = new Worker(
                context.getEnvironment(),
                context.getCoordinators(),
                job,
                guestJob,
                settings,
                context.getMeterRegistry(),
                context::exitWithError);
        worker.start();
        return worker;
    }
}
