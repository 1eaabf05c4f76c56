package io.keylane.transfer.session;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.ProgressReporter;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.node.ClientEnvironment;
import io.keylane.node.StartupException;
import io.keylane.protocol.message.EditMessage.EditGrant;
import io.keylane.protocol.message.EditReasons;
import io.keylane.protocol.runtime.Environment;
import io.keylane.stateclient.ClientSettings;
import io.keylane.transfer.editor.EditException;
import io.keylane.transfer.editor.ErasureSearch;
import io.keylane.transfer.editor.StateEditor;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs a tool's state machine on an event loop that is connected to the cluster, for a thread that blocks. */
public final class ToolSession implements AutoCloseable {
    private static final long POLL_MILLIS = 200;

    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(2);

    /** The job completes no checkpoint while the command waits for its attempt. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(15);

    /** Changes a job's state in place, and finishes the edit. */
    public interface Edit<T> {
        T applyEdit(ToolSession session, StateEditor editor, EditGrant grant) throws IOException;
    }

    private static final class NoPublisherException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final CompletableFuture<Boolean> loopFailure = new CompletableFuture<>();
    private final ClientEnvironment environment;

    public ToolSession(ClusterAccess access) {
        environment = ClientEnvironment.open(
                access.securityDirectory(), access.isTlsEnabled(), loopFailure::completeExceptionally);
    }

    /** Interrupts the job and runs {@code edit}, again if another attempt fences it. It waits up to {@code queueTimeout} for other edits, and for the job's output, which it publishes itself if the job has no worker. */
    public static <T> T runEdit(
            ClusterClient client, String jobName, Duration queueTimeout, ProgressReporter progress, Edit<T> edit)
            throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try (ToolSession session = new ToolSession(client.getAccess())) {
                var editor = new StateEditor(
                        session.getEnvironment(),
                        client.getAccess().coordinators(),
                        jobName,
                        null,
                        ClientSettings.DEFAULT);
                boolean mayPublish = attemptCount < MAX_ATTEMPT_COUNT;
                EditGrant grant = session.awaitGrant(
                        session.submitStep(editor::startEdit),
                        START_TIMEOUT,
                        queueTimeout,
                        () -> mayPublish ? requirePublisher(client, editor.getWaitReason()) : editor.getWaitReason(),
                        progress);
                return edit.applyEdit(session, editor, grant);
            } catch (NoPublisherException exception) {
                // The session is closed by now: a waiting editor would keep the job from completing a checkpoint.
                client.alignState();
            } catch (EditException exception) {
                if (!exception.isFenced() || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw new StartupException(String.valueOf(exception.getMessage()), exception);
                }
            }
        }
    }

    /** Returns {@code waitReason}, unless that is unpublished output of a job without a worker. */
    private static String requirePublisher(ClusterClient client, String waitReason) {
        if (waitReason.contains(EditReasons.UNPUBLISHED_OUTPUT)
                && client.getStatus().workers().stream().noneMatch(WorkerStatus::isPossiblyAlive)) {
            throw new NoPublisherException();
        }
        return waitReason;
    }

    public Environment getEnvironment() {
        return environment;
    }

    /** Starts {@code step} on the loop. */
    public <T> CompletableFuture<T> submitStep(Supplier<CompletableFuture<T>> step) {
        return CompletableFuture.completedFuture(step).thenComposeAsync(Supplier::get, environment.getMainLoop());
    }

    /** Returns the result of a step, and shows what it waits for meanwhile. */
    public <T> T awaitStep(
            CompletableFuture<T> step, Duration timeout, Supplier<String> waitReason, ProgressReporter progress)
            throws IOException {
        return awaitGrant(step, timeout, timeout, waitReason, progress);
    }

    /** Returns the result of a step that runs a round of {@code search}, however long that takes while it gets pages. */
    public <T> T awaitSearch(CompletableFuture<T> step, ErasureSearch search, ProgressReporter progress)
            throws IOException {
        long pageCount = -1;
        long pageNanos = 0;
        while (isRunningAfterPoll(step)) {
            if (pageCount != search.getPageCount()) {
                pageCount = search.getPageCount();
                pageNanos = System.nanoTime();
            } else if (System.nanoTime() - pageNanos >= PAGE_TIMEOUT.toNanos()) {
                throw new ClusterUnavailableException(
                        "Waited %d s for the storage nodes".formatted(PAGE_TIMEOUT.toSeconds()));
            }
            progress.recordFraction(search.getFinishedFraction());
        }
        return Futures.getResult(step);
    }

    private boolean isRunningAfterPoll(CompletableFuture<?> step) throws IOException {
        boolean isRunning = step.handle((result, failure) -> false)
                .completeOnTimeout(true, POLL_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        if (isRunning && loopFailure.isDone()) {
            Futures.getResult(loopFailure);
        }
        return isRunning;
    }

    /** Like {@link #awaitStep}, but {@code queueTimeout} applies while another editor has the job or its output is unpublished, and {@code timeout} starts after that. */
    <T> T awaitGrant(
            CompletableFuture<T> step,
            Duration timeout,
            Duration queueTimeout,
            Supplier<String> waitReason,
            ProgressReporter progress)
            throws IOException {
        long startNanos = System.nanoTime();
        long queueEndNanos = startNanos;
        while (isRunningAfterPoll(step)) {
            String reason = waitReason.get();
            long nowNanos = System.nanoTime();
            boolean isQueued =
                    reason.equals(EditReasons.OTHER_EDITOR) || reason.contains(EditReasons.UNPUBLISHED_OUTPUT);
            queueEndNanos = isQueued ? nowNanos : queueEndNanos;
            Duration limit = isQueued ? queueTimeout : timeout;
            if (nowNanos - (isQueued ? startNanos : queueEndNanos) >= limit.toNanos()) {
                throw new ClusterUnavailableException("Waited %d s for %s".formatted(limit.toSeconds(), reason));
            }
            progress.recordWait(reason);
        }
        return Futures.getResult(step);
    }

    @Override
    public void close() {
        environment.close();
    }
}
