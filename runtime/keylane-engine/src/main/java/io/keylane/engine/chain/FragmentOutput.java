package io.keylane.engine.chain;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.Sink;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.keyed.Invocation;
import io.keylane.engine.keyed.OutboxTarget;
import io.keylane.engine.routing.ChunkRecordEncoder;
import io.keylane.engine.task.Fragment;
import io.keylane.engine.timer.OperatorWatermarks;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.message.ControlMessage;
import java.util.BitSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the outputs of one fragment to its outbox, so that they share the atomicity, the epoch and the byte budget of
 * their record's other effects. {@link FragmentRouter} reads them.
 *
 * <pre>
 * for a sink:     0, the sink's bytes
 * for a fragment:    fragment, origin of the cause (sized; empty for a timer), operator id and key of the cause (sized),
 *                 record in the format of chunks (sized), key hash (4)
 * </pre>
 */
final class FragmentOutput implements Fragment {
    static final int SINK_TAG = 0;

    private static final byte[] NO_LOCATION = {};

    private final int index;
    private final JobGraph graph;
    private final StateCatalog catalog;
    private final OperatorWatermarks watermarks;
    private final FragmentRouter router;
    private final ByteWriter sourceOrigin = new ByteWriter();
    private final ChunkRecordEncoder encoder = new ChunkRecordEncoder();

    /** The sources that one task reads, in an order that later operators must keep. */
    private final BitSet mergedSourceIndexes = new BitSet();

    private long mergedRecordCount;
    private int sourcePartition;
    private long sourceOffset;
    private long routedBytes;

    FragmentOutput(
            int index,
            JobGraph graph,
            ControlMessage.Assignment assignment,
            OperatorWatermarks watermarks,
            FragmentRouter router) {
        this.index = index;
        this.graph = graph;
        this.catalog = assignment.catalog();
        this.watermarks = watermarks;
        this.router = router;
        for (GraphNode node : graph.getNodes()) {
            if (node.operation() instanceof Operation.Read<?> read
                    && (read.source().isSequential()
                            || assignment.getAlignment(read.name()).isMerged())) {
                mergedSourceIndexes.set(node.index());
            }
        }
    }

    @Override
    public int getIndex() {
        return index;
    }

    @Override
    public OperatorWatermarks getWatermarks() {
        return watermarks;
    }

    @Override
    public void beginSourceRecord(int sourceIndex, int partition, long offset) {
        sourcePartition = partition;
        sourceOffset = offset;
        sourceOrigin.truncate(0);
        if (mergedSourceIndexes.get(sourceIndex)) {
            SourceOrderKeys.writePath(sourceOrigin, sourceIndex, 0, mergedRecordCount++);
        } else {
            SourceOrderKeys.writePath(sourceOrigin, sourceIndex, partition, offset);
        }
    }

    @Override
    @SuppressWarnings("unchecked")
    public BiConsumer<Object, ByteWriter> createOperatorEncoder(GraphNode operator, OutboxTarget outboxTarget) {
        var operation = catalog.bindKeySerializer((Operation.Process<Object, Object, Object>) operator.operation());
        int operatorIndex = graph.getKeyedOperators(operator.keyedDepth()).stream()
                .map(GraphNode::index)
                .toList()
                .indexOf(operator.index());
        boolean hasDeadLetters = graph.getNodes().stream().anyMatch(node -> node.findDeadLetterTag() != null);
        return (record, writer) -> {
            Invocation cause = index == 0 ? null : outboxTarget.getInvocation();
            writer.writeVarLong(operator.keyedDepth());
            writeCause(cause, writer);
            encoder.encodeKey(operation, record);
            encoder.encodeRecord(operation, record);
            if (hasDeadLetters) {
                encoder.checkReadable(operation);
            }
            int start = writer.beginSized();
            encoder.writeToChunk(
                    writer,
                    operatorIndex,
                    cause == null ? sourcePartition : cause.getPartition(),
                    cause == null ? sourceOffset : cause.getOffset());
            byte[] storedLocation = cause == null ? NO_LOCATION : cause.encodeStoredLocation();
            writer.writeSizedBytes(storedLocation, 0, storedLocation.length);
            writer.endSized(start);
            writer.writeInt(encoder.getKeyHash());
            routedBytes += PendingBytes.countRecords(1, writer.getSize() - start);
        };
    }

    @Override
    public BiConsumer<Object, ByteWriter> createSinkEncoder(Sink<Object> sink) {
        return (record, writer) -> {
            writer.writeVarLong(SINK_TAG);
            sink.encodeRecord(record, writer);
        };
    }

    @Override
    public long getRoutedBytes() {
        return routedBytes;
    }

    @Override
    public byte[] splitOutbox(byte[] outbox) {
        return router.splitOutbox(index, outbox);
    }

    private void writeCause(@Nullable Invocation cause, ByteWriter writer) {
        if (cause == null) {
            writer.writeSizedBytes(sourceOrigin.getArray(), 0, sourceOrigin.getSize());
            writer.writeVarLong(0);
        } else {
            byte[] origin = cause.getOrigin();
            writer.writeSizedBytes(origin, 0, origin.length);
            int start = writer.beginSized();
            cause.writeOperatorKey(writer);
            writer.endSized(start);
        }
    }
}
