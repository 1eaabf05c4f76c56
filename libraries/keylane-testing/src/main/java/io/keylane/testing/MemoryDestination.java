package io.keylane.testing;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.ObjectCopier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects output as objects. A sink encodes only the index of each record, which then passes through checkpoints and
 * the publisher as any output does. The harness crashes all workers together, so no former writer needs fencing.
 */
final class MemoryDestination implements Destination {
    private record SinkRecord(int sinkIndex, Object value) {}

    private final List<SinkRecord> emittedRecords = new ArrayList<>();
    private final List<SinkRecord> publishedRecords = new ArrayList<>();
    private final Map<Integer, byte[]> progressByStream = new HashMap<>();

    <T> Sink<T> createSink(int sinkIndex) {
        return new Sink<>() {
            @Override
            public Destination getDestination() {
                return MemoryDestination.this;
            }

            @Override
            public void open() {}

            @Override
            public void encodeRecord(T record, ByteWriter writer) {
                writer.writeVarLong(emittedRecords.size());
                emittedRecords.add(new SinkRecord(sinkIndex, ObjectCopier.copyIfMutable(record)));
            }
        };
    }

    <T> List<T> selectRecords(IntPredicate sinkFilter, Class<T> recordClass) {
        return publishedRecords.stream()
                .filter(record -> sinkFilter.test(record.sinkIndex()) && recordClass.isInstance(record.value()))
                .map(record -> recordClass.cast(record.value()))
                .toList();
    }

    @Override
    public StreamWriter openStream(String jobInstanceId, int streamIndex) {
        return new StreamWriter() {
            @Override
            public byte @Nullable [] readProgress() {
                return progressByStream.get(streamIndex);
            }

            @Override
            public void publishRecords(EncodedRecords records, byte[] progress) {
                records.forEachRecord(reader -> publishedRecords.add(emittedRecords.get(reader.readVarInt())));
                progressByStream.put(streamIndex, progress);
            }

            @Override
            public void close() {}
        };
    }
}
