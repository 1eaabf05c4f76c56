package fraudchecker.distributed.load;

import fraudchecker.distributed.log.Share;
import fraudchecker.distributed.log.Stage;
import fraudchecker.kafka.Clients;
import fraudchecker.kafka.Topics;
import fraudchecker.produce.InputWriter;
import fraudchecker.produce.PhaseProducer;
import fraudchecker.util.Utf8;
import fraudchecker.workload.EventGenerator;
import fraudchecker.workload.Workload;
import java.util.HashMap;
import java.util.Map;

/** Sends the events of one share of the input partitions, on the schedule that all shares have in common. */
public record ShareGenerator(Topics topics, Workload workload, Share share, int lingerMs) {
    private static final long WARM_UP_EVENT_COUNT = 300_000;

    /** {@code maxScheduleLagMs} is the largest delay of a send behind its scheduled time. */
    public record Result(Stage stage, long recordCount, long maxScheduleLagMs) {}

    public Result sendStage(Stage stage) {
        EventGenerator generator = new EventGenerator(workload);
        long recordCount = 0;
        long maxLagMicros = 0;
        Map<String, Object> config = new HashMap<>(Clients.FAST_FAILOVER);
        config.putAll(Map.of("linger.ms", lingerMs, "delivery.timeout.ms", 600_000, "max.block.ms", 600_000));
        // A broker serves one request per connection at a time, so further requests would only queue
        // (journal/production-conditions.md).
        config.putAll(Map.of("max.in.flight.requests.per.connection", 1, "max.request.size", 8 << 20));
        try (InputWriter writer = new InputWriter(topics, config)) {
            // Triggers JIT compilation, which would otherwise delay the first scheduled events.
            for (long index = stage.startIndex();
                    index < Math.min(stage.endIndex(), stage.startIndex() + WARM_UP_EVENT_COUNT);
                    index++) {
                workload.computePartition(Utf8.encodeText(generator.getCardId(index)));
                generator.generateValue(index);
            }
            for (long index = stage.startIndex(); index < stage.endIndex(); index++) {
                byte[] key = Utf8.encodeText(generator.getCardId(index));
                int partition = workload.computePartition(key);
                if (share.containsPartition(partition, workload.partitionCount())) {
                    byte[] value = generator.generateValue(index);
                    long scheduledMicros = stage.getScheduledEpochMicros(index);
                    maxLagMicros = Math.max(maxLagMicros, PhaseProducer.waitUntil(scheduledMicros));
                    writer.writeRecord(
                            partition, scheduledMicros / 1000, generator.hasNullKey(index) ? null : key, value);
                    recordCount++;
                }
            }
        }
        return new Result(stage, recordCount, maxLagMicros / 1000);
    }
}
