package io.keylane.benchmarks.connector;

import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSink;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.utils.Utils;

/**
 * Times the Kafka sink from a checkpoint's commit to the end of its publication. Each stream has its own partitions, and merges
 * the checkpoints that are due, as a worker does.
 */
public final class PublishBenchmark {
    private static final long INTERVAL_NANOS = 25_000_000;
    private static final int CHECKPOINTS_PER_SECOND = 40;
    private static final int CHECKPOINT_COUNT = 8 * CHECKPOINTS_PER_SECOND;
    private static final int MAX_PUBLICATION_RECORD_COUNT = 50_000;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final KafkaSink<String> sink;
    private final String topic;

    private PublishBenchmark(KafkaCluster cluster, String topic) {
        this.topic = topic;
        Random random = new Random();
        sink = KafkaSink.create(cluster, topic, (key, writer) -> {
            writer.writeKey(key);
            writer.writeValue(("{\"event_id\":\"%016x\",\"card_id\":\"%s\",\"sequence\":%d,\"result\":\"APPLIED\","
                            + "\"total_cents\":%d,\"checksum\":\"%016x\"}")
                    .formatted(random.nextInt(), key, random.nextInt(100), random.nextInt(100_000), random.nextLong()));
        });
        sink.open();
    }

    /** Takes BROKERS, transactions or sequences, COMPRESSION, STREAM_COUNT, PARTITION_COUNT and RECORDS_PER_SECOND. */
    public static void main(String[] arguments) throws ExecutionException, InterruptedException {
        String topic = "publish-" + UUID.randomUUID();
        Map<String, String> config =
                arguments[1].equals("sequences") ? Map.of("message.timestamp.before.max.ms", "300000") : Map.of();
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
            admin.createTopics(List.of(new NewTopic(topic, Integer.parseInt(arguments[4]), (short) -1).configs(config)))
                    .all()
                    .get();
            KafkaCluster cluster = KafkaCluster.builder(arguments[0])
                    .setProperty("compression.type", arguments[2])
                    .build();
            new PublishBenchmark(cluster, topic)
                    .runStreams(Integer.parseInt(arguments[3]), Integer.parseInt(arguments[5]));
            admin.deleteTopics(List.of(topic)).all().get();
        }
    }

    private void runStreams(int streamCount, int recordsPerSecond) {
        int recordCount = recordsPerSecond / streamCount / CHECKPOINTS_PER_SECOND;
        List<List<byte[]>> checkpoints = IntStream.range(0, streamCount)
                .mapToObj(index -> encodeRecords(index, streamCount, recordCount))
                .toList();
        List<StreamWriter> writers = IntStream.range(0, streamCount)
                .mapToObj(index -> sink.getDestination().openStream(topic, index))
                .toList();
        writers.forEach(writer -> writer.startAttempt(new byte[1]));
        for (String phase : List.of("warm-up", "measured")) {
            long startNanos = System.nanoTime();
            long startCpuNanos = getCpuNanos();
            List<CompletableFuture<long[]>> runs = IntStream.range(0, streamCount)
                    .mapToObj(index -> CompletableFuture.supplyAsync(
                            () -> publishCheckpoints(writers.get(index), checkpoints.get(index), startNanos), threads))
                    .toList();
            long[] delays = runs.stream()
                    .flatMapToLong(run -> Arrays.stream(run.join()))
                    .sorted()
                    .toArray();
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            System.out.printf(
                    "%s: p50 %.1f ms, p99 %.1f ms, %.0f records/s, %.2f cores%n",
                    phase,
                    delays[delays.length / 2] / 1e6,
                    delays[delays.length * 99 / 100] / 1e6,
                    (double) delays.length * recordCount / seconds,
                    (getCpuNanos() - startCpuNanos) / 1e9 / seconds);
        }
        writers.forEach(StreamWriter::close);
        threads.shutdown();
    }

    private List<byte[]> encodeRecords(int streamIndex, int streamCount, int recordCount) {
        List<byte[]> records = new ArrayList<>();
        for (Random random = new Random(); records.size() < recordCount; ) {
            String key = "card-" + random.nextInt(50_000_000);
            if (Utils.toPositive(Utils.murmur2(key.getBytes(StandardCharsets.UTF_8))) % streamCount == streamIndex) {
                ByteWriter writer = new ByteWriter();
                sink.encodeRecord(key, writer);
                records.add(writer.toByteArray());
            }
        }
        return records;
    }

    /** Returns the delay of each checkpoint, in nanoseconds. */
    private long[] publishCheckpoints(StreamWriter writer, List<byte[]> checkpoint, long startNanos) {
        long[] delays = new long[CHECKPOINT_COUNT];
        CompletableFuture<Void> store = CompletableFuture.completedFuture(null);
        Queue<Integer> pendingEnds = new ArrayDeque<>();
        int visible = 0;
        for (int next = 0; next < CHECKPOINT_COUNT; ) {
            while (System.nanoTime() - startNanos < next * INTERVAL_NANOS) {
                LockSupport.parkNanos(startNanos + next * INTERVAL_NANOS - System.nanoTime());
            }
            int dueCount =
                    (int) Math.min(CHECKPOINT_COUNT, 1 + (System.nanoTime() - startNanos) / INTERVAL_NANOS) - next;
            int count = Math.min(dueCount, Math.max(1, MAX_PUBLICATION_RECORD_COUNT / checkpoint.size()));
            EncodedRecords records = consumer -> IntStream.range(0, count)
                    .forEach(unused -> checkpoint.forEach(bytes -> consumer.accept(new ByteReader(bytes))));
            next += count;
            if (count < dueCount && writer.defersProgress() && pendingEnds.isEmpty()) {
                // The first announcement is that of this call.
                writer.announcePublication();
                writer.announcePublication();
            }
            writer.publishRecords(records, new byte[1]);
            for (pendingEnds.add(next); pendingEnds.size() > writer.getPendingPublicationCount(); ) {
                for (int end = pendingEnds.remove(); visible < end; visible++) {
                    delays[visible] = System.nanoTime() - startNanos - visible * INTERVAL_NANOS;
                    if (visible % (CHECKPOINTS_PER_SECOND / 2) == 0 && writer.defersProgress()) {
                        store = store.thenRunAsync(() -> writer.storeProgress(false), threads);
                    }
                }
            }
        }
        store.join();
        return delays;
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
