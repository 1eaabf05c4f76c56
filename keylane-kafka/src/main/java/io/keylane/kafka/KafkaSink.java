package io.keylane.kafka;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.Sink;
import io.keylane.api.serialization.ByteWriter;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Publishes records to one topic, exactly once for {@code read_committed} consumers. */
public final class KafkaSink<T> implements Sink<T> {
    private final KafkaDestination destination;
    private final String topic;
    private final byte[] topicBytes;
    private final KafkaEncoder<? super T> encoder;
    private @Nullable TopicLimits limits;

    private KafkaSink(KafkaDestination destination, String topic, KafkaEncoder<? super T> encoder) {
        this.destination = destination;
        this.topic = topic;
        this.topicBytes = topic.getBytes(StandardCharsets.UTF_8);
        this.encoder = encoder;
    }

    /** Returns a sink for {@code topic}, which must exist when a worker starts. */
    public static <T> KafkaSink<T> create(KafkaCluster cluster, String topic, KafkaEncoder<? super T> encoder) {
        cluster.getDestination().registerTopic(topic);
        return new KafkaSink<>(cluster.getDestination(), topic, encoder);
    }

    @Override
    public Destination getDestination() {
        return destination;
    }

    @Override
    public void open() {
        limits = destination.loadLimits(topic);
    }

    @Override
    public void encodeRecord(T record, ByteWriter writer) {
        TopicLimits topicLimits = limits;
        if (topicLimits == null) {
            throw new IllegalStateException("The sink of topic '%s' is not open".formatted(topic));
        }
        KafkaRecordWriter recordWriter = new KafkaRecordWriter(topicBytes, writer);
        encoder.encodeRecord(record, recordWriter);
        topicLimits.checkRecord(recordWriter);
    }
}
