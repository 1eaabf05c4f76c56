package io.keylane.transfer.edit;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.protocol.MissedInput.Backfill;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.state.ErasureRequest;
import java.util.List;
import java.util.stream.Stream;

/** Finds the backfills that may still pass earlier records of the keys of {@code request} to one of its targets. Results are source names. */
record UnfinishedBackfills(ErasureRequest request) {
    /** Returns the sources that have unread input at {@code positions}. */
    List<String> listSources(StateCatalog catalog, List<SourcePosition> positions) {
        return streamSources(catalog)
                .filter(source -> positions.stream()
                        .anyMatch(position ->
                                position.source().equals(source) && !position.hasEnded() && !position.isRemoved()))
                .toList();
    }

    /** Returns the sources that may add entries after {@code start}. That includes those that {@code current} or the command's graph adds. */
    List<String> listSourcesSince(PinnedCheckpoint start, StateCatalog current) {
        List<String> startedSources = streamSources(start.catalog()).toList();
        var declared = new StateCatalog(StateSchema.describeGraph(request.graph()));
        return Stream.concat(
                        listSources(start.catalog(), start.positions()).stream(),
                        Stream.concat(streamSources(current), streamSources(declared))
                                .filter(source -> !startedSources.contains(source)))
                .distinct()
                .toList();
    }

    private Stream<String> streamSources(StateCatalog catalog) {
        return catalog.listBackfills().stream()
                .map(Backfill::sources)
                .flatMap(List::stream)
                .filter(this::mayReachTarget);
    }

    /** Another version of the job has a source that the graph lacks, and may pass its records to any operator. */
    private boolean mayReachTarget(String source) {
        JobGraph graph = request.graph();
        return !graph.listSourceNames().contains(source)
                || graph.getNodes().stream()
                        .filter(this::isTarget)
                        .flatMap(node -> node.findSourceIndexes().stream())
                        .anyMatch(index -> graph.getNodes().get(index).operation() instanceof Operation.Read<?> read
                                && read.name().equals(source));
    }

    private boolean isTarget(GraphNode node) {
        return node.operation() instanceof Operation.Process<?, ?, ?> process
                && request.changesOperator(process.name());
    }
}
