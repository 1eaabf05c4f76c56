package io.keylane.worker;

import io.keylane.api.Job;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.ReplayToolEnvironment;
import io.keylane.engine.worker.Worker;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.node.config.Configuration;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A worker inside a command. It applies the logged records of a crashed job and publishes their output, but reads no input. */
public final class ReplayWorker implements AutoCloseable {
    private final EventLoop mainLoop;
    private final Worker worker;

    /**
     * Starts the worker.
     *
     * @param classPath that of the job's workers, without the libraries of the distribution in {@code homeDirectory}
     * @param positions those that the job has stored
     * @param onRefusal receives the reason if the coordinators refuse it
     */
    public ReplayWorker(
            Environment environment,
            List<NodeEndpoint> coordinators,
            Configuration configuration,
            List<Path> classPath,
            Path homeDirectory,
            List<SourcePosition> positions,
            Consumer<String> onRefusal) {
        Job job = WorkerRole.loadJob(configuration);
        PreparedJob prepared = WorkerRole.prepareJob(
                configuration,
                job,
                JobCode.computeWorkerHash(job, classPath, homeDirectory),
                () -> PreparedJob.prepareReplay(job, configuration.get(WorkerConfiguration.JOB_ARGUMENTS), positions));
        prepared.graphs().forEach(graph -> WorkerConfiguration.confirmRemovals(configuration, graph));
        WorkerSettings settings = WorkerConfiguration.createWorkerSettings(configuration);
        mainLoop = environment.getMainLoop();
        worker = CompletableFuture.supplyAsync(
                        () -> new Worker(
                                new ReplayToolEnvironment(environment),
                                coordinators,
                                prepared,
                                settings,
                                new CompositeMeterRegistry(),
                                onRefusal),
                        mainLoop)
                .join();
        mainLoop.execute(worker::start);
    }

    @Override
    public void close() {
        new WorkerShutdown(worker, mainLoop).closeTasks();
    }
}
