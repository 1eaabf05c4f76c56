package fraudchecker.verify;

import fraudchecker.kafka.Clients;
import fraudchecker.kafka.Topics;
import fraudchecker.util.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the output topics from offset 0 until no record is pending or the timeout expires, then for the settle time,
 * and then up to the last stable offsets. Committed records are therefore never missed because of a short timeout.
 */
final class OutputReader {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    private final Topics topics;
    private final Consumer<ConsumerRecord<byte[], byte[]>> handler;
    private final LongSupplier pendingCount;
    private volatile boolean stopRequested;

    OutputReader(Topics topics, Consumer<ConsumerRecord<byte[], byte[]>> handler, LongSupplier pendingCount) {
        this.topics = topics;
        this.handler = handler;
        this.pendingCount = pendingCount;
    }

    void readOutput(List<TopicPartition> partitions, Duration timeout, Duration settleTime) throws Exception {
        List<Callable<Void>> tasks = new ArrayList<>();
        tasks.add(() -> waitForCompletion(timeout, settleTime));
        for (var assignment :
                Tasks.splitRoundRobin(partitions, Runtime.getRuntime().availableProcessors())) {
            tasks.add(() -> readPartitions(assignment));
        }
        Tasks.runInParallel(tasks.size(), tasks);
    }

    private Void waitForCompletion(Duration timeout, Duration settleTime) throws InterruptedException {
        long startNanos = System.nanoTime();
        long progressNanos = startNanos;
        while (pendingCount.getAsLong() > 0 && System.nanoTime() - startNanos < timeout.toNanos()) {
            Thread.sleep(POLL_TIMEOUT.toMillis());
            if (System.nanoTime() - progressNanos > PROGRESS_INTERVAL.toNanos()) {
                progressNanos = System.nanoTime();
                System.err.println("waiting for " + pendingCount.getAsLong() + " output records");
            }
        }
        Thread.sleep(settleTime.toMillis());
        stopRequested = true;
        return null;
    }

    private Void readPartitions(List<TopicPartition> assignment) {
        try (KafkaConsumer<byte[], byte[]> consumer = Clients.createConsumer(topics)) {
            consumer.assign(assignment);
            assignment.forEach(partition -> consumer.seek(partition, 0));
            while (!stopRequested) {
                consumer.poll(POLL_TIMEOUT).forEach(handler);
            }
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(assignment);
            while (assignment.stream()
                    .anyMatch(partition ->
                            consumer.position(partition) < Objects.requireNonNull(endOffsets.get(partition)))) {
                consumer.poll(POLL_TIMEOUT).forEach(handler);
            }
        }
        return null;
    }
}
