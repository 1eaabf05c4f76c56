package io.keylane.engine.worker;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.graph.Operation;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage;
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
 * Periodically looks for source and sink partitions that one attempt does not use, or that a worker without an attempt has not registered. A failed lookup is repeated after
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
    private final Map<String, List<PartitionBoundary>> registeredBoundaries;
    private final boolean includesSources;

    /** Those that a lookup of this object has returned. */
    private final Map<String, List<PartitionBoundary>> foundBoundaries = new TreeMap<>();

    /** By source, the partition count at its last lookup of boundaries. Only the blocking loop uses it. */
    private final Map<String, Integer> inspectedCounts = new TreeMap<>();

    private @Nullable List<SourcePosition> extendedPositions;

    private @Nullable Map<String, Integer> extendedCounts;
    private boolean isSourceLookupRunning;
    private boolean isClosed;

    PartitionDiscovery(
            WorkerContext context,
            EventLoop blockingLoop,
            List<SourcePosition> assignedPositions,
            Map<String, Integer> assignedCounts,
            Map<String, List<PartitionBoundary>> registeredBoundaries,
            boolean includesSources) {
        this.includesSources = includesSources;
        this.assignedCounts = assignedCounts;
        this.context = context;
        this.assignedPositions = assignedPositions;
        this.registeredBoundaries = registeredBoundaries;
        this.mainLoop = context.environment().getMainLoop();
        this.blockingLoop = blockingLoop;
    }

    /** Returns each partition of each source at the offset where a new job starts. It blocks. */
    public static List<SourcePosition> discoverPartitions(JobGraph graph) {

        List<SourcePosition> positions = new ArrayList<>();
        for (Operation.Read<?> read : graph.getOperations(Operation.Read.class)) {
            positions.addAll(toPositions(read, read.source().discoverPartitions()));
        }
        return List.copyOf(positions);
    }

    static List<SourcePosition> toPositions(Operation.Read<?> read, List<PartitionOffset> partitions) {
        return partitions.stream()
                .map(start -> new SourcePosition(
                        read.name(), start.partition(), start.identity(), start.offset(), Long.MIN_VALUE))
                .toList();
    }

    /** Returns the boundaries that precede the partitions of {@code read} in {@code positions}. It blocks. */
    static List<PartitionBoundary> discoverBoundaries(Operation.Read<?> read, List<SourcePosition> positions) {
        List<PartitionBoundary> boundaries = positions.stream()
                .filter(position -> position.source().equals(read.name()))
                .findFirst()
                .map(first -> read.source()
                        .discoverBoundaries(first.identity(), SourcePosition.countPartitions(positions, read.name())))
                .orElse(List.of());
        for (PartitionBoundary boundary : boundaries) {
            if (boundary.offsets().isEmpty() || boundary.getFormerPartitionCount() >= boundary.newPartitionCount()) {
                throw new ConnectorException(
                        "A boundary of source='%s' has %d offsets, expected at least 1 and fewer than newPartitionCount=%d"
                                .formatted(
                                        read.name(), boundary.getFormerPartitionCount(), boundary.newPartitionCount()));
            }
        }
        return boundaries;
    }

    /** Returns the partition counts of the open sinks of {@code graph}, which also read their limits again. It blocks. */
    static Map<String, Integer> discoverSinkPartitions(JobGraph graph) {
        Map<String, Integer> counts = new TreeMap<>();
        for (Operation.Write<?> write : graph.getOperations(Operation.Write.class)) {
            counts.putAll(write.sink().discoverPartitionCounts());
        }
        return counts;
    }

    void start() {
        if (lacksBoundaries()) {
            startSourceLookup();
        }
        scheduleLookup();
    }

    /** Returns whether another worker has found added partitions. A restore may need their boundaries when that worker is gone. */
    private boolean lacksBoundaries() {
        return context.job().listSources(KeyMovement.ON_ADDITION).stream()
                .anyMatch(source -> !foundBoundaries.containsKey(source)
                        && SourcePosition.countPartitions(assignedPositions, source) > countInitialPartitions(source));
    }

    private int countInitialPartitions(String source) {
        return SourcePosition.countPartitions(context.job().startPositions(), source);
    }

    private void scheduleLookup() {
        mainLoop.schedule(context.settings().discoveryIntervalNanos(), () -> {
            if (!isClosed) {
                if (includesSources || lacksBoundaries() || hasStaleProducer()) {
                    repeatSourceLookup();
                }
                blockingLoop.execute(this::lookUpSinkPartitions);
            }
        });
    }

    /** Has no effect while a lookup runs, or after one has found new partitions. */
    void startSourceLookup() {
        if (extendedPositions == null) {
            repeatSourceLookup();
        }
    }

    private void repeatSourceLookup() {
        if (!isSourceLookupRunning) {
            isSourceLookupRunning = true;
            Set<String> grownSources = listBoundaries().entrySet().stream()
                    .filter(entry -> !entry.getValue().stream().allMatch(PartitionBoundary::endsHistory))
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toSet());
            blockingLoop.execute(() -> lookUpSourcePartitions(grownSources));
        }
    }

    private Map<String, List<PartitionBoundary>> listBoundaries() {
        Map<String, List<PartitionBoundary>> boundaries = new TreeMap<>(registeredBoundaries);
        boundaries.putAll(foundBoundaries);
        return boundaries;
    }

    /** The job merges until each worker that has found such a producer has seen it stop. */
    private boolean hasStaleProducer() {
        return listBoundaries().values().stream().flatMap(List::stream).anyMatch(boundary -> boundary.staleOffsets()
                .contains(PartitionBoundary.END_OF_PARTITION));
    }

    /** Returns {@code registration} with the new partitions and boundaries, or null if none is new. */
    ControlMessage.@Nullable WorkerRegistration extendRegistration(ControlMessage.WorkerRegistration registration) {
        Map<String, List<PartitionBoundary>> boundaries = listBoundaries();
        return extendedPositions == null && extendedCounts == null && boundaries.equals(registration.boundaries())
                ? null
                : registration.withPartitions(
                        Objects.requireNonNullElse(extendedPositions, registration.startPositions()),
                        Objects.requireNonNullElse(extendedCounts, registration.sinkPartitionCounts()),
                        boundaries);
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

    /** Runs on the blocking loop. The boundaries of {@code grownSources} are inspected again, for their stale offsets. */
    private void lookUpSourcePartitions(Set<String> grownSources) {
        List<SourcePosition> positions = new ArrayList<>();
        Map<String, List<PartitionBoundary>> boundaries = new TreeMap<>();
        for (Operation.Read<?> read : context.job().discoveryGraph().getOperations(Operation.Read.class)) {
            runLookup(() -> {
                List<SourcePosition> found = toPositions(read, read.source().listPartitions());
                // Partitions that are registered without their boundary would start a merge.
                if (found.size() > inspectedCounts.computeIfAbsent(read.name(), this::countInitialPartitions)
                        || grownSources.contains(read.name())) {
                    boundaries.put(read.name(), discoverBoundaries(read, found));
                    inspectedCounts.put(read.name(), found.size());
                }
                positions.addAll(found);
            });
        }
        mainLoop.execute(() -> {
            foundBoundaries.putAll(boundaries);
            handlePositions(positions);
        });
    }

    static void runLookup(Runnable lookup) {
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
                .map(position -> new SourcePosition(
                        position.source(), position.partition(), position.identity(), 0, Long.MIN_VALUE))
                .toList();
        if (assignedPositions.size() + newPositions.size()
                > Objects.requireNonNullElse(extendedPositions, assignedPositions)
                        .size()) {
            LOG.info("The sources have {} new partitions, which a later attempt reads", newPositions.size());

            extendedPositions = Stream.concat(assignedPositions.stream(), newPositions.stream())
                    .toList();
        }
    }
}
