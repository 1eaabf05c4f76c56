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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Sends the events of one share of the input partitions, on the schedule that all shares have in common. */
public record ShareGenerator(Topics topics, Workload workload, Share share, int lingerMs) {
    /** The input topic's {@code max.message.bytes}. The producer only estimates a batch's compressed size. */
    public static final int MAX_BATCH_BYTES = 4 << 20;

    private static final int CHUNK_EVENT_COUNT = 4096;
    private static final int WARM_UP_CHUNK_COUNT = 75;
    private static final int MAX_QUEUED_CHUNK_COUNT = 16;
    private static final int GENERATOR_THREAD_COUNT = 2;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Event(long index, int partition, byte @Nullable [] key, byte @Nullable [] value) {}

    /** {@code maxScheduleLagMs} is the largest delay of a send behind its scheduled time. */
    public record Result(Stage stage, long recordCount, long maxScheduleLagMs) {}

    public Result sendStage(Stage stage) {
        EventGenerator generator = new EventGenerator(workload);
        BitSet partitions = share.selectPartitions(workload);
        long recordCount = 0;
        long maxLagMicros = 0;
        Map<String, Object> config = new HashMap<>(Clients.FAST_FAILOVER);
        config.putAll(Map.of("linger.ms", lingerMs, "delivery.timeout.ms", 600_000, "max.block.ms", 600_000));
        // A broker serves one request per connection at a time, so further requests would only queue
        // (journal/production-conditions.md).
        config.putAll(Map.of("max.in.flight.requests.per.connection", 1, "max.request.size", 8 << 20));
        // So a partition sends one batch per round trip, and that batch limits the hot card's rate.
        config.putAll(Map.of("batch.size", MAX_BATCH_BYTES / 2, "buffer.memory", 1L << 30));
        ExecutorService executor = Executors.newFixedThreadPool(GENERATOR_THREAD_COUNT);
        try (InputWriter writer = new InputWriter(topics, config)) {
            // Triggers JIT compilation, which would otherwise delay the first scheduled events.
            for (int count = 0; count < WARM_UP_CHUNK_COUNT; count++) {
                generateChunk(generator, partitions, stage, stage.startIndex());
            }
            Queue<CompletableFuture<List<Event>>> chunks = new ArrayDeque<>();
            long nextIndex = stage.startIndex();
            while (nextIndex < stage.endIndex() || !chunks.isEmpty()) {
                for (;
                        nextIndex < stage.endIndex() && chunks.size() < MAX_QUEUED_CHUNK_COUNT;
                        nextIndex += CHUNK_EVENT_COUNT) {
                    long startIndex = nextIndex;
                    chunks.add(CompletableFuture.supplyAsync(
                            () -> generateChunk(generator, partitions, stage, startIndex), executor));
                }
                for (Event event : chunks.remove().join()) {
                    long scheduledMicros = stage.getScheduledEpochMicros(event.index());
                    maxLagMicros = Math.max(maxLagMicros, PhaseProducer.waitUntil(scheduledMicros));
                    writer.writeRecord(event.partition(), scheduledMicros / 1000, event.key(), event.value());
                    recordCount++;
                }
            }
        } finally {
            executor.shutdownNow();
        }
        return new Result(stage, recordCount, maxLagMicros / 1000);
    }

    /** Returns this share's part of the chunk. Finding it takes most of a core at millions of events per second. */
    private List<Event> generateChunk(EventGenerator generator, BitSet partitions, Stage stage, long startIndex) {
        List<Event> events = new ArrayList<>();
        for (long index = startIndex; index < Math.min(stage.endIndex(), startIndex + CHUNK_EVENT_COUNT); index++) {
            byte[] key = Utf8.encodeText(generator.getCardId(index));
            int partition = workload.computePartition(key);
            if (partitions.get(partition)) {
                events.add(new Event(
                        index, partition, generator.hasNullKey(index) ? null : key, generator.generateValue(index)));
            }
        }
        return events;
    }
}
