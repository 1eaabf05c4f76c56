package io.keylane.transfer.state;

import static io.keylane.transfer.state.ExportedWatermarks.streamWatermarks;

import io.keylane.api.JobGraph;
import io.keylane.api.function.Timer;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.api.state.State;
import io.keylane.node.StartupException;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.OperatorConnections;
import io.keylane.protocol.OperatorConnections.LateConnection;
import io.keylane.protocol.OperatorTiming;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.state.ExportHeader.OperatorTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Computes the watermarks with which an imported job starts, and refuses those at which input or output would be late. */
public final class ImportedWatermarks {
    private final ExportHeader header;
    private final JobGraph graph;
    private final StateCatalog catalog;

    /** Whether the operators that the header does not list start without a watermark. */
    private final boolean isExtended;

    private final long minWatermark;
    private final JobWatermarks watermarks;

    /** @throws StartupException if the job's sources would be unread or late */
    public ImportedWatermarks(ExportHeader header, JobGraph graph, @Nullable Long maxWatermark) {
        this.header = header;
        this.graph = graph;
        catalog = StateCatalog.EMPTY.withSchemas(StateSchema.describeGraph(graph));
        minWatermark = Math.min(header.getMinWatermark(), Objects.requireNonNullElse(maxWatermark, Long.MAX_VALUE));
        List<SourcePosition> positions = header.toPositions(minWatermark);
        isExtended = new OperatorChanges(header, graph).needsCatchUp(positions, minWatermark);

        long[] keyGroupWatermarks = ExportedWatermarks.readKeyGroupWatermarks(header);
        EventTimeState eventTime =
                ExportedWatermarks.addCleanupWatermarks(header, graph, ExportedWatermarks.readEventTime(header));
        if (isExtended) {
            eventTime = eventTime.keepWatermarks(header.listDeclaredOperators(), keyGroupWatermarks);
            Arrays.fill(keyGroupWatermarks, Long.MIN_VALUE);
        }
        var exported = new JobWatermarks(positions, keyGroupWatermarks, eventTime);
        watermarks = maxWatermark == null ? exported : exported.lowerWatermarks(maxWatermark, catalog);

        if (header.keyGroupCount() == null
                && !watermarks.eventTime().operators().isEmpty()) {
            throw new StartupException(
                    "The header needs a key_group_count, because operator='%s' has its own watermarks"
                            .formatted(watermarks.eventTime().operators().get(0).operator()));
        }
        if (maxWatermark == null && header.watermarkChecksum() == null) {
            checkCleanupWatermarks();
        }
        if (minWatermark >= Timer.END_OF_INPUT_MILLIS) {
            checkUnreadInput();
        }
    }

    /** Has one key group if the header has no key group count. */
    public JobWatermarks getWatermarks() {
        return watermarks;
    }

    /** @throws StartupException if the output on a connection that the header does not record would be late */
    public void checkConnections() {
        LateConnection connection = findLateConnection();
        if (connection != null) {
            long inputDelayMillis = Objects.requireNonNull(catalog.findTiming(connection.consumer()))
                    .inputDelayMillis();
            throw new StartupException(
                    ("%s. Send that output to an operator with a new name, or pass --lower-watermark=%d, after which windows"
                                    + " that have fired can fire again")
                            .formatted(connection.describeCause(), connection.outputWatermark() + inputDelayMillis));
        }
    }

    @Nullable
    LateConnection findLateConnection() {
        List<StateSchema> stored = new ArrayList<>();
        for (String name : catalog.listOperators()) {
            OperatorTime operator = header.findOperator(name);
            if (operator != null || !isExtended) {
                Map<String, Long> predecessors = operator == null ? null : operator.predecessors();
                var timing = new OperatorTiming(0, true, Objects.requireNonNullElse(predecessors, Map.of()));
                stored.add(
                        new StateSchema(name, "", StateSchema.Kind.TIMERS, "", "", "", State.NO_EXPIRY, false, timing));
            }
        }
        return new OperatorConnections(new StateCatalog(stored), watermarks.fillMissingWatermarks(minWatermark))
                .findLateConnection(catalog);
    }

    /** A cleanup watermark exceeds its operator's watermark by at most 1 ms, between two timers of one time. */
    private void checkCleanupWatermarks() {
        long keyGroupWatermark =
                streamWatermarks(header.keyGroupWatermarks()).reduce(header.getMinWatermark(), Math::max);
        for (OperatorTime operator : header.listOperators()) {
            long watermark = streamWatermarks(operator.watermarks()).reduce(keyGroupWatermark, Math::max);
            long cleanupWatermark =
                    streamWatermarks(operator.cleanupWatermarks()).max().orElse(Long.MIN_VALUE);
            if (cleanupWatermark > watermark && cleanupWatermark - 1 > watermark) {
                throw new StartupException(
                        ("The cleanup_watermarks of operator='%s' reach %d, above its watermark=%d, so timely records would be"
                                        + " late. To open those windows again, pass --lower-watermark")
                                .formatted(operator.getName(), cleanupWatermark, watermark));
            }
        }
    }

    /** Refuses input for a job at the end of input. */
    private void checkUnreadInput() {
        if (header.listOffsets().stream().anyMatch(offset -> offset.watermark() == null)) {
            throw createFinishedJobException(
                    "An element of source_offsets has no watermark", "none of its records would be read");
        }
        Map<String, Boolean> hasEndedBySource = watermarks.positions().stream()
                .collect(Collectors.toMap(SourcePosition::source, SourcePosition::hasEnded, Boolean::logicalAnd));
        for (GraphNode node : graph.getNodes()) {
            if (node.operation() instanceof Operation.Process<?, ?, ?> process
                    && (!isExtended || header.listDeclaredOperators().contains(process.name()))) {
                // As after an upgrade, an operator that keeps late records can process the records of an added source.
                boolean acceptsAddedSource = !process.function().dropsLateRecords();
                for (String source : listSources(graph, node)) {
                    if (!hasEndedBySource.getOrDefault(source, acceptsAddedSource)) {
                        throw createFinishedJobException(
                                "source='%s' has not ended in source_offsets".formatted(source),
                                "all its records would be late for operator='%s'".formatted(process.name()));
                    }
                }
            }
        }
    }

    /** Returns the names of the sources from which the records of {@code node} derive. */
    static List<String> listSources(JobGraph graph, GraphNode node) {
        return node.findSourceIndexes().stream()
                .map(index -> ((Operation.Read<?>) graph.getNodes().get(index).operation()).name())
                .toList();
    }

    private StartupException createFinishedJobException(String cause, String effect) {
        return new StartupException(
                ("%s, but min_watermark=%d is the end of input of a finished job, so %s. To continue, pass --lower-watermark"
                                + " with a time such as expiry_limit=%s. Windows that have fired can then fire again")
                        .formatted(cause, header.minWatermark(), effect, header.expiryLimit()));
    }
}
