package fraudchecker.workload;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import fraudchecker.model.Payment;
import fraudchecker.util.Utf8;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WorkloadVariantsTest {
    @Test
    void movesHotKeysInEachPeriod() {
        EventGenerator generator = new EventGenerator(Workload.parseProperties(Map.of(
                "preload",
                1,
                "hot_card_share",
                0.2,
                "hot_merchant_share",
                0.2,
                "hot_key_period_events",
                20_000,
                "capture_share",
                0,
                "refund_share",
                0)));
        List<String> suffixes = List.of("", "-1", "-2");
        for (int period = 0; period < suffixes.size(); period++) {
            String suffix = suffixes.get(period);
            long startIndex = 10_000 + period * 20_000L;
            List<Payment> payments = LongStream.range(startIndex, startIndex + 20_000)
                    .mapToObj(generator::generatePayment)
                    .toList();
            assertEquals(
                    4000,
                    (double) payments.stream()
                            .map(Payment::cardId)
                            .filter(("card-hot" + suffix)::equals)
                            .count(),
                    200.0);
            assertEquals(
                    4000,
                    (double) payments.stream()
                            .map(Payment::merchantId)
                            .filter(("merchant-hot" + suffix)::equals)
                            .count(),
                    200.0);
        }
    }

    @Test
    void jumpsAfterConfiguredMeasuredEvents() {
        EventGenerator generator = new EventGenerator(Workload.parseProperties(
                Map.of("preload", 1, "event_time_rate", 1000, "time_jump_after_events", 500, "time_jump_ms", 60_000)));
        assertEquals(10_499, generator.getNominalTime(10_499) - generator.getNominalTime(0));
        assertEquals(60_001, generator.getNominalTime(10_500) - generator.getNominalTime(10_499));
    }

    @Test
    void partitionsByUnsignedCrc32() {
        Workload workload = Workload.parseProperties(Map.of("partitioner", "crc32", "partitions", 1000));
        // The check value of CRC-32 is 0xcbf43926, or 3,421,780,262.
        assertEquals(262, workload.computePartition(Utf8.encodeText("123456789")));
    }

    @Test
    void rejectsUnknownPartitioner() {
        assertThrows(IllegalArgumentException.class, () -> Workload.parseProperties(Map.of("partitioner", "random")));
    }
}
