package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reader whose task can hold its checkpoint, after the first partition check. */
class EarlyReadTest extends BrokerFixture {
    private final AddedPartitionTest.ManualAlignment alignment = new AddedPartitionTest.ManualAlignment(List.of(1));
    private TestReader reader;

    @BeforeEach
    void readBeforeCheck() throws Exception {
        source = KafkaSource.builder(
                        createClusterBuilder(broker.getProxy().getAddress()).build(), topic)
                .build();
        reader = new TestReader(source, source.discoverPartitions(), alignment);
        reader.acceptsHolds = true;
        produceValue("a");
        reader.readThrough("a");
        assertThat(reader.holds).as("before the first check").isEmpty();
    }

    @AfterEach
    void closeReader() {
        broker.getProxy().setRequestDelay(apiKey -> 0);
        reader.close();
    }

    @Test
    void emitsRecordBeforeItsCheckAndHoldsCheckpointUntilThen() throws Exception {
        readWithDelayedCheck(500);
        assertThat(reader.holds).hasSize(1).noneMatch(BooleanSupplier::getAsBoolean);

        reader.awaitHolds();
    }

    @Test
    void failsHoldAndWithholdsLaterRecordsAfterAddition() throws Exception {
        readWithDelayedCheck(3000);
        broker.setPartitionCount(topic, 2);
        produceValue("c");

        assertThatThrownBy(reader::awaitHolds).hasMessageContaining("has more than 1 partitions");
        reader.awaitEndOffset(3);
        assertThat(alignment.hasAddedPartitions).isTrue();
        assertThat(reader.readAvailableRecords()).isEmpty();
    }

    @Test
    void failsHoldWithoutAnswer() throws Exception {
        readWithDelayedCheck(10_000);

        assertThatThrownBy(reader::awaitHolds)
                .isExactlyInstanceOf(KafkaException.class)
                .hasMessageContaining("was not confirmed");
    }

    @Test
    void keepsHoldThroughPauseOfTask() throws Exception {
        readWithDelayedCheck(5000);
        assertThat(reader.holds).noneMatch(BooleanSupplier::getAsBoolean);
        Thread.sleep(4200);
        // The delays of a connection's requests would add up.
        broker.getProxy().setRequestDelay(apiKey -> 0);

        reader.awaitHolds();
    }

    private void readWithDelayedCheck(long delayMillis) throws Exception {
        broker.getProxy().setRequestDelay(apiKey -> apiKey == ApiKeys.LIST_OFFSETS ? delayMillis : 0);
        produceValue("b");
        reader.readThrough("b");
    }

    private void produceValue(String value) throws Exception {
        broker.produceRecords(List.of(new ProducerRecord<>(topic, 0, "key", value)));
    }
}
