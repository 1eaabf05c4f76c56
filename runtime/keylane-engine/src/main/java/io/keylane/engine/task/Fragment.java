package io.keylane.engine.task;

import io.keylane.api.connector.Sink;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.keyed.OutboxTarget;
import io.keylane.engine.timer.OperatorWatermarks;
import java.util.function.BiConsumer;

/**
 * The part of a job with chained keyed operators that one {@link Task} runs. Fragment 0 has the sources, and fragment n the
 * keyed operators whose {@link GraphNode#keyedDepth} is n. Records for later fragments leave through the outbox.
 */
public interface Fragment {
    int getIndex();

    /** Returns the instance that all fragments of the task share. */
    OperatorWatermarks getWatermarks();

    /** Precedes the outputs of a source record. {@code sourceIndex} is the index of its graph node. */
    void beginSourceRecord(int sourceIndex, int partition, long offset);

    /** Returns the encoder of outbox records for the keyed {@code operator}, which belongs to a later fragment. */
    BiConsumer<Object, ByteWriter> createOperatorEncoder(GraphNode operator, OutboxTarget outboxTarget);

    BiConsumer<Object, ByteWriter> createSinkEncoder(Sink<Object> sink);

    /** Takes the outbox of the next drained epoch, and returns the outbox to stage in its position. */
    byte[] splitOutbox(byte[] outbox);

    /** Returns the {@link PendingBytes} of all records that the fragment has encoded for later fragments. */
    long getRoutedBytes();
}
