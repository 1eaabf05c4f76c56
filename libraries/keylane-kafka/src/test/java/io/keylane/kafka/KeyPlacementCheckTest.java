package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.ToIntFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeyPlacementCheckTest {
    private static final int PARTITION_COUNT = 6;

    private final KeyPlacementCheck check = new KeyPlacementCheck(PARTITION_COUNT);

    @ParameterizedTest
    @EnumSource
    void findsNoMoveWithoutAddition(KeyPlacement placement) {
        addRecords(10, hashes -> placement.selectPartition(hashes, PARTITION_COUNT));

        assertThat(check.getMaxMovedTimeMillis()).isEqualTo(Long.MIN_VALUE);
    }

    @ParameterizedTest
    @EnumSource
    void findsLastRecordBeforeAddition(KeyPlacement placement) {
        addRecords(30, hashes -> placement.selectPartition(hashes, PARTITION_COUNT));
        addRecords(10, hashes -> placement.selectPartition(hashes, 1));
        addRecords(20, hashes -> placement.selectPartition(hashes, 4));

        assertThat(check.getMaxMovedTimeMillis()).isEqualTo(20);
    }

    @Test
    void trustsNoRecordOfMixedPartitioners() {
        for (KeyPlacement placement : KeyPlacement.values()) {
            addRecords(10, hashes -> placement.selectPartition(hashes, PARTITION_COUNT));
        }

        assertThat(check.getMaxMovedTimeMillis()).isEqualTo(Long.MAX_VALUE);
    }

    private void addRecords(long timeMillis, ToIntFunction<Long> selectPartition) {
        for (int index = 0; index < 50; index++) {
            byte[] key = ("rule-" + index).getBytes(UTF_8);
            int partition = selectPartition.applyAsInt(KeyPlacement.computeHashes(key));
            check.addRecord(new ConsumerRecord<>("rules", partition, index, key, key), timeMillis);
        }
    }
}
