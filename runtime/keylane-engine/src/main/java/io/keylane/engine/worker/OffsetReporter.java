package io.keylane.engine.worker;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.graph.Operation;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the offsets of completed checkpoints to {@link Source#commitOffsets}. Only the end of the process waits for it.
 *
 * <p>Thread ownership: the main loop; the blocking calls run on {@code blockingLoop}.
 */
final class OffsetReporter {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetReporter.class);
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final WorkerContext context;
    private @Nullable EventLoop blockingLoop;
    private List<SourcePosition> positions = List.of();
    private boolean isBusy;
    private boolean isClosed;
    private long closeNanos;
    private final AtomicInteger runningCommitCount = new AtomicInteger();

    /** By source whose last commit has failed, the time of its next one. Only the blocking loop uses it. */
    private final Map<String, Long> retryNanosBySource = new HashMap<>();

    OffsetReporter(WorkerContext context) {
        this.context = context;
    }

    /** Those of a stop do not wait for the interval, because the process may end soon. */
    void reportPositions(List<SourcePosition> completedPositions, boolean isStopping) {
        if (!completedPositions.isEmpty()) {
            positions = completedPositions;
            isBusy &= !isStopping;
            startCommit();
        }
    }

    /** Commits the last positions, without the interval. */
    void close() {
        isBusy = false;
        startCommit();
        isClosed = true;
        closeNanos = context.environment().getMainLoop().getNanos();
        if (blockingLoop != null) {
            blockingLoop.shutDown();
        }
    }

    /** Returns whether a commit is running, until a timeout after {@link #close}. */
    boolean isClosing() {
        return runningCommitCount.get() > 0
                && context.environment().getMainLoop().getNanos() - closeNanos < CLOSE_TIMEOUT_NANOS;
    }

    private void startCommit() {
        if (isBusy || isClosed || positions.isEmpty()) {
            return;
        }
        isBusy = true;
        List<SourcePosition> committed = positions;
        positions = List.of();
        EventLoop mainLoop = context.environment().getMainLoop();
        blockingLoop = blockingLoop == null ? context.environment().createLoop("offset-commits") : blockingLoop;
        long nowNanos = mainLoop.getNanos();
        runningCommitCount.incrementAndGet();
        blockingLoop.execute(() -> {
            for (Operation.Read<?> read : context.job().discoveryGraph().getOperations(Operation.Read.class)) {
                if (nowNanos - retryNanosBySource.getOrDefault(read.name(), nowNanos) >= 0) {
                    commitOffsets(read, committed, nowNanos);
                }
            }
            runningCommitCount.decrementAndGet();
            mainLoop.execute(() -> mainLoop.schedule(INTERVAL_NANOS, () -> {
                isBusy = false;
                startCommit();
            }));
        });
    }

    private void commitOffsets(Operation.Read<?> read, List<SourcePosition> committed, long nowNanos) {
        List<PartitionOffset> offsets = committed.stream()
                .filter(position -> position.source().equals(read.name()))
                .map(position -> new PartitionOffset(
                        position.partition(), position.identity(), position.offset(), position.generation()))
                .toList();
        try {
            if (!offsets.isEmpty()) {
                read.source().commitOffsets(context.job().name(), offsets);
            }
            retryNanosBySource.remove(read.name());
        } catch (RuntimeException exception) {
            if (retryNanosBySource.put(read.name(), nowNanos + RETRY_INTERVAL_NANOS) == null) {
                LOG.warn(
                        "Cannot show the offsets of source='{}' to its lag tools, which does not affect the job: {}",
                        read.name(),
                        RedactedException.describeConnectorFailure(exception));
            }
        }
    }
}
