package io.keylane.engine.worker;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.Operation;
import io.keylane.engine.keyed.RedactedException;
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
 * the same interval, and affects no other connector. Thread ownership: the main loop; the blocking lookups run on a loop of their own.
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
    private boolean isSourceLookupRunning;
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
            positions.addAll(discoverPartitions(read));
        }
        return List.copyOf(positions);
    }

    private static List<SourcePosition> discoverPartitions(Operation.Read<?> read) {
        return read.source().discoverPartitions().stream()
                .map(start -> new SourcePosition(
                        read.name(), start.partition(), start.identity(), start.offset(), Long.MIN_VALUE))
                .toList();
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
                if (includesSources) {
                    startSourceLookup();
                }
                blockingLoop.execute(this::lookUpSinkPartitions);
            }
        });
    }

    /** Has no effect while a lookup runs, or after one has found new partitions. */
    void startSourceLookup() {
        if (!isSourceLookupRunning && extendedPositions == null) {
            isSourceLookupRunning = true;
            blockingLoop.execute(this::lookUpSourcePartitions);
        }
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
    private void lookUpSinkPartitions() {
        Map<String, Integer> counts = new TreeMap<>(assignedCounts);
        for (Operation.Write<?> write : context.job().discoveryGraph().getOperations(Operation.Write.class)) {
            runLookup(() -> counts.putAll(write.sink().discoverPartitionCounts()));
        }
        mainLoop.execute(() -> {
            if (ControlMessage.WorkerRegistration.hasNewPartitions(counts, assignedCounts)) {
                extendedCounts = counts;
            }
            scheduleLookup();
        });
    }

    /** Runs on the blocking loop. */
    private void lookUpSourcePartitions() {
        List<SourcePosition> positions = new ArrayList<>();
        for (Operation.Read<?> read : context.job().discoveryGraph().getOperations(Operation.Read.class)) {
            runLookup(() -> positions.addAll(discoverPartitions(read)));
        }
        mainLoop.execute(() -> handlePositions(positions));
    }

    private static void runLookup(Runnable lookup) {
        try {
            lookup.run();
        } catch (RuntimeException exception) {
            LOG.warn("Cannot look for new partitions: {}", RedactedException.describeConnectorFailure(exception));
        }
    }

    private void handlePositions(List<SourcePosition> positions) {
        isSourceLookupRunning = false;
        Set<PartitionKey> assignedKeys =
                assignedPositions.stream().map(PartitionKey::new).collect(Collectors.toSet());
        List<SourcePosition> newPositions = positions.stream()
                .filter(position -> !assignedKeys.contains(new PartitionKey(position)))
                .toList();
        if (!newPositions.isEmpty()) {
            LOG.info("The sources have {} new partitions, which a later attempt reads", newPositions.size());

            extendedPositions = Stream.concat(assignedPositions.stream(), newPositions.stream())
                    .toList();
        }
    }
}
