package io.keylane.engine.worker;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.graph.Operation;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically looks for source and sink partitions that one attempt does not use. A failed lookup is repeated after
 * the same interval. Thread ownership: the main loop; the blocking lookups run on a loop of their own.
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
    private final Map<String, Integer> assignedCounts;
    private final boolean includesSources;
    private @Nullable List<SourcePosition> extendedPositions;

    private @Nullable Map<String, Integer> extendedCounts;
    private boolean isClosed;

    PartitionDiscovery(
            WorkerContext context,
            EventLoop blockingLoop,
            ControlMessage.Assignment assignment,
            boolean includesSources) {
        this.includesSources = includesSources;
        this.assignedCounts = assignment.sinkPartitionCounts();
        this.context = context;
        this.assignedPositions = assignment.partitions().stream()
                .map(AssignedPartition::position)
                .toList();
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

    /** Returns the partition counts of the open sinks of {@code graph}, which also read their limits again. It blocks. */
    static Map<String, Integer> discoverSinkPartitions(JobGraph graph) {
        Map<String, Integer> counts = new TreeMap<>();
        for (Operation.Write<?> write : graph.getOperations(Operation.Write.class)) {
            counts.putAll(write.sink().discoverPartitionCounts());
        }
        return counts;
    }

    void scheduleLookup() {
        mainLoop.schedule(context.settings().discoveryIntervalNanos(), () -> {
            if (!isClosed) {
                blockingLoop.execute(this::lookUpPartitions);
            }
        });
    }

    /** Returns {@code registration} with the new partitions, or null if none is new. */
    ControlMessage.@Nullable WorkerRegistration extendRegistration(ControlMessage.WorkerRegistration registration) {
        return extendedPositions == null && extendedCounts == null
                ? null
                : registration.withPartitions(
                        Objects.requireNonNullElse(extendedPositions, registration.startPositions()),
                        Objects.requireNonNullElse(extendedCounts, registration.sinkPartitionCounts()));
    }

    void close() {
        isClosed = true;
    }

    /** Runs on the blocking loop. */
    private void lookUpPartitions() {
        try {
            Map<String, Integer> counts = discoverSinkPartitions(context.job().discoveryGraph());
            if (ControlMessage.WorkerRegistration.hasNewPartitions(counts, assignedCounts)) {
                mainLoop.execute(() -> extendedCounts = counts);
            }
            List<SourcePosition> positions =
                    includesSources ? discoverPartitions(context.job().discoveryGraph()) : List.of();

            mainLoop.execute(() -> handlePositions(positions));
        } catch (RuntimeException exception) {
            LOG.warn("Cannot look for new partitions: {}", exception.toString());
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
            LOG.info("The sources have {} new partitions, which a later attempt reads", newPositions.size());

            extendedPositions = Stream.concat(assignedPositions.stream(), newPositions.stream())
                    .toList();
        }
    }
}
