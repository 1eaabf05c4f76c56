package io.keylane.benchmarks.connector;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.files.JsonLinesSink;
import io.keylane.files.JsonLinesSource;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSink;
import io.keylane.kafka.KafkaSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * Publishes orders as JSON in one transaction, then reads them with a new reader, and checks them. The arguments are an
 * empty directory and, to include Kafka, the address of a broker.
 */
public final class ConnectorBenchmark {
    private static final JsonFormat<Order> FORMAT = JsonFormat.forClass(Order.class);
    private static final Order ORDER = Order.createOrder(2);
    private static final int WARM_UP_COUNT = 3;
    private static final int REPEAT_COUNT = 5;

    private record Connector(Sink<Order> sink, Source<Order> source) {}

    private ConnectorBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        for (int recordCount : new int[] {200_000, 100}) {
            timeConnector("files", recordCount, () -> createFileConnector(Path.of(arguments[0])));
            if (arguments.length > 1) {
                timeConnector("kafka", recordCount, () -> createKafkaConnector(arguments[1]));
            }
        }
    }

    private static void timeConnector(String name, int recordCount, Callable<Connector> factory) throws Exception {
        List<Double> writeMillis = new ArrayList<>();
        List<Double> readMillis = new ArrayList<>();
        for (int index = 0; index < WARM_UP_COUNT + REPEAT_COUNT; index++) {
            Connector connector = factory.call();
            writeMillis.add(timeSink(connector.sink(), recordCount));
            readMillis.add(timeSource(connector.source(), recordCount));
        }
        System.out.printf(
                "%s record_count=%d write_ms=%s read_ms=%s%n",
                name, recordCount, summarizeTimes(writeMillis), summarizeTimes(readMillis));
    }

    private static String summarizeTimes(List<Double> millis) {
        List<Double> sorted = millis.stream().skip(WARM_UP_COUNT).sorted().toList();
        return "%.1f (%.1f to %.1f)"
                .formatted(sorted.get(REPEAT_COUNT / 2), sorted.get(0), sorted.get(REPEAT_COUNT - 1));
    }

    private static Connector createFileConnector(Path parentDirectory) throws IOException {
        Path directory = Files.createTempDirectory(parentDirectory, "orders");
        return new Connector(JsonLinesSink.create(directory, FORMAT), JsonLinesSource.create(directory, FORMAT));
    }

    private static Connector createKafkaConnector(String address) throws InterruptedException, ExecutionException {
        String topic = "orders-" + UUID.randomUUID();
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
            admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
        }
        KafkaCluster cluster = KafkaCluster.builder(address).build();
        return new Connector(
                KafkaSink.create(cluster, topic, Order::name, Serializers.STRING, FORMAT),
                KafkaSource.builder(cluster, topic).build().decodeValues(FORMAT));
    }

    /** The time includes the encoding, but not the opening of the stream and its first, empty transaction. */
    private static double timeSink(Sink<Order> sink, int recordCount) {
        sink.open();
        try (StreamWriter writer =
                sink.getDestination().openStream(UUID.randomUUID().toString(), 0)) {
            writer.readProgress();
            writer.publishRecords(consumer -> {}, new byte[1]);
            long startNanos = System.nanoTime();
            ByteWriter outbox = new ByteWriter();
            for (int index = 0; index < recordCount; index++) {
                sink.encodeRecord(ORDER, outbox);
            }
            int recordBytes = outbox.getSize() / recordCount;
            writer.publishRecords(
                    consumer -> IntStream.range(0, recordCount)
                            .forEach(index -> consumer.accept(
                                    new ByteReader(outbox.getArray(), index * recordBytes, recordBytes))),
                    new byte[1]);
            return (System.nanoTime() - startNanos) / 1e6;
        }
    }

    /** The time includes the start of the reader, but not the discovery of partitions. */
    private static double timeSource(Source<Order> source, int recordCount) throws InterruptedException {
        List<PartitionOffset> partitions = source.discoverPartitions();
        source.setAlignment(ReaderAlignment.UNORDERED);
        OrderCounter counter = new OrderCounter();
        Semaphore wakeUps = new Semaphore(0);
        long startNanos = System.nanoTime();
        try (SourceReader<Order> reader = source.openReader(partitions, wakeUps::release)) {
            while (counter.orderCount < recordCount) {
                if (reader.pollRecords(counter, 128) == 0) {
                    wakeUps.acquire();
                }
            }
            return (System.nanoTime() - startNanos) / 1e6;
        }
    }

    private static final class OrderCounter implements SourceOutput<Order> {
        int orderCount;

        @Override
        public void emitRecord(int partition, long offset, Order order) {
            if (!order.equals(ORDER)) {
                throw new IllegalStateException(
                        "The record at offset=%d differs from the published one".formatted(offset));
            }
            orderCount++;
        }

        @Override
        public void advanceOffset(int partition, long nextOffset) {}

        @Override
        public void advanceWatermark(int partition, long watermarkMillis) {}

        @Override
        public void endPartition(int partition) {}
    }
}
