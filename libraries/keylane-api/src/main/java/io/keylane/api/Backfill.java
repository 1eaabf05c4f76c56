package io.keylane.api;

import io.keylane.api.connector.ReplaySource;
import io.keylane.api.connector.Source;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.api.rolling.RollingState;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records that a new rolling state has missed, beside the live input: a bounded history, and the live source from stated
 * offsets up to those at which the state was added. The state's values are incomplete until a checkpoint covers all of them.
 *
 * <pre>{@code
 * DataStream<Payment> payments = graph.readFrom("payments", topic);
 * DataStream<Payment> missed = Backfill.builder(payments, List.of(81_250L, 79_904L)).setHistory(files).readRecords(MERCHANTS);
 * }</pre>
 */
public final class Backfill<T> {
    private static final int DEFAULT_MAX_RATE = 5000;

    private final JobGraph graph;
    private final Operation.Read<T> live;
    private final List<Long> startOffsets;
    private @Nullable Source<T> history;
    private int maxRate = DEFAULT_MAX_RATE;

    private Backfill(JobGraph graph, Operation.Read<T> live, List<Long> startOffsets) {
        this.graph = graph;
        this.live = live;
        this.startOffsets = List.copyOf(startOffsets);
    }

    /**
     * @param liveRecords a result of {@link JobGraph#readFrom}
     * @param startOffsets for each of its partitions, the offset of the first record that the history lacks
     */
    @SuppressWarnings("unchecked") // The stream of a source has that source's records.
    public static <T> Backfill<T> builder(DataStream<T> liveRecords, List<Long> startOffsets) {
        if (!(liveRecords.getNode().operation() instanceof Operation.Read<?> read)) {
            throw new IllegalArgumentException(
                    "liveRecords must be the stream that readFrom returns, before any other step");
        } else if (startOffsets.isEmpty() || startOffsets.stream().anyMatch(offset -> offset < 0)) {
            throw new IllegalArgumentException(
                    "startOffsets=%s must have one offset of at least 0 per partition".formatted(startOffsets));
        }
        return new Backfill<>(liveRecords.getGraph(), (Operation.Read<T>) read, startOffsets);
    }

    /** Adds a bounded source with the records before the start offsets, in any order. */
    public Backfill<T> setHistory(Source<T> newHistory) {
        history = newHistory;
        return this;
    }

    /** Limits what each task reads from the history, and from the live source's past. The default is 5,000. */
    public Backfill<T> setMaxRate(int recordsPerSecond) {
        if (recordsPerSecond < 1) {
            throw new IllegalArgumentException("recordsPerSecond=%d must be at least 1".formatted(recordsPerSecond));
        }
        maxRate = recordsPerSecond;
        return this;
    }

    /**
     * Adds the sources {@code STATE-replay} and {@code STATE-history}. Their records must reach the operator of {@code state}
     * without {@code withEventTime}, and it must store each one in that state.
     */
    public DataStream<T> readRecords(RollingState<?> state) {
        String replayName = state.getName() + "-replay";
        String historyName = state.getName() + "-history";
        List<String> names = history == null ? List.of(replayName) : List.of(replayName, historyName);
        List<Long> offsets = graph.getInterceptor().interceptBackfillOffsets(live.name(), startOffsets);
        var options = new ReplaySource.Options(state, live.name(), names, offsets, maxRate);
        graph.reserveName(replayName);
        var read = new Operation.Read<>(replayName, new ReplaySource<>(live.source(), options));
        DataStream<T> replay = new DataStream<>(graph, graph.addNode(List.of(), read), null);
        return history == null ? replay : replay.union(graph.readFrom(historyName, history));
    }

    /** Refuses a backfill whose end would not imply a complete state. */
    static void checkGraph(JobGraph graph) {
        for (GraphNode node : graph.getNodes()) {
            if (node.operation() instanceof Operation.Read<?> read && read.source() instanceof ReplaySource<?> replay) {
                checkBackfill(graph, node, replay.getOptions());
            }
        }
    }

    static boolean isBackfilled(DataStream<?> stream) {
        return stream.getNode().keyedDepth() == 0
                && !stream.getGraph().listBackfills(stream.getNode()).isEmpty();
    }

    private static void checkBackfill(JobGraph graph, GraphNode replayNode, ReplaySource.Options options) {
        String prefix = "The backfill of state='%s' ".formatted(options.state().getName());
        List<GraphNode> consumers = graph.getKeyedOperators(1).stream()
                .filter(node -> node.findSourceIndexes().contains(replayNode.index()))
                .filter(node -> ((Operation.Process<?, ?, ?>) node.operation())
                        .states()
                        .containsAll(options.state().getStates()))
                .toList();
        if (graph.findEventTime(replayNode.index()) != null) {
            throw new IllegalArgumentException(
                    prefix + "must not pass withEventTime, which would hold back the job's watermark");
        } else if (consumers.size() != 1
                || !hasSource(graph, consumers.get(0).findSourceIndexes(), options.liveSourceName())) {
            throw new IllegalArgumentException(prefix
                    + "and source='%s' must both reach one operator that declares that state and follows no keyed operator"
                            .formatted(options.liveSourceName()));
        }
    }

    private static boolean hasSource(JobGraph graph, Set<Integer> nodeIndexes, String name) {
        return nodeIndexes.stream()
                .anyMatch(index -> graph.getNodes().get(index).operation() instanceof Operation.Read<?> read
                        && read.name().equals(name));
    }
}
