package fraudchecker.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Creates Kafka clients. Every consumer is read_committed. */
public final class Clients {
    /** Makes a client leave an unreachable broker of a replicated cluster within seconds. */
    public static final Map<String, Object> FAST_FAILOVER =
            Map.of("request.timeout.ms", 4000, "socket.connection.setup.timeout.ms", 1000);

    private Clients() {}

    public static Admin createAdmin(Topics topics) {
        return Admin.create(createCommonConfig(topics));
    }

    public static KafkaConsumer<byte[], byte[]> createConsumer(Topics topics) {
        return createConsumer(topics, Map.of());
    }

    public static KafkaConsumer<byte[], byte[]> createConsumer(Topics topics, Map<String, Object> overrides) {
        Map<String, Object> config = createCommonConfig(topics);
        config.put("isolation.level", "read_committed");
        config.put("enable.auto.commit", false);
        config.put("allow.auto.create.topics", false);
        // A position that is out of range means that records were deleted, which must fail the check.
        config.put("auto.offset.reset", "none");
        config.put("max.poll.records", 5000);
        config.put("max.partition.fetch.bytes", 4 << 20);
        config.put("fetch.max.wait.ms", 100);
        config.putAll(overrides);
        return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    public static KafkaProducer<byte[], byte[]> createProducer(Topics topics, Map<String, Object> overrides) {
        Map<String, Object> config = createCommonConfig(topics);
        config.put("enable.idempotence", true);
        config.put("compression.type", "lz4");
        config.put("batch.size", 256 << 10);
        config.put("buffer.memory", 64L << 20);
        config.put("linger.ms", 20);
        config.putAll(overrides);
        return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    }

    private static Map<String, Object> createCommonConfig(Topics topics) {
        Map<String, Object> config = new HashMap<>();
        config.put("bootstrap.servers", topics.bootstrapServers());
        config.put("enable.metrics.push", false);
        // The default of 1 s would add to the measured duration of a failover.
        config.put("retry.backoff.max.ms", 100);
        config.put("send.buffer.bytes", -1);
        config.put("receive.buffer.bytes", -1);
        return config;
    }
}
