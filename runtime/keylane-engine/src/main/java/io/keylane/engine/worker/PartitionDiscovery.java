package io.keylane.engine.worker;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.graph.Operation;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically looks for source partitions that one attempt does not read. A failed lookup is repeated after the same
 * interval. Thread ownership: the main loop; the blocking lookups run on a loop of their own.
 */
public final class PartitionDiscovery {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionDiscovery.class);

    private record PartitionKey(String source, int partition) {
        PartitionKey(SourcePosition position) {
            this(position.source(), position.partition());
        }
    }

    private final WorkerContext context;
    private final List<SourcePosition> assignedPositions;
    private final EventLoop mainLoop;
    private final EventLoop blockingLoop;
    private @Nullable List<SourcePosition> extendedPositions;
    private boolean isClosed;

    PartitionDiscovery(WorkerContext context, EventLoop blockingLoop, List<AssignedPartition> partitions) {
        this.context = context;
        this.assignedPositions =
                partitions.stream().map(AssignedPartition::position).toList();
        this.mainLoop = context.environment().getMainLoop();
        this.blockingLoop = blockingLoop;
    }

    /** Returns each partition of each source at the offset where a new job starts. It blocks. */
    public static List<SourcePosition> discoverPartitions(JobGraph graph) {
        List<SourcePosition> positions = new ArrayList<>();
        for (Operation.Read<?> read : graph.getOperations(Operation.Read.class)) {
            for (PartitionOffset start : read.source().discoverPartitions()) {
                positions.add(new SourcePosition(
                        read.name(), start.partition(), start.identity(), start.offset(), Long.MIN_VALUE));
            }
        }
        return List.copyOf(positions);
    }

    void scheduleLookup() {
        mainLoop.schedule(context.settings().discoveryIntervalNanos(), () -> {
            if (!isClosed) {
                blockingLoop.execute(this::lookUpPartitions);
            }
        });
    }

    /** Returns the attempt's partitions followed by the new ones, or null if none is new. */
    @Nullable
    List<SourcePosition> getExtendedPositions() {
        return extendedPositions;
    }

    void close() {
        isClosed = true;
    }

    /** Runs on the blocking loop. */
    private void lookUpPartitions() {
        try {
            List<SourcePosition> positions = discoverPartitions(context.job().discoveryGraph());
            mainLoop.execute(() -> handlePositions(positions));
        } catch (RuntimeException exception) {
            LOG.warn("Cannot look for new source partitions: {}", exception.toString());
            mainLoop.execute(this::scheduleLookup);
        }
    }

    private void handlePositions(List<SourcePosition> positions) {
        Set<PartitionKey> assignedKeys =
                assignedPositions.stream().map(PartitionKey::new).collect(Collectors.toSet());
        List<SourcePosition> newPositions = positions.stream()
                .filter(position -> !assignedKeys.contains(new PartitionKey(position)))
                .toList();
        if (newPositions.isEmpty()) {
            scheduleLookup();
        } else {
            LOG.info("The sources have {} new partitions, which the next attempt reads", newPositions.size());
            extendedPositions = Stream.concat(assignedPositions.stream(), newPositions.stream())
                    .toList();
        }
    }
}
