package io.keylane.engine.worker;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.engine.broadcast.BroadcastTables;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.engine.output.DestinationOverlap;
import io.keylane.protocol.BroadcastIdentity;
import io.keylane.protocol.DeclaredSource;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateSchema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A job that is ready to run on one worker.
 *
 * @param sharedArguments what all workers must agree on besides the graph and {@code broadcasts}
 * @param releasedSharedArguments those of release 0.4.0, which included the broadcast sources
 * @param graphs one per task slot, with open sinks; a slot's loop uses its graph in all attempts
 * @param discoveryGraph a graph that no task uses, whose sources and sinks discover partitions
 * @param startPositions each source partition, at the offset where a new job starts
 * @param keyMovements by source
 * @param boundaries by source
 */
public record PreparedJob(
        String name,
        List<String> sharedArguments,
        List<String> releasedSharedArguments,
        List<JobGraph> graphs,
        JobGraph discoveryGraph,
        List<SourcePosition> startPositions,
        Map<String, Integer> sinkPartitionCounts,
        Map<String, KeyMovement> keyMovements,
        Map<String, List<PartitionBoundary>> boundaries,
        List<DeclaredSource> sources,
        List<BroadcastIdentity> broadcasts) {
    /** Builds the graphs, discovers the partitions and opens the sinks. It blocks, so no event loop may call it. */
    public static PreparedJob prepareJob(Job job, List<String> arguments, int taskCount) {
        return prepareJob(job, arguments, taskCount, Set.of());
    }

    /** See {@link JobGraph#isSourcePostponed}. */
    public static PreparedJob prepareJob(Job job, List<String> arguments, int taskCount, Set<String> postponedSources) {
        if (taskCount < 1) {
            throw new IllegalArgumentException("taskCount=%d must be at least 1".formatted(taskCount));
        }
        List<JobGraph> graphs = new ArrayList<>();
        for (int slotIndex = 0; slotIndex < taskCount; slotIndex++) {
            graphs.add(JobGraph.buildGraph(job, arguments, postponedSources));
        }
        JobGraph discoveryGraph = JobGraph.buildGraph(job, arguments, postponedSources);
        List<SourcePosition> startPositions = new ArrayList<>();
        List<DeclaredSource> sources = new ArrayList<>();
        Map<String, KeyMovement> keyMovements = new TreeMap<>();
        Map<String, List<PartitionBoundary>> boundaries = new TreeMap<>();
        for (Operation.Read<?> read : discoveryGraph.getOperations(Operation.Read.class)) {
            List<PartitionOffset> partitions = read.source().discoverPartitions();
            startPositions.addAll(PartitionDiscovery.toPositions(read, partitions));
            sources.add(DeclaredSource.describeSource(discoveryGraph, read.name(), partitions));
            boundaries.put(read.name(), PartitionDiscovery.discoverBoundaries(read, startPositions));
            keyMovements.put(read.name(), read.source().discoverKeyMovement());
        }
        return openConnectors(
                job, arguments, graphs, discoveryGraph, startPositions, keyMovements, boundaries, sources);
    }

    /**
     * Prepares one task for a command that replays the exchange log. It has the sources of {@code storedPositions}, which a topic pattern
     * may no longer match, and does not reach their input.
     */
    public static PreparedJob prepareReplay(Job job, List<String> arguments, List<SourcePosition> storedPositions) {
        List<SourcePosition> positions = storedPositions.stream()
                .filter(position -> !position.isRemoved())
                .toList();
        Set<String> storedSources =
                positions.stream().map(SourcePosition::source).collect(Collectors.toSet());
        List<String> currentSources = JobGraph.buildGraph(job, arguments).listSourceNames();
        Set<String> postponedSources = new HashSet<>(currentSources);
        postponedSources.removeAll(storedSources);
        Set<String> missingSources = new HashSet<>(storedSources);
        currentSources.forEach(missingSources::remove);
        JobGraph taskGraph = JobGraph.buildGraph(job, arguments, postponedSources, missingSources);
        JobGraph discoveryGraph = JobGraph.buildGraph(job, arguments, postponedSources, missingSources);
        return openConnectors(
                job,
                arguments,
                List.of(taskGraph),
                discoveryGraph,
                positions,
                Map.of(),
                Map.of(),
                DeclaredSource.describeGraph(discoveryGraph));
    }

    private static PreparedJob openConnectors(
            Job job,
            List<String> arguments,
            List<JobGraph> graphs,
            JobGraph discoveryGraph,
            List<SourcePosition> startPositions,
            Map<String, KeyMovement> keyMovements,
            Map<String, List<PartitionBoundary>> boundaries,
            List<DeclaredSource> sources) {
        graphs.forEach(PreparedJob::openSinks);
        openSinks(discoveryGraph);
        List<String> sharedArguments = List.copyOf(job.selectSharedArguments(arguments));
        return new PreparedJob(
                job.getName(),
                sharedArguments,
                ReleasedSchemas.addBroadcastArguments(sharedArguments, discoveryGraph),
                List.copyOf(graphs),
                discoveryGraph,
                List.copyOf(startPositions),
                PartitionDiscovery.discoverSinkPartitions(discoveryGraph),
                keyMovements,
                boundaries,
                List.copyOf(sources),
                BroadcastTables.discoverIdentities(discoveryGraph));
    }

    public PreparedJob withName(String newName) {
        return new PreparedJob(
                newName,
                sharedArguments,
                releasedSharedArguments,
                graphs,
                discoveryGraph,
                startPositions,
                sinkPartitionCounts,
                keyMovements,
                boundaries,
                sources,
                broadcasts);
    }

    List<StateSchema> describeSchemas() {
        return StateSchema.describeGraph(graphs.get(0));
    }

    /** Returns what the job's connectors cannot reach, or an empty string. It does not block. */
    String describeOutage() {
        String outage = "";
        for (Destination destination : discoveryGraph.getDestinations()) {
            outage = outage.isEmpty() ? destination.describeOutage() : outage;
        }
        for (Operation.Read<?> read : discoveryGraph.getOperations(Operation.Read.class)) {
            outage = outage.isEmpty() ? read.source().describeOutage() : outage;
        }
        for (BroadcastState<?, ?> state : discoveryGraph.getBroadcastStates()) {
            outage = outage.isEmpty() ? state.source().getRecords().describeOutage() : outage;
        }
        return outage.isEmpty() ? outage : RedactedException.limitLength(outage);
    }

    /** No task may be running. */
    void setSinkPartitionCounts(Map<String, Integer> counts) {
        for (JobGraph graph : graphs) {
            for (Operation.Write<?> write : graph.getOperations(Operation.Write.class)) {
                write.sink().setPartitionCounts(counts);
            }
        }
    }

    List<String> listSequentialSources() {
        return discoveryGraph.getOperations(Operation.Read.class).stream()
                .filter(read -> read.source().isSequential())
                .map(Operation.Read::name)
                .toList();
    }

    /** Returns the sources whose key movement is at least {@code minMovement}. */
    List<String> listSources(KeyMovement minMovement) {
        return keyMovements.entrySet().stream()
                .filter(entry -> entry.getValue().compareTo(minMovement) >= 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the partitions of {@code source} that the worker has found at its start, except those with an undeclared end. */
    Set<Integer> listUnmarkedPartitions(String source) {
        Set<Integer> partitions = startPositions.stream()
                .filter(position -> position.source().equals(source))
                .map(SourcePosition::partition)
                .collect(Collectors.toCollection(HashSet::new));
        sources.stream()
                .filter(declared -> declared.name().equals(source))
                .flatMap(declared -> declared.ranges().stream())
                .filter(declared -> declared.range().endOffset() == OffsetRange.UNDECLARED_END)
                .forEach(declared -> partitions.remove(declared.partition()));
        return partitions;
    }

    /** Passes an alignment to each source whose keys move. No task may be running. */
    void alignSources(Function<String, ReaderAlignment> getAlignment) {
        for (JobGraph graph : graphs) {
            for (Operation.Read<?> read : graph.getOperations(Operation.Read.class)) {
                if (keyMovements.get(read.name()) != KeyMovement.NEVER) {
                    read.source().setAlignment(getAlignment.apply(read.name()));
                }
            }
        }
    }

    String getDestinationId() {
        return discoveryGraph.getDestinations().stream()
                .map(Destination::getSystemId)
                .filter(id -> !id.isEmpty())
                .collect(Collectors.joining(","));
    }

    boolean hasSink() {
        return !graphs.get(0).getDestinations().isEmpty();
    }

    /**
     * Returns a hash of the graph's shape, names and formats, and of the shared arguments. It must not be logged,
     * because a weak credential among the arguments could be guessed from it.
     */
    String computeFingerprint() {
        return computeFingerprint(describeSchemas(), broadcasts, sharedArguments);
    }

    /** Returns what release 0.4.0 computed for the same code and arguments. */
    String computeReleasedFingerprint() {
        return computeFingerprint(
                ReleasedSchemas.convertSchemas(describeSchemas()), List.of(), releasedSharedArguments);
    }

    private String computeFingerprint(
            List<StateSchema> schemas, List<BroadcastIdentity> identities, List<String> arguments) {
        StringBuilder description = new StringBuilder();
        description.append(graphs.get(0).getMaxEventTimeLeadMillis()).append('\n');
        description.append(describeShape());
        for (StateSchema schema :
                schemas.stream().filter(declared -> !declared.isRemoved()).toList()) {
            description.append(String.join(
                    "\n",
                    schema.operator(),
                    schema.state(),
                    schema.mapKeyFormat(),
                    schema.valueFormat(),
                    Long.toString(schema.ttlMillis()),
                    ""));
        }
        identities.forEach(description::append);
        for (String argument : arguments) {
            description.append(argument.length()).append(' ').append(argument);
        }
        return hashText(description.toString());
    }

    /** Returns a hash of all that an exchanged record refers to: the order of sources and operators, and the record formats. */
    String computeExchangeFingerprint() {
        StringBuilder formats = new StringBuilder();
        for (Operation.Process<?, ?, ?> process : graphs.get(0).getOperations(Operation.Process.class)) {
            formats.append(process.keySerializer().getKeyFormat()).append('\n');
            formats.append(process.recordSerializer().getValueFormat()).append('\n');
        }
        return EpochVector.joinFingerprint(hashText(describeShape()), hashText(formats.toString()));
    }

    private static String hashText(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
    }

    private String describeShape() {
        StringBuilder description = new StringBuilder();
        for (GraphNode node : graphs.get(0).getNodes()) {
            for (GraphNode.Edge input : node.inputs()) {
                description
                        .append(input.node().index())
                        .append(' ')
                        .append(
                                input.sideOutput() == null
                                        ? ""
                                        : input.sideOutput().name())
                        .append(' ');
            }
            description.append(describeOperation(node.operation())).append('\n');
        }
        return description.toString();
    }

    /** Must precede each use of the destination of {@code graph}. It blocks. */
    public static void openSinks(JobGraph graph) {
        for (Operation.Write<?> write : graph.getOperations(Operation.Write.class)) {
            write.sink().open();
        }
        DestinationOverlap.requireDisjointDestinations(graph.getDestinations());
    }

    private static String describeOperation(Operation operation) {
        if (operation instanceof Operation.Read<?> read) {
            return "read " + read.name();
        }
        if (operation instanceof Operation.DeadLetters deadLetters) {
            return "dead-letters " + deadLetters.policy().tag().name();
        }
        if (operation instanceof Operation.EventTime<?> eventTime) {
            return "event-time " + eventTime.maxOutOfOrdernessMillis() + " " + eventTime.idleTimeout();
        }
        if (operation instanceof Operation.Process<?, ?, ?> process) {
            return String.join(
                    " ",
                    "process",
                    process.name(),
                    process.keySerializer().getFormat(),
                    process.recordSerializer().getFormat());
        }
        return operation.getClass().getSimpleName();
    }
}
