package io.keylane.api;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.ReplaySource;
import io.keylane.api.connector.Source;
import io.keylane.api.function.SideOutput;
import io.keylane.api.graph.GraphInterceptor;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.KeyedDepths;
import io.keylane.api.graph.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The sources, operators and sinks of a job. */
public final class JobGraph {
    public static final Duration DEFAULT_MAX_EVENT_TIME_LEAD = Duration.ofMinutes(10);

    private final List<GraphNode> nodes = new ArrayList<>();
    private final Set<String> names = new HashSet<>();
    private final Set<String> confirmedRemovals = new TreeSet<>();
    private final List<Destination> destinations = new ArrayList<>();
    private final List<BroadcastState<?, ?>> broadcastStates = new ArrayList<>();
    private @Nullable List<GraphNode> finalNodes;
    private GraphInterceptor interceptor = GraphInterceptor.NONE;
    private Duration maxEventTimeLead = DEFAULT_MAX_EVENT_TIME_LEAD;
    private @Nullable Duration maxWatermarkDrift;
    private Set<String> postponedSources = Set.of();
    private Set<String> missingSources = Set.of();

    /** The arguments of {@link #listMissingSources}. */
    private final Set<String> sourcePrefixes = new HashSet<>();

    /** Returns the graph that {@code job} defines for {@code arguments}. */
    public static JobGraph buildGraph(Job job, List<String> arguments) {
        return buildGraph(job, arguments, Set.of());
    }

    /** Likewise, but {@link #isSourcePostponed} holds for {@code postponedSources}. */
    public static JobGraph buildGraph(Job job, List<String> arguments, Set<String> postponedSources) {
        return buildGraph(job, arguments, postponedSources, Set.of());
    }

    /** Likewise, and {@link #listMissingSources} returns {@code missingSources}. */
    public static JobGraph buildGraph(
            Job job, List<String> arguments, Set<String> postponedSources, Set<String> missingSources) {
        JobGraph graph = new JobGraph();
        graph.missingSources = Set.copyOf(missingSources);
        graph.postponedSources = Set.copyOf(postponedSources);
        if (!missingSources.isEmpty()) {
            graph.sourcePrefixes.addAll(buildGraph(job, arguments).sourcePrefixes);
        }
        job.defineGraph(graph, List.copyOf(arguments));
        if (graph.nodes.isEmpty()) {
            throw new IllegalArgumentException("Job '%s' has no source".formatted(job.getName()));
        }
        graph.nodes.forEach(graph::checkDeadLettersConsumed);
        Backfill.checkGraph(graph);
        return graph;
    }

    private void checkDeadLettersConsumed(GraphNode node) {
        SideOutput<?> tag = node.findDeadLetterTag();
        if (tag != null && !isConsumed(node, tag)) {
            String producer = node.operation() instanceof Operation.Process<?, ?, ?> process
                    ? "operator '%s'".formatted(process.name())
                    : "withDeadLetters";
            throw new IllegalArgumentException(
                    ("The dead letters of tag='%s' reach no sink or keyed operator, and would be lost."
                                    + " Call getSideOutput(tag) on the stream that %s returns, and write the result to a sink")
                            .formatted(tag.name(), producer));
        }
    }

    /** Returns whether {@code tag}, or any output of {@code node} if that is null, leads to a sink or keyed operator. */
    private boolean isConsumed(GraphNode node, @Nullable SideOutput<?> tag) {
        return listConsumers(node, tag).stream()
                .anyMatch(child -> child.operation() instanceof Operation.Write
                        || child.operation() instanceof Operation.Process
                        || isConsumed(child, null));
    }

    /** Returns the consumers of {@code tag}, or those of all outputs of {@code node} if it is null. */
    public List<GraphNode> listConsumers(GraphNode node, @Nullable SideOutput<?> tag) {
        return getNodes().stream()
                .filter(child -> child.inputs().stream()
                        .anyMatch(input -> input.node().index() == node.index()
                                && (tag == null || tag.equals(input.sideOutput()))))
                .toList();
    }

    /** Adds a source. {@code name} identifies its offsets in checkpoints. */
    public <T> DataStream<T> readFrom(String name, Source<T> source) {
        reserveName(name);
        return new DataStream<>(
                this, addNode(List.of(), new Operation.Read<>(name, interceptor.interceptSource(name, source))), null);
    }

    /**
     * Returns whether this worker joins others that lack the source {@code name}. Code that derives sources from the current state of
     * another system, as for a topic pattern, must then omit it.
     */
    public boolean isSourcePostponed(String name) {
        return postponedSources.contains(name);
    }

    /**
     * Returns the sources that the job's last workers had and that this graph still lacks, while a command replays their exchange log. Code
     * that derives sources from the current state of another system must add its own. They are not read, so their input need not exist.
     * A source belongs to the longest {@code prefix} of its name that the job passes.
     */
    public List<String> listMissingSources(String prefix) {
        sourcePrefixes.add(prefix);
        List<String> addedNames = listSourceNames();
        return missingSources.stream()
                .filter(name -> name.startsWith(prefix) && !addedNames.contains(name))
                .filter(name -> sourcePrefixes.stream()
                        .noneMatch(other -> other.length() > prefix.length() && name.startsWith(other)))
                .sorted()
                .toList();
    }

    /** Adds a table that each worker holds completely, and that any keyed function can read as of a time. */
    public <K extends Comparable<? super K>, V> BroadcastState<K, V> broadcast(
            String name, BroadcastSource<?, K, V> source) {
        reserveName(name);
        var state = new BroadcastState<>(name, broadcastStates.size(), interceptor.interceptBroadcast(name, source));
        broadcastStates.add(state);
        return state;
    }

