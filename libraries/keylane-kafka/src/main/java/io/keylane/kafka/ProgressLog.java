package io.keylane.kafka;

import io.keylane.kafka.client.BatchProducer;
import io.keylane.kafka.client.OutputRecord;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One stream's records in partition 0 of the progress topic. Their key is the stream's transactional id. */
final class ProgressLog {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final long INITIAL_RANGE_LENGTH = 1024;
    private static final int RANGE_GROWTH_FACTOR = 8;

    private final ClientProperties properties;
    private final TopicPartition partition;
    private final byte[] key;
    private volatile @Nullable Consumer<byte[], byte[]> activeConsumer;
    private volatile boolean isCancelled;

    private record OffsetRange(long start, long end) {}

    ProgressLog(ClientProperties properties, String topic, String transactionalId) {
        this.properties = properties;
        this.partition = new TopicPartition(topic, 0);
        this.key = transactionalId.getBytes(StandardCharsets.UTF_8);
    }

    void appendProgress(byte[] progress, BatchProducer producer) {
        OutputRecord record = new OutputRecord();
        record.resetRecord(ByteBuffer.allocate(key.length + progress.length)
                .put(key)
                .put(progress)
                .array());
        record.setKey(0, key.length);
        record.setValue(key.length, progress.length);
        producer.appendRecord(partition.topic(), partition.partition(), record);
    }

    /**
     * Returns the last committed progress, or null. The caller must have fenced the stream.
     *
     * <p>It reads up to the high watermark. The end offset of a {@code read_committed} consumer is the start of the
     * oldest open transaction of any stream, and this stream may have committed after that.
     */
    byte @Nullable [] readProgress() {
        OffsetRange log = Objects.requireNonNull(runConsumer(IsolationLevel.READ_UNCOMMITTED, this::readOffsetRange));
        return log.start() == log.end()
                ? null
                : runConsumer(IsolationLevel.READ_COMMITTED, consumer -> searchBackwards(consumer, log));
    }

    /** Fetches and discards the first records, if there are any. */
    void fetchOnce() {
        runConsumer(IsolationLevel.READ_COMMITTED, consumer -> {
            OffsetRange log = readOffsetRange(consumer);
            consumer.seekToBeginning(List.of(partition));
            return log.start() == log.end() ? null : consumer.poll(POLL_TIMEOUT);
        });
    }

    /** Makes a current or later {@link #readProgress} fail. Any thread may call it. */
    void cancelReads() {
        isCancelled = true;
        Consumer<byte[], byte[]> consumer = activeConsumer;
        if (consumer != null) {
            consumer.wakeup();
        }
    }

    private OffsetRange readOffsetRange(Consumer<byte[], byte[]> consumer) {
        List<TopicPartition> partitions = List.of(partition);
        return new OffsetRange(
                Objects.requireNonNull(consumer.beginningOffsets(partitions).get(partition)),
                Objects.requireNonNull(consumer.endOffsets(partitions).get(partition)));
    }

    /** Reads growing ranges from the end, so that the time of a takeover does not depend on the uncompacted size. */
    private byte @Nullable [] searchBackwards(Consumer<byte[], byte[]> consumer, OffsetRange log) {
        long end = log.end();
        for (long length = INITIAL_RANGE_LENGTH; end > log.start(); length *= RANGE_GROWTH_FACTOR) {
            long start = Math.max(log.start(), end - length);
            byte[] progress = findLastProgress(consumer, new OffsetRange(start, end));
            if (progress != null) {
                return progress;
            }
            end = start;
        }
        return null;
    }

    private byte @Nullable [] findLastProgress(Consumer<byte[], byte[]> consumer, OffsetRange range) {
        byte[] progress = null;
        consumer.seek(partition, range.start());
        while (consumer.position(partition) < range.end()) {
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                if (Arrays.equals(record.key(), key)) {
                    progress = record.value();
                }
            }
        }
        return progress;
    }

    private <T> @Nullable T runConsumer(
            IsolationLevel isolationLevel, Function<Consumer<byte[], byte[]>, @Nullable T> action) {
        Map<String, Object> config = properties.createConsumerConfig();
        config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolationLevel.toString());
        config.put(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, 1);
        Consumer<byte[], byte[]> consumer = new KafkaConsumer<>(config);
        try {
            activeConsumer = consumer;
            if (isCancelled) {
                throw new IllegalStateException("The stream writer is closed");
            }
            consumer.assign(List.of(partition));
            return action.apply(consumer);
        } finally {
            activeConsumer = null;
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }
}
