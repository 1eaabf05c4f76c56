package fraudchecker.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import fraudchecker.model.PartitionModel;
import fraudchecker.util.Utf8;
import fraudchecker.workload.EventGenerator;
import fraudchecker.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatermarkCurveTest {
    @ParameterizedTest
    @ValueSource(strings = {"murmur2", "crc32"})
    void findsEventThatRaisesWatermarkOfModel(String partitioner) {
        Workload workload = Workload.parseProperties(Map.of(
                "events",
                30_000,
                "invalid_share",
                0.05,
                "hold-timeout-ms",
                3000,
                "partitioner",
                partitioner,
                "time_jump_after_events",
                20_000,
                "time_jump_ms",
                60_000));
        EventGenerator generator = new EventGenerator(workload);
        WatermarkCurve curve = new WatermarkCurve(workload, 0, workload.eventCount());
        List<PartitionModel> models = IntStream.range(0, workload.partitionCount())
                .mapToObj(partition -> new PartitionModel(workload.job(), partition, (score, deterministic) -> {}))
                .toList();
        long watermark = Long.MIN_VALUE;
        int advanceCount = 0;
        for (long index = 0; index < workload.eventCount(); index++) {
            byte[] key = Utf8.encodeText(generator.getCardId(index));
            models.get(workload.computePartition(key))
                    .applyRecord(index, generator.hasNullKey(index) ? null : key, generator.generateValue(index));
            long newWatermark = models.stream()
                    .mapToLong(PartitionModel::getWatermark)
                    .min()
                    .orElseThrow();
            if (newWatermark > watermark) {
                assertEquals(index, curve.findTriggerIndex(watermark + 1));
                assertEquals(index, curve.findTriggerIndex(newWatermark));
                watermark = newWatermark;
                advanceCount++;
            }
        }
        assertTrue(advanceCount > 100, "advanceCount=" + advanceCount);
        assertEquals(WatermarkCurve.NO_INDEX, curve.findTriggerIndex(watermark + 1));
    }
}
