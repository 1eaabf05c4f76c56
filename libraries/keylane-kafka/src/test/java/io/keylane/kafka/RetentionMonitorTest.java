package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.testsupport.KnownIssue;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class RetentionMonitorTest extends BrokerFixture {
    private static final int SEGMENT_BYTES = 1 << 20;

    @KnownIssue("The margin of retention.bytes is a fraction of the offsets, whatever the sizes of their records.")
    @Test
    void failsToFindWholeOldestSegmentIfLaterRecordsAreLarger() throws Exception {
        topic += "-sized";
        broker.createTopic(new NewTopic(topic, 1, (short) 1)
                .configs(Map.of(
                        "retention.ms", "-1",
                        "segment.bytes", Integer.toString(SEGMENT_BYTES),
                        "retention.bytes", Integer.toString(3 * SEGMENT_BYTES))));
        broker.produceRecords(Collections.nCopies(900, new ProducerRecord<>(topic, "x".repeat(1000))));
        broker.produceRecords(Collections.nCopies(200, new ProducerRecord<>(topic, "x".repeat(10_000))));
        var answer = new CountDownLatch(1);
        var monitor = new RetentionMonitor(new Fetcher.Topic(cluster.getProperties(), topic, ""), 1, answer::countDown);
        monitor.requestLookup();
        answer.await();

        assertThat(monitor.isExpiring(0, 0, Long.MAX_VALUE)).isTrue();
        boolean isExpiring = monitor.isExpiring(0, 899, Long.MAX_VALUE);
        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(isExpiring).isTrue());
    }
}
