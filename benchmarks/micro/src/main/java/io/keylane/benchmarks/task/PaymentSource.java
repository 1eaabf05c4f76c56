package io.keylane.benchmarks.task;

import fraudchecker.workload.EventGenerator;
import fraudchecker.workload.Workload;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.protocol.format.KeyGroups;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The checker's events in memory, with one partition per task. */
final class PaymentSource implements Source<ConsumerRecord<byte[], byte[]>> {
    private final EventGenerator generator;
    private final List<PartitionReader> readers;
    private long eventCount;

    PaymentSource(Workload workload, int partitionCount) {
        generator = new EventGenerator(workload);
        readers = Stream.generate(PartitionReader::new).limit(partitionCount).toList();
    }

    void appendEvents(long count) {
        for (long endIndex = eventCount + count; eventCount < endIndex; eventCount++) {
            byte[] key = generator.getCardId(eventCount).getBytes(StandardCharsets.UTF_8);
            int partition = KeyGroups.getKeyGroup(key, readers.size());
            PartitionReader reader = readers.get(partition);
            reader.records.addLast(new ConsumerRecord<>(
                    "payments", partition, reader.endOffset++, key, generator.generateValue(eventCount)));
        }
        readers.forEach(reader -> reader.wakeUp.run());
    }

    @Override
    public List<PartitionOffset> discoverPartitions() {
        return IntStream.range(0, readers.size())
                .mapToObj(partition -> new PartitionOffset(partition, "", 0))
                .toList();
    }

    @Override
    public SourceReader<ConsumerRecord<byte[], byte[]>> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
        PartitionReader reader = readers.get(partitions.get(0).partition());
        reader.wakeUp = wakeUp;
        return reader;
    }

    private static final class PartitionReader implements SourceReader<ConsumerRecord<byte[], byte[]>> {
        final ArrayDeque<ConsumerRecord<byte[], byte[]>> records = new ArrayDeque<>();
        Runnable wakeUp = () -> {};
        long endOffset;

        @Override
        public int pollRecords(SourceOutput<ConsumerRecord<byte[], byte[]>> output, int maxRecordCount) {
            int recordCount = Math.min(maxRecordCount, records.size());
            for (int index = 0; index < recordCount; index++) {
                ConsumerRecord<byte[], byte[]> record = records.removeFirst();
                output.emitRecord(record.partition(), record.offset(), record);
            }
            return recordCount;
        }

        @Override
        public void close() {}
    }
}
