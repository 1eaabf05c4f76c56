package fraudchecker.kafka;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

public final class PartitionScanner {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

    private PartitionScanner() {}

    /** Passes each committed record with an offset below {@code endOffset} to {@code handler}, in offset order. */
    public static void scanPartition(
            Topics topics, TopicPartition partition, long endOffset, Consumer<ConsumerRecord<byte[], byte[]>> handler) {
        scanRange(topics, partition, 0, endOffset, handler);
    }

    /** Like {@link #scanPartition}, from {@code startOffset}. */
    public static void scanRange(
            Topics topics,
            TopicPartition partition,
            long startOffset,
            long endOffset,
            Consumer<ConsumerRecord<byte[], byte[]>> handler) {
        try (var consumer = Clients.createConsumer(topics)) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, startOffset);
            long progressNanos = System.nanoTime();
            for (long position = startOffset; position < endOffset; position = consumer.position(partition)) {
                for (var record : consumer.poll(POLL_TIMEOUT)) {
                    if (record.offset() < endOffset) {
                        handler.accept(record);
                    }
                }
                if (consumer.position(partition) > position) {
                    progressNanos = System.nanoTime();
                } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                    throw new TimeoutException(
                            "no progress in " + partition + " at offset " + position + " of " + endOffset);
                }
            }
        }
    }
}
