package io.keylane.engine.output;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.protocol.Failure;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the blocking calls of one {@link StreamWriter} on a loop of its own. Methods are called and callbacks run on the
 * main loop. After a failure or {@link #close}, no callback runs.
 */
final class StreamHandle {
    private static final Logger LOG = LoggerFactory.getLogger(StreamHandle.class);

    /** {@link StreamWriter#defersProgress} and {@link StreamWriter#getPendingPublicationCount} after a publication. */
    record PublicationResult(boolean defersProgress, int pendingCount) {}

    private final Environment environment;
    private final int streamIndex;
    private final DiscardedImports discardedImports;
    private final EventLoop mainLoop;
    private final EventLoop blockingLoop;
    private final Consumer<Failure> onFailure;

    /** Stores deferred progress while {@code blockingLoop} publishes. */
    private @Nullable EventLoop progressLoop;

    private volatile Runnable cancelOpening = () -> {};

    /** Whichever thread removes the writer closes it. */
    private final AtomicReference<@Nullable StreamWriter> writer = new AtomicReference<>();

    private volatile boolean isClosed;
    private volatile long maxPublicationBytes = Long.MAX_VALUE;

    /** Keeps queued calls from a writer that has thrown. */
    private volatile boolean hasFailed;

    StreamHandle(
            Environment environment, int streamIndex, DiscardedImports discardedImports, Consumer<Failure> onFailure) {
        this.discardedImports = discardedImports;
        this.environment = environment;
        this.streamIndex = streamIndex;
        this.mainLoop = environment.getMainLoop();
        this.blockingLoop = environment.createLoop("output-" + streamIndex);
        this.onFailure = onFailure;
    }

    int getStreamIndex() {
        return streamIndex;
    }

    void openStream(Destination destination, String jobInstanceId, Runnable onOpened) {
        runAction(
                blockingLoop,
                "open",
                () -> {
                    writer.set(destination.openStream(jobInstanceId, streamIndex, this::setCancellation));
                    cancelOpening = () -> {};
                    if (isClosed) {
                        closeWriter();
                    }
                },
                onOpened);
    }

    /** A refusal prevents all later calls. A retired instance claims nothing, because its successor's claim must remain the last. */
    void claimTargets(
            List<Destination> destinations,
            String jobInstanceId,
            ClaimPolicy policy,
            Function<StreamProgress, @Nullable String> findRetirement) {
        Consumer<Destination> claim =
                destination -> destination.claimTargets(policy.jobName(), jobInstanceId, claims -> {
                    StreamSnapshot stream = destination.inspectStream(jobInstanceId, 0);
                    StreamProgress progress = stream == null ? null : StreamProgress.decodeProgress(stream.progress());
                    String retirement = progress == null || discardedImports.lookUpMarker(destination, progress)
                            ? null
                            : findRetirement.apply(progress);
                    if (retirement != null) {
                        throw new ConnectorException(retirement);
                    }
                    policy.lookUpDiscards(destination, claims).checkStart(claims);
                });
        runAction(
                blockingLoop,
                "start",
                () -> ClaimPolicy.sortDestinations(destinations).forEach(claim),
                () -> {});
    }

    /** Ignores the reservation of a restored job that writes other output. */
    void readProgress(
            Destination destination,
            String jobInstanceId,
            Predicate<StreamProgress> isReplayable,
            Consumer<Optional<StreamProgress>> onRead) {
        runCall(
                blockingLoop,
                "read the progress of",
                () -> {
                    getWriter().setReplayCheck(bytes -> isReplayable.test(StreamProgress.decodeProgress(bytes)));
                    var progress =
                            Optional.ofNullable(getWriter().readProgress()).map(StreamProgress::decodeProgress);
                    if (progress.isPresent()
                            && progress.get().attempt() == StreamProgress.RESERVED_ATTEMPT
                            && !sharesOutput(destination.inspectStream(jobInstanceId, streamIndex))) {
                        getWriter().discardProgress();
                        return Optional.empty();
                    }
                    progress.ifPresent(stored -> discardedImports.lookUpMarker(destination, stored));
                    return progress;
                },
                onRead);
    }

    private static boolean sharesOutput(@Nullable StreamSnapshot stream) {
        return stream == null || stream.overlap() != StreamSnapshot.Overlap.NONE;
    }

    /** {@code onStarted} receives {@link StreamWriter#defersProgress}. */
    void startAttempt(StreamProgress marker, Consumer<Boolean> onStarted) {
        runWrite(open -> open.startAttempt(marker.encodeProgress()), onStarted);
    }

    /** It may be called again before {@code onReturned} has run. */
    void publishTransaction(Transaction transaction, Consumer<PublicationResult> onReturned) {
        StreamWriter announcedWriter = writer.get();
        if (announcedWriter != null) {
            announcedWriter.announcePublication();
        }
        runCall(
                blockingLoop,
                "publish to",
                () -> {
                    StreamWriter openWriter = getWriter();
                    openWriter.publishRecords(
                            transaction, transaction.progress().encodeProgress());
                    return new PublicationResult(openWriter.defersProgress(), openWriter.getPendingPublicationCount());
                },
                onReturned);
    }

    /** Unlike the other calls, it may overlap with a publication. */
    void storeProgress(boolean isFinal, Runnable onStored) {
        if (!isClosed) {
            progressLoop =
                    progressLoop == null ? environment.createLoop("output-" + streamIndex + "-progress") : progressLoop;
            runAction(progressLoop, "store the progress of", () -> getWriter().storeProgress(isFinal), onStored);
        }
    }

    void finishStream(Runnable onFinished) {
        runWrite(StreamWriter::finishStream, unused -> onFinished.run());
    }

    /** Returns {@link StreamWriter#getMaxPublicationBytes} as of the last call whose callback has run, or a later one. */
    long getMaxPublicationBytes() {
        return maxPublicationBytes;
    }

    void close() {
        if (!isClosed) {
            isClosed = true;
            blockingLoop.shutDown();
            if (progressLoop != null) {
                progressLoop.shutDown();
            }
            // The blocking loop may be inside a call, and closing a client may join its I/O thread.
            EventLoop closingLoop = environment.createLoop("output-" + streamIndex + "-close");
            closingLoop.execute(cancelOpening);
            closingLoop.execute(this::closeWriter);
            closingLoop.shutDown();
        }
    }

    private void setCancellation(Runnable cancellation) {
        cancelOpening = cancellation;
        if (isClosed) {
            cancellation.run();
        }
    }

    private void runWrite(Consumer<StreamWriter> write, Consumer<Boolean> onWritten) {
        runCall(
                blockingLoop,
                "publish to",
                () -> {
                    StreamWriter openWriter = getWriter();
                    write.accept(openWriter);
                    return openWriter.defersProgress();
                },
                onWritten);
    }

    private StreamWriter getWriter() {
        return Objects.requireNonNull(writer.get(), "The stream is closed");
    }

    private void closeWriter() {
        StreamWriter openWriter = writer.getAndSet(null);
        if (openWriter != null) {
            try {
                openWriter.close();
            } catch (RuntimeException exception) {
                LOG.warn("Cannot close output stream {}", streamIndex, RedactedException.redactException(exception));
            }
        }
    }

    private void runAction(EventLoop loop, String verb, Runnable action, Runnable onSuccess) {
        runCall(
                loop,
                verb,
                () -> {
                    action.run();
                    return true;
                },
                unused -> onSuccess.run());
    }

    private <T> void runCall(EventLoop loop, String verb, Supplier<T> call, Consumer<T> onSuccess) {
        loop.execute(() -> {
            // Opening the stream of an ended attempt would fence its successor.
            if (isClosed || hasFailed) {
                return;
            }
            try {
                T result = call.get();
                StreamWriter openWriter = writer.get();
                if (openWriter != null) {
                    maxPublicationBytes = openWriter.getMaxPublicationBytes();
                }
                executeUnlessClosed(() -> onSuccess.accept(result));
            } catch (RuntimeException exception) {
                hasFailed = true;
                executeUnlessClosed(() -> reportException(verb, exception));
            }
        });
    }

    private void executeUnlessClosed(Runnable action) {
        mainLoop.execute(() -> {
            if (!isClosed) {
                action.run();
            }
        });
    }

    private void reportException(String verb, RuntimeException exception) {
        boolean isFatal = exception instanceof ConnectorException;
        String message = "Cannot %s output stream %d: %s"
                .formatted(verb, streamIndex, RedactedException.describeConnectorFailure(exception));
        LOG.debug(message, RedactedException.redactException(exception));
        onFailure.accept(new Failure(isFatal, message, "", -1, -1));
    }
}
