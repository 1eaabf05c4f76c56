package io.keylane.engine.worker;

import io.keylane.engine.task.TaskLimits;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's second set of task slots, which runs the lane of a lost worker. It has its own threads, so that its start delays no other task.
 *
 * <p>Thread ownership: the main loop.
 */
final class GuestLane {
    /** The heap is sized for one lane. */
    private static final int CACHE_DIVISOR = 4;

    private final WorkerContext hostContext;
    private final PreparedJob job;
    private final Runnable onTaskClosed;

    private @Nullable WorkerContext context;
    private @Nullable OffsetReporter offsetReporter;
    private @Nullable Attempt attempt;
    private int closingTaskCount;

    GuestLane(WorkerContext hostContext, PreparedJob job, Runnable onTaskClosed) {
        this.hostContext = hostContext;
        this.job = job;
        this.onTaskClosed = onTaskClosed;
    }

    @Nullable
    Attempt findAttempt() {
        return attempt;
    }

    /** {@code workerIndex} is that of the process's guest in {@code assignment}, or -1. */
    void applyAssignment(ControlMessage.Assignment assignment, int workerIndex, AttemptHost host) {
        if (attempt != null && attempt.tryContinue(assignment)) {
            return;
        }
        endAttempt();
        if (workerIndex >= 0) {
            attempt = new Attempt(getContext(), assignment, workerIndex, host);
            attempt.start();
            if (closingTaskCount == 0) {
                attempt.startTasks();
            }
        }
    }

    void applyDirective(ControlMessage.WorkerDirective directive, ControlMessage.WorkerDirective newest) {
        if (attempt != null && offsetReporter != null) {
            attempt.applyDirective(directive, newest);
            offsetReporter.reportPositions(attempt.takeCompletedPositions(), newest.isStopping());
        }
    }

    void endAttempt() {
        if (attempt != null) {
            closingTaskCount += attempt.close(this::handleTaskClosed);
            attempt = null;
        }
    }

    boolean hasClosingTask() {
        return closingTaskCount > 0;
    }

    void close() {
        if (context != null && offsetReporter != null) {
            offsetReporter.close();
            context.taskLoops().forEach(EventLoop::shutDown);
        }
    }

    private void handleTaskClosed() {
        if (--closingTaskCount == 0 && attempt != null) {
            attempt.startTasks();
        }
        onTaskClosed.run();
    }

    private WorkerContext getContext() {
        if (context == null) {
            Environment environment = hostContext.environment();
            WorkerSettings settings = hostContext.settings();
            TaskLimits limits = settings.taskLimits();
            context = new WorkerContext(
                    environment,
                    job,
                    job.graphs().get(0).getDestinations(),
                    IntStream.range(0, hostContext.taskLoops().size())
                            .mapToObj(index -> new TimedLoop(environment.createLoop("task-guest-" + index)))
                            .toList(),
                    hostContext.effectBudget().createGuestBudget(),
                    settings.withTaskLimits(
                            limits.withStateCacheBytes(Math.max(1, limits.stateCacheBytes() / CACHE_DIVISOR))),
                    hostContext.registry(),
                    hostContext.trace(),
                    hostContext.broadcasts());
            offsetReporter = new OffsetReporter(context);
        }
        return context;
    }
}
