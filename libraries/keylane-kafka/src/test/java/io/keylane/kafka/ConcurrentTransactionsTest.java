package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.StreamWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A transaction that starts before the broker has completed the previous one. */
class ConcurrentTransactionsTest {
    private static final int MIN_TRANSACTION_COUNT = 50;
    private static final int RECORDS_PER_TRANSACTION = 20;

    @Test
    @Timeout(120)
    void publishesInOrderAndOnceWhenBrokerRefusesFirstBatches(@TempDir Path directory) throws Exception {
        // The broker returns CONCURRENT_TRANSACTIONS at once, instead of retrying for 100 ms.
        var brokerProperties = Map.of("add.partitions.to.txn.retry.backoff.max.ms", "0");
        try (TestBroker broker = new TestBroker(directory, null, brokerProperties)) {
            broker.createTopic("output", Map.of());
            KafkaCluster cluster = KafkaCluster.builder(broker.getAddress())
                    .setProperty("producer.batch.size", "100")
                    .build();
            KafkaSink<String> sink = KafkaSink.create(cluster, "output", (text, writer) -> writer.writeValue(text));
            sink.open();
            List<String> expectedValues = new ArrayList<>();

            try (StreamWriter writer = sink.getDestination().openStream("job", 0)) {
                while (expectedValues.size() < MIN_TRANSACTION_COUNT * RECORDS_PER_TRANSACTION
                        || !hasBrokerReturned("CONCURRENT_TRANSACTIONS")) {
                    List<String> values = IntStream.range(0, RECORDS_PER_TRANSACTION)
                            .mapToObj(index -> Integer.toString(expectedValues.size() + index))
                            .toList();
                    // A transaction without output returns before its marker is written.
                    TestOutput.publishRecords(sink, writer, List.of());
                    TestOutput.publishRecords(sink, writer, values);
                    expectedValues.addAll(values);
                }
                TestOutput.publishRecords(sink, writer, List.of("last"));
                expectedValues.add("last");
            }

            assertThat(hasBrokerReturned("OUT_OF_ORDER_SEQUENCE_NUMBER")).isFalse();
            KafkaSource source = KafkaSource.builder(cluster, "output").build();
            try (TestReader reader = new TestReader(source, source.discoverPartitions())) {
                assertThat(reader.readThrough("last")).isEqualTo(expectedValues);
            }
        }
    }

    /** The broker registers an error's meter when it first returns that error. */
    private static boolean hasBrokerReturned(String errorName) throws JMException {
        return ManagementFactory.getPlatformMBeanServer()
                .isRegistered(new ObjectName(
                        "kafka.network:type=RequestMetrics,name=ErrorsPerSec,request=Produce,error=" + errorName));
    }
}
