package fraudchecker.produce;

import fraudchecker.kafka.Clients;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.util.Clocks;
import fraudchecker.util.Json;
import fraudchecker.util.Tasks;
import fraudchecker.util.Utf8;
import fraudchecker.workload.EventGenerator;
import fraudchecker.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;

/** Writes one phase. Each thread iterates over all event indexes and sends the events of the partitions it owns. */
public final class PhaseProducer {
    /** The time between the manifest and the first scheduled event, in which senders and watchers connect. */
    private static final long START_DELAY_MICROS = 1_500_000;

    private static final long RATE_PER_THREAD = 150_000;
    private static final long WARM_UP_EVENT_COUNT = 300_000;

    private final Topics topics;
    private final Workload workload;
    private final Phase phase;
    private final long rate;
    private final EventGenerator generator;
    private final Map<String, Object> producerProperties = new HashMap<>();

    /** A {@code rate} of 0 sends as fast as possible. */
    public PhaseProducer(Topics topics, Workload workload, Phase phase, long rate) {
        if (rate < 0) {
            throw new IllegalArgumentException("--rate " + rate + " is negative");
        }
        if (rate > 0) {
            producerProperties.put("linger.ms", 2);
        }
        this.topics = topics;
        this.workload = workload;
        this.phase = phase;
        this.rate = rate;
        this.generator = new EventGenerator(workload);
    }

    public ProduceReport producePhase() throws Exception {
        if (rate > 0) {
            warmUpGenerator();
        }
        Manifest manifest = createManifest();
        try (var producer = Clients.createProducer(topics, Map.of("linger.ms", 0))) {
            producer.send(new ProducerRecord<>(topics.getManifests(), Utf8.encodeText(Json.formatValue(manifest))))
                    .get();
        }
        int threadCount = chooseThreadCount();
        List<Callable<Long>> senders = new ArrayList<>();
        for (int index = 0; index < threadCount; index++) {
            int threadIndex = index;
            senders.add(() -> sendEvents(manifest, threadIndex, threadCount));
        }
        long maxLagMicros = Collections.max(Tasks.runInParallel(threadCount, senders));
        double seconds = Clocks.convertToSeconds(Clocks.getEpochMicros() - manifest.startEpochMicros());
        long recordCount = manifest.endIndex() - manifest.startIndex();
        int closingEventCount = phase == Phase.PRELOAD ? 0 : workload.partitionCount();
        return ProduceReport.createReport(
                recordCount, recordCount - manifest.validEventCount(), closingEventCount, seconds, maxLagMicros);
    }

    /** Triggers JIT compilation of the generator, which would otherwise delay the first scheduled events. */
    private void warmUpGenerator() {
        long startIndex = phase.getStartIndex(workload);
        for (long index = startIndex; index < startIndex + WARM_UP_EVENT_COUNT; index++) {
            workload.computePartition(Utf8.encodeText(generator.getCardId(index)));
            generator.generateValue(index);
        }
    }

    private Manifest createManifest() throws Exception {
        long startIndex = phase.getStartIndex(workload);
        long endIndex = phase.getEndIndex(workload);
        long validEventCount = LongStream.range(startIndex, endIndex)
                .filter(index -> !generator.isInvalid(index))
                .count();
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            InputTopic.prepareTopics(admin, topics, workload.partitionCount(), startIndex);
            List<Long> scoreOffsets = admin.getEndOffsets(topics.getScores(), IsolationLevel.READ_COMMITTED);
            long startEpochMicros = Clocks.getEpochMicros() + (rate > 0 ? START_DELAY_MICROS : 0);
            return new Manifest(
                    phase, startIndex, endIndex, validEventCount, rate, startEpochMicros, scoreOffsets, workload);
        }
    }

    /** Returns a divisor of the partition count, so that all threads own equally many partitions. */
    private int chooseThreadCount() {
        long limit = Math.min(4, Runtime.getRuntime().availableProcessors());
        int threadCount = (int) (rate > 0 ? Math.min(limit, 1 + rate / RATE_PER_THREAD) : limit);
        while (workload.partitionCount() % threadCount != 0) {
            threadCount--;
        }
        return threadCount;
    }

    PhaseProducer setProducerProperties(Map<String, String> properties) {
        producerProperties.putAll(properties);
        return this;
    }

    /** Returns the largest lag behind the schedule, in microseconds. */
    private long sendEvents(Manifest manifest, int threadIndex, int threadCount) {
        long maxLagMicros = 0;
        try (InputWriter writer = new InputWriter(topics, producerProperties)) {
            for (long index = manifest.startIndex(); index < manifest.endIndex(); index++) {
                byte[] key = Utf8.encodeText(generator.getCardId(index));
                int partition = workload.computePartition(key);
                if (partition % threadCount != threadIndex) {
                    continue;
                }
                byte[] value = generator.generateValue(index);
                Long timestampMs = null;
                if (rate > 0) {
                    long scheduledMicros = manifest.getScheduledEpochMicros(index);
                    maxLagMicros = Math.max(maxLagMicros, waitUntil(scheduledMicros));
                    timestampMs = scheduledMicros / 1000;
                }
                writer.writeRecord(partition, timestampMs, generator.hasNullKey(index) ? null : key, value);
            }
            if (phase != Phase.PRELOAD) {
                ClosingEvents closingEvents =
                        new ClosingEvents(workload, generator.getNominalTime(manifest.endIndex()));
                for (int partition = threadIndex; partition < workload.partitionCount(); partition += threadCount) {
                    closingEvents.writeEvent(writer, partition);
                }
            }
        }
        return maxLagMicros;
    }

    /** Returns the lag behind {@code epochMicros}. Sleeps at least 0.5 ms at a time to limit the wake-up rate. */
    public static long waitUntil(long epochMicros) {
        long lagMicros;
        while ((lagMicros = Clocks.getEpochMicros() - epochMicros) < 0) {
            LockSupport.parkNanos(Math.max(500, -lagMicros) * 1000);
        }
        return lagMicros;
    }
}
