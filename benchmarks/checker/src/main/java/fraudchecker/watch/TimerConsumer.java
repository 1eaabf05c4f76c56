package fraudchecker.watch;

import fraudchecker.kafka.Clients;
import fraudchecker.kafka.Topics;
import fraudchecker.model.Hold;
import fraudchecker.model.InvalidRecordException;
import fraudchecker.model.MerchantWindow;
import fraudchecker.produce.Manifest;
import fraudchecker.util.Clocks;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;
import org.apache.kafka.common.TopicPartition;

/** Records when the output of each timer becomes visible in {@code expired-holds} or {@code merchant-windows}. */
final class TimerConsumer {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    /** Timers can trail the last score, so the consumer continues until its topic has been idle for this time. */
    private static final long DRAIN_IDLE_MICROS = 3_000_000;

    private final Topics topics;
    private final Manifest manifest;
    private final List<TopicPartition> partitions;
    private final LongList timerTimes = new LongArrayList();
    private final LongList visibleEpochMicros = new LongArrayList();

    /** {@code partitions} are all partitions of one of the two topics. */
    TimerConsumer(Topics topics, Manifest manifest, List<TopicPartition> partitions) {
        this.topics = topics;
        this.manifest = manifest;
        this.partitions = partitions;
    }

    Void consumeTimers(BooleanSupplier hasAllScores) throws InvalidRecordException {
        try (var consumer = Clients.createConsumer(topics)) {
            consumer.assign(partitions);
            consumer.seekToEnd(partitions);
            long activeEpochMicros = Clocks.getEpochMicros();
            while (Clocks.getEpochMicros() - activeEpochMicros < DRAIN_IDLE_MICROS) {
                var records = consumer.poll(POLL_TIMEOUT);
                long epochMicros = Clocks.getEpochMicros();
                if (!records.isEmpty() || !hasAllScores.getAsBoolean()) {
                    activeEpochMicros = epochMicros;
                }
                for (var record : records) {
                    timerTimes.add(parseTimerTime(record.topic(), record.value()));
                    visibleEpochMicros.add(epochMicros);
                }
            }
        }
        return null;
    }

    /** Returns the latencies of the timers that an event of the steady state made due, from its scheduled send. */
    Histogram computeLatencies(WatermarkCurve curve) {
        Histogram latencies = new Histogram(3);
        for (int position = 0; position < timerTimes.size(); position++) {
            long triggerIndex = curve.findTriggerIndex(timerTimes.getLong(position));
            if (manifest.isInSteadyState(triggerIndex)) {
                latencies.recordValue(
                        manifest.computeLatencyMicros(triggerIndex, visibleEpochMicros.getLong(position)));
            }
        }
        return latencies;
    }

    private long parseTimerTime(String topic, byte[] value) throws InvalidRecordException {
        return topic.equals(topics.getExpiredHolds())
                ? Hold.parseValue(value).expiresAt()
                : MerchantWindow.parseValue(value).windowStart()
                        + manifest.workload().job().windowMs()
                        - 1;
    }
}
