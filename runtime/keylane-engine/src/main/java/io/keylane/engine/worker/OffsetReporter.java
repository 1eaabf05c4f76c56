package io.keylane.engine.worker;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.graph.Operation;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the offsets of completed checkpoints to {@link Source#commitOffsets}. Nothing waits for it.
 *
 * <p>Thread ownership: the main loop; the blocking calls run on {@code blockingLoop}.
 */
final class OffsetReporter {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetReporter.class);
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final WorkerContext context;
    private @Nullable EventLoop blockingLoop;
    private List<SourcePosition> positions = List.of();
    private boolean isBusy;
    private boolean hasFailed;
    private boolean isClosed;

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

    void close() {
        isClosed = true;
        if (blockingLoop != null) {
            blockingLoop.shutDown();
        }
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
        blockingLoop.execute(() -> {
            long delayNanos = tryCommitOffsets(committed) ? INTERVAL_NANOS : RETRY_INTERVAL_NANOS;
            mainLoop.execute(() -> mainLoop.schedule(delayNanos, () -> {
                isBusy = false;
                startCommit();
            }));
        });
    }

    private boolean tryCommitOffsets(List<SourcePosition> committed) {
        try {
            for (Operation.Read<?> read : context.job().discoveryGraph().getOperations(Operation.Read.class)) {
                List<PartitionOffset> offsets = committed.stream()
                        .filter(position -> position.source().equals(read.name()))
                        .map(position -> new PartitionOffset(
                                position.partition(), position.identity(), position.offset(), position.generation()))
                        .toList();
                if (!offsets.isEmpty()) {
                    read.source().commitOffsets(context.job().name(), offsets);
                }
            }
            hasFailed = false;
        } catch (RuntimeException exception) {
            if (!hasFailed) {
                LOG.warn(
                        "Cannot show the offsets to the source's lag tools, which does not affect the job: {}",
                        RedactedException.describeConnectorFailure(exception));
            }
            hasFailed = true;
        }
        return !hasFailed;
    }
}
