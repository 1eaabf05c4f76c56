package io.keylane.engine.worker;

import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.StreamWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes a share of the live input before the worker joins, so that the JIT compiler has compiled the job when the
 * checkpoints of all workers start to depend on this one. It is an attempt that never commits: it reads committed state,
 * takes checkpoints that only it knows, and discards their segments and output.
 *
 * <p>Thread ownership: the main loop.
 */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private final WorkerContext context;
    private final WarmUpEnvironment environment;
    private final int attemptNumber;
    private final Attempt attempt;
    private final Runnable onFinished;
    private final long startNanos;
    private CheckpointId completed;
    private boolean isClosed;

    /** {@code onFinished} must close the warm-up. */
    WarmUp(WorkerContext workerContext, ControlMessage.Assignment assignment, long warmUpId, Runnable onFinished) {
        this.environment = new WarmUpEnvironment(
                workerContext.environment(), assignment.parent(), warmUpId, this::handleStorageResponse);
        this.context = workerContext.createIsolatedContext(
                environment, List.of((jobInstanceId, streamIndex) -> new DiscardingWriter()));
        this.attemptNumber = assignment.attempt();
        this.attempt = new Attempt(context, assignment, 0, new AttemptHost(() -> {}, frame -> {}));
        this.onFinished = onFinished;
        this.startNanos = environment.getMainLoop().getNanos();
        this.completed = assignment.parent();
    }

    void start() {
        LOG.info(
                "Warming up for {} ms before joining",
                context.settings().membership().warmUpNanos() / 1_000_000);
        attempt.start();
        attempt.startTasks();
        advanceCheckpoints();
    }

    void handleReadResponse(String nodeName, StorageMessage.ReadResponse response) {
        environment.handleReadResponse(nodeName, response);
    }

    private void handleStorageResponse(String nodeName, StorageMessage response) {
        if (!isClosed) {
            attempt.router.handleStorageResponse(nodeName, response);
        }
    }

    /** Ends the tasks, as {@link Attempt#close} does. */
    int close(Runnable onTaskClosed) {
        isClosed = true;
        return attempt.close(onTaskClosed);
    }

    private void advanceCheckpoints() {
        if (isClosed) {
            return;
        }
        EventLoop loop = context.environment().getMainLoop();
        ControlMessage.WorkerReport report = attempt.reporter.createReport("", 0, ControlMessage.WorkerPhase.COLD);
        // The state is newer than the input, which a job need not tolerate. So a failure only ends the warm-up.
        if (report.failure() != null
                || loop.getNanos() - startNanos
                        >= context.settings().membership().warmUpNanos()) {
            onFinished.run();
            return;
        }
        report.acknowledgments()
                .forEach(acknowledgment -> completed = new CheckpointId(attemptNumber, acknowledgment.epoch()));
        var directive = new ControlMessage.WorkerDirective(
                0,
                0,
                attemptNumber,
                completed.epoch() + 1,
                completed,
                false,
                0,
                "",
                0,
                new int[0],
                false,
                false,
                false,
                Map.of(),
                false,
                new int[0],
                false,
                null,
                0,
                0);
        attempt.applyDirective(directive, directive);
        loop.schedule(context.settings().reportIntervalNanos(), this::advanceCheckpoints);
    }

    private static final class DiscardingWriter implements StreamWriter {
        @Override
        public byte @Nullable [] readProgress() {
            return null;
        }

        @Override
        public void publishRecords(EncodedRecords records, byte[] progress) {}

        @Override
        public void close() {}
    }
}