    public List<BroadcastState<?, ?>> getBroadcastStates() {
        return List.copyOf(broadcastStates);
    }

    /**
     * Sets how far an event time may be ahead of the worker's clock and still advance the watermark. A later record is
     * processed and counted. Only input with simulated times needs more than the default of 10 minutes.
     */
    public void setMaxEventTimeLead(Duration lead) {
        if (lead.isNegative()) {
            throw new IllegalArgumentException("lead=%s must not be negative".formatted(lead));
        }
        maxEventTimeLead = lead;
    }

    /**
     * Pauses each partition whose watermark is more than {@code drift} ahead of the job's. That bounds the state that waits for the
     * watermark in a backfill. It is off by default, because a silent partition without an idle timeout then stops all input, and event
     * time advances by at most {@code drift} per exchange of watermarks. See journal/backfill.md.
     */
    public void setMaxWatermarkDrift(Duration drift) {
        if (drift.isNegative()) {
            throw new IllegalArgumentException("drift=%s must not be negative".formatted(drift));
        }
        maxWatermarkDrift = drift;
    }

    public @Nullable Duration getMaxWatermarkDrift() {
        return maxWatermarkDrift;
    }

    /** Saturates at {@link Long#MAX_VALUE}. */
    public long getMaxEventTimeLeadMillis() {
        return TimeUnit.MILLISECONDS.convert(maxEventTimeLead);
    }

    /**
     * Confirms that this version may lack something that the stored job has. Otherwise it is refused, since an accidental
     * change of a name would lose state or repeat input.
     *
     * @param name that of a source or an operator, or {@code OPERATOR/STATE}
     */
    public void confirmRemoval(String name) {
        confirmedRemovals.add(name);
    }

    public List<String> getConfirmedRemovals() {
        return List.copyOf(confirmedRemovals);
    }

    /** Returns all nodes, each after its input. */
    public List<GraphNode> getNodes() {
        List<GraphNode> result = finalNodes;
        if (result == null) {
            result = KeyedDepths.assignDepths(nodes);
            finalNodes = result;
        }
        return result;
    }

    /** Returns the operations of one type, in the order of their nodes. */
    public <T extends Operation> List<T> getOperations(Class<T> type) {
        return nodes.stream()
                .map(GraphNode::operation)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    /** Returns the backfills whose records reach {@code node}. */
    public List<ReplaySource.Options> listBackfills(GraphNode node) {
        List<ReplaySource.Options> backfills = new ArrayList<>();
        for (int index : node.findSourceIndexes()) {
            if (nodes.get(index).operation() instanceof Operation.Read<?> read
                    && read.source() instanceof ReplaySource<?> replay) {
                backfills.add(replay.getOptions());
            }
        }
        return backfills;
    }

    public List<String> listSourceNames() {
        return getOperations(Operation.Read.class).stream()
                .map(read -> read.name())
                .toList();
    }

    /** Returns the nodes of the keyed operators with one {@link GraphNode#keyedDepth}, in order. */
    public List<GraphNode> getKeyedOperators(int keyedDepth) {
        return getNodes().stream()
                .filter(node -> node.operation() instanceof Operation.Process && node.keyedDepth() == keyedDepth)
                .toList();
    }

    /** Returns by how much the watermark of the next depth trails that of {@code keyedDepth}. */
    public long getOutputDelayMillis(int keyedDepth) {
        return Math.max(0, getInputDelayMillis(keyedDepth + 1) - getInputDelayMillis(keyedDepth));
    }

    private long getInputDelayMillis(int keyedDepth) {
        return getKeyedOperators(keyedDepth).stream()
                .mapToLong(GraphNode::inputDelayMillis)
                .max()
                .orElse(0);
    }

    /** Returns what derives the watermarks of the source node with {@code sourceIndex}, or null if it has none. */
    public Operation.@Nullable EventTime<?> findEventTime(int sourceIndex) {
        for (GraphNode node : nodes) {
            if (node.operation() instanceof Operation.EventTime<?> eventTime
                    && node.findSourceIndexes().contains(sourceIndex)) {
                return eventTime;
            }
        }
        return null;
    }

    /** Returns the distinct destinations of the sinks, in the order of their first use. */
    public List<Destination> getDestinations() {
        return List.copyOf(destinations);
    }

    /** Makes {@code newInterceptor} see each source, sink and keyed function that is added from now on. */
    public void setInterceptor(GraphInterceptor newInterceptor) {
        interceptor = newInterceptor;
    }

    GraphInterceptor getInterceptor() {
        return interceptor;
    }

    GraphNode addNode(List<GraphNode.Edge> inputs, Operation operation) {
        int inputDepth = inputs.stream()
                .mapToInt(input -> input.node().keyedDepth())
                .max()
                .orElse(0);
        GraphNode node = new GraphNode(
                nodes.size(),
                inputs,
                operation,
                operation instanceof Operation.Process ? inputDepth + 1 : inputDepth,
                0);
        nodes.add(node);
        finalNodes = null;
        return node;
    }

    void reserveName(String name) {
        if (name.isEmpty() || !names.add(name)) {
            throw new IllegalArgumentException(
                    "Source and operator names must be non-empty and unique: name='%s'".formatted(name));
        }
    }

    void addDestination(Destination destination) {
        int index = destinations.indexOf(destination);
        if (index < 0) {
            destinations.add(destination);
        } else {
            destinations.set(index, destinations.get(index).mergeWith(destination));
        }
    }
}
