package io.keylane.kafka;

import io.keylane.api.Limits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Merges the connector's defaults, the user's properties and the properties that the guarantees require. */
record ClientProperties(String bootstrapServers, Map<String, String> userProperties) {
    private static final String CONSUMER_PREFIX = "consumer.";
    private static final String PRODUCER_PREFIX = "producer.";
    private static final String ADMIN_PREFIX = "admin.";
    private static final List<String> PREFIXES = List.of(CONSUMER_PREFIX, PRODUCER_PREFIX, ADMIN_PREFIX);

    private static final Map<String, String> COMMON_DEFAULTS = Map.of(
            "receive.buffer.bytes",
            "-1",
            "send.buffer.bytes",
            "-1",
            // Below transaction.timeout.ms, so that a transaction survives a request without a response.
            "request.timeout.ms",
            "10000",
            "retry.backoff.ms",
            "20",
            // These bound the delay after a failover.
            "retry.backoff.max.ms",
            "200",
            "reconnect.backoff.max.ms",
            "500",
            // A start outlasts the failover of an OAuth token endpoint. A refusal is not repeated.
            "sasl.login.retry.backoff.max.ms",
            "30000",
            "enable.metrics.push",
            "false");

    /** The broker answers a fetch when it has 1 MiB or after 20 ms, which bounds both the delay and the fetch rate. */
    private static final Map<String, String> CONSUMER_DEFAULTS = Map.of(
            "fetch.min.bytes",
            "1048576",
            "fetch.max.wait.ms",
            "20",
            "max.partition.fetch.bytes",
            "4194304",
            "fetch.max.bytes",
            "8388608");

    /** With the default backoff of 100 ms, a transaction that directly follows another stalls. */
    private static final Map<String, String> PRODUCER_DEFAULTS = Map.of(
            "batch.size",
            "524288",
            "compression.type",
            "lz4",
            "max.request.size",
            Integer.toString(Limits.MAX_VALUE_BYTES),
            "retry.backoff.ms",
            "2",
            // As long as delivery.timeout.ms, so that a broker restart needs no takeover (journal/chaos.md).
            "max.block.ms",
            "120000",
            "transaction.timeout.ms",
            "20000");

    private static final Map<String, String> CONSUMER_REQUIREMENTS = Map.of(
            "isolation.level", "read_committed",
            "auto.offset.reset", "none",
            "enable.auto.commit", "false",
            "allow.auto.create.topics", "false",
            "group.protocol", "classic",
            "key.deserializer", ByteArrayDeserializer.class.getName(),
            "value.deserializer", ByteArrayDeserializer.class.getName());

    private static final Map<String, String> PRODUCER_REQUIREMENTS = Map.of(
            "acks", "all",
            "enable.idempotence", "true",
            "partitioner.ignore.keys", "false",
            "transaction.two.phase.commit.enable", "false",
            "key.serializer", ByteArraySerializer.class.getName(),
            "value.serializer", ByteArraySerializer.class.getName());

    private static final Set<String> RESERVED_NAMES = Set.of("transactional.id", "group.id", "group.instance.id");

    private static final String INTERCEPTORS_NAME = "interceptor.classes";

    ClientProperties(String bootstrapServers, Map<String, String> userProperties) {
        if (bootstrapServers.isBlank()) {
            throw new IllegalArgumentException("bootstrapServers must not be empty");
        }
        this.bootstrapServers = bootstrapServers;
        this.userProperties = userProperties;
        try {
            AdminClientConfig.configDef().parse(createAdminConfig());
            ConsumerConfig.configDef().parse(createConsumerConfig());
            ProducerConfig.configDef().parse(createProducerConfig());
        } catch (ConfigException exception) {
            throw new IllegalArgumentException("Invalid Kafka property: " + exception.getMessage(), exception);
        }
    }

    Map<String, Object> createAdminConfig() {
        return mergeConfig(ADMIN_PREFIX, Map.of(), Map.of());
    }

    Map<String, Object> createConsumerConfig() {
        return mergeConfig(CONSUMER_PREFIX, CONSUMER_DEFAULTS, CONSUMER_REQUIREMENTS);
    }

    Map<String, Object> createProducerConfig() {
        return mergeConfig(PRODUCER_PREFIX, PRODUCER_DEFAULTS, PRODUCER_REQUIREMENTS);
    }

    private Map<String, Object> mergeConfig(
            String prefix, Map<String, String> defaults, Map<String, String> requirements) {
        Map<String, Object> config = new HashMap<>(COMMON_DEFAULTS);
        config.putAll(defaults);
        userProperties.forEach((name, value) -> {
            if (name.startsWith(prefix)) {
                config.put(name.substring(prefix.length()), value);
            } else if (PREFIXES.stream().noneMatch(name::startsWith) && !userProperties.containsKey(prefix + name)) {
                config.put(name, value);
            }
        });
        for (String name : RESERVED_NAMES) {
            if (config.containsKey(name)) {
                throw new IllegalArgumentException(
                        "Kafka property %s must not be set: Keylane manages offsets and transactions".formatted(name));
            }
        }
        if (!config.getOrDefault(INTERCEPTORS_NAME, "").toString().isBlank()) {
            throw new IllegalArgumentException(
                    "Kafka property %s must not be set: Keylane transfers whole batches and calls no interceptor"
                            .formatted(INTERCEPTORS_NAME));
        }
        requireValue(config, "bootstrap.servers", bootstrapServers);
        requirements.forEach((name, value) -> requireValue(config, name, value));
        return config;
    }

    private static void requireValue(Map<String, Object> config, String name, String requiredValue) {
        Object userValue = config.put(name, requiredValue);
        if (userValue != null
                && !requiredValue.equalsIgnoreCase(userValue.toString().strip())) {
            throw new IllegalArgumentException(
                    "Kafka property %s=%s must be %s or unset".formatted(name, userValue, requiredValue));
        }
    }

    /** Omits the properties, which may hold credentials. */
    @Override
    public String toString() {
        return "bootstrapServers=" + bootstrapServers;
    }
}
