package fraudchecker.produce;

import fraudchecker.kafka.Clients;
import fraudchecker.kafka.Topics;
import java.util.Map;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Writes to the input topic. A failed send makes the next call to writeRecord or close throw. */
public final class InputWriter implements AutoCloseable {
    private final String topic;
    private final KafkaProducer<byte[], byte[]> producer;
    private volatile @Nullable Exception sendFailure;
    private final Callback callback = (metadata, exception) -> {
        if (exception != null) {
            sendFailure = exception;
        }
    };

    public InputWriter(Topics topics, Map<String, Object> producerOverrides) {
        this.topic = topics.getPayments();
        this.producer = Clients.createProducer(topics, producerOverrides);
        producer.partitionsFor(topic);
    }

    /** A null {@code timestampMs} means the current time. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback records a failure.
    public void writeRecord(int partition, @Nullable Long timestampMs, byte @Nullable [] key, byte @Nullable [] value) {
        throwIfFailed();
        producer.send(new ProducerRecord<>(topic, partition, timestampMs, key, value), callback);
    }

    @Override
    public void close() {
        producer.close();
        throwIfFailed();
    }

    private void throwIfFailed() {
        if (sendFailure != null) {
            throw new KafkaException("a write to " + topic + " failed", sendFailure);
        }
    }
}
