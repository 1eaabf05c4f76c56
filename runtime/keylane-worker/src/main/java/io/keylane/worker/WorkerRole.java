package io.keylane.worker;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.Worker;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.node.NodeContext;
import io.keylane.node.NodeRole;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminResponse;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.config.Configuration;
import io.keylane.node.config.Setting;
import io.keylane.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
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
    private volatile boolean isClosing;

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
        startWorker(context, Set.of());
        context.addReadinessCheck(() -> getWorker().isReady()
                ? null
                : "The worker is not admitted by a leading coordinator, does not hear it, or is leaving");
        context.addAdminRoute("GET", "/epochs", parameters -> {
            String after = parameters.getOrDefault("after", "0");
            if (!after.matches("[0-9]{1,18}")) {
                throw new IllegalArgumentException("after=%s is not the sequence number of an epoch".formatted(after));
            }
            return new AdminResponse(
                    200, "text/csv", getWorker().getEpochTrace().formatCsv(Long.parseLong(after)));
        });
        return () -> {
            isClosing = true;
            CompletableFuture.supplyAsync(
                            this::getWorker, context.getEnvironment().getMainLoop())
                    .thenComposeAsync(Worker::leaveJob, context.getEnvironment().getMainLoop())
                    .join();
            closeTasks();
        };
    }

    /** Ends a started worker without a handover or a checkpoint, and waits until its functions have closed. */
    public void closeTasks() {
        isClosing = true;
        WorkerShutdown started = shutdown;
        if (started != null) {
            started.closeTasks();
        }
    }

    static PreparedJob prepareJob(Configuration configuration, Set<String> postponedSources) {
        Job job = loadJob(configuration);
        JobCode.requireSeparateData(
                JobCode.listProcessEntries(JobCode.findEntry(job)), configuration.get(CommonSettings.DATA_DIRECTORY));
        PreparedJob prepared = prepareJob(
                configuration,
                job,
                JobCode.computeHash(job),
                () -> awaitConnectors(job, configuration, postponedSources));
        prepared.graphs().forEach(graph -> WorkerConfiguration.confirmRemovals(configuration, graph));
        return prepared;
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
                    Stream.concat(prepared.releasedSharedArguments().stream(), Stream.of(codeHash))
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

    private static PreparedJob awaitConnectors(Job job, Configuration configuration, Set<String> postponedSources) {
        for (String message = "Waiting for a connector"; ; message = LONG_WAIT_MESSAGE) {
            try {
                return PreparedJob.prepareJob(
                        job,
                        configuration.get(WorkerConfiguration.JOB_ARGUMENTS),
                        WorkerConfiguration.countExecutionUnits(configuration),
                        postponedSources);
            } catch (ConnectorUnavailableException exception) {
                LOG.warn("{}: {}", message, RedactedException.describeConnectorFailure(exception));
                LockSupport.parkNanos(RETRY_BACKOFF.toNanos());
            }
        }
    }

    private Worker getWorker() {
        return Objects.requireNonNull(shutdown).worker();
    }

    /** Blocks. */
    private void startWorker(NodeContext context, Set<String> postponedSources) {
        Configuration configuration = context.getConfiguration();
        WorkerSettings settings = WorkerConfiguration.createWorkerSettings(configuration);
        PreparedJob job = prepareJob(configuration, postponedSources);
        PreparedJob guestJob = configuration.get(WorkerConfiguration.LOCAL_RECOVERY)
                ? prepareJob(configuration, postponedSources)
                : null;
        Consumer<String> onRefusal = postponedSources.isEmpty()
                ? reason -> handleFirstRefusal(context, job, reason)
                : context::exitWithError;
        EventLoop mainLoop = context.getEnvironment().getMainLoop();
        Runnable start = () -> {
            if (postponedSources.isEmpty() || !isClosing) {
                var worker = new Worker(
                        context.getEnvironment(),
                        context.getCoordinators(),
                        job,
                        guestJob,
                        settings,
                        context.getMeterRegistry(),
                        onRefusal);
                shutdown = new WorkerShutdown(worker, mainLoop);
                worker.start();
            }
        };
        CompletableFuture.runAsync(start, mainLoop).join();
    }

    /** A pattern may match more topics than when the other workers started. The worker then registers again without them. */
    private void handleFirstRefusal(NodeContext context, PreparedJob job, String reason) {
        List<String> requiredSources = getWorker().getRequiredSources();
        Set<String> furtherSources = new TreeSet<>(job.discoveryGraph().listSourceNames());
        boolean hasRequiredSources = !requiredSources.isEmpty() && furtherSources.containsAll(requiredSources);
        requiredSources.forEach(furtherSources::remove);
        if (!hasRequiredSources || furtherSources.isEmpty()) {
            context.exitWithError(reason);
            return;
        }
        getWorker().removeMeters();
        Runnable restart = () -> {
            Configuration configuration = context.getConfiguration();
            JobGraph graph = JobGraph.buildGraph(
                    loadJob(configuration), configuration.get(WorkerConfiguration.JOB_ARGUMENTS), furtherSources);
            if (graph.listSourceNames().stream().anyMatch(furtherSources::contains)) {
                context.exitWithError(reason);
                return;
            }
            LOG.warn(
                    "Registering again without the sources {}, which the job reads only once all its workers restart",
                    furtherSources);
            try {
                startWorker(context, furtherSources);
            } catch (StartupException exception) {
                context.exitWithError(String.valueOf(exception.getMessage()));
            }
        };
        Thread thread = new Thread(restart, "worker-restart");
        thread.setDaemon(true);
        thread.start();
    }
}
