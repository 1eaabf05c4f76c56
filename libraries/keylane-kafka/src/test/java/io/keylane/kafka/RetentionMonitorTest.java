package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class RetentionMonitorTest extends BrokerFixture {
    private static final int SEGMENT_BYTES = 1 << 20;

    @Test
    void findsWholeOldestSegmentIfLaterRecordsAreLarger() throws Exception {
        topic += "-sized";
        broker.createTopic(new NewTopic(topic, 1, (short) 1)
                .configs(Map.of(
                        "retention.ms", "-1",
                        "segment.bytes", Integer.toString(SEGMENT_BYTES),
                        "retention.bytes", Integer.toString(3 * SEGMENT_BYTES))));
        broker.produceRecords(Collections.nCopies(900, new ProducerRecord<>(topic, "x".repeat(1000))));
        broker.produceRecords(Collections.nCopies(200, new ProducerRecord<>(topic, "x".repeat(10_000))));
        var monitor = new RetentionMonitor(new Fetcher.Topic(cluster.getProperties(), topic, ""), 1, () -> {});
        while (!monitor.isExpiring(0, 899, Long.MAX_VALUE)) {
            monitor.requestLookup();
            Thread.sleep(10);
        }

        assertThat(monitor.isExpiring(0, 0, Long.MAX_VALUE)).isTrue();
        assertThat(monitor.isExpiring(0, 1099, Long.MAX_VALUE)).isFalse();
    }
}
