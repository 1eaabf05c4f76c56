package io.keylane.kafka;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;

/** The connection settings that the sources and sinks of one Kafka cluster share. Building one does no I/O. */
public final class KafkaCluster {
    static final String DEFAULT_PROGRESS_TOPIC = "keylane-progress";

    private final ClientProperties properties;
    private final String progressTopic;
    private final KafkaDestination destination;

    private KafkaCluster(Builder builder) {
        properties = new ClientProperties(builder.bootstrapServers, Map.copyOf(builder.properties));
        progressTopic = builder.progressTopic;
        destination = new KafkaDestination(properties, builder.progressTopic, builder.allowsUnsafeTopics);
    }

    public static Builder builder(String bootstrapServers) {
        return new Builder(bootstrapServers);
    }

    ClientProperties getProperties() {
        return properties;
    }

    String getProgressTopic() {
        return progressTopic;
    }

    KafkaDestination getDestination() {
        return destination;
    }

    /** Collects the settings of a {@link KafkaCluster}. */
    public static final class Builder {
        private final String bootstrapServers;
        private final Map<String, String> properties = new HashMap<>();
        private String progressTopic = DEFAULT_PROGRESS_TOPIC;
        private boolean allowsUnsafeTopics;

        private Builder(String bootstrapServers) {
            this.bootstrapServers = bootstrapServers;
        }

        /**
         * Sets a property of all Kafka clients or, with the prefix {@code consumer.}, {@code producer.} or {@code
         * admin.}, of one kind of client.
         */
        public Builder setProperty(String name, String value) {
            properties.put(name, value);
            return this;
        }

        public Builder setProperties(Map<String, String> newProperties) {
            properties.putAll(newProperties);
            return this;
        }

        /** Sets the properties of a UTF-8 file. Use it for credentials. */
        public Builder loadProperties(Path file) {
            Properties loaded = new Properties();
            try {
                loaded.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
            } catch (IOException exception) {
                throw new IllegalArgumentException(
                        "Cannot read the Kafka properties file=%s as UTF-8 text: %s".formatted(file, exception),
                        exception);
            }
            loaded.stringPropertyNames().forEach(name -> setProperty(name, loaded.getProperty(name)));
            return this;
        }

        /** Names the compacted topic that records how much output is published. It is created if it is missing. */
        public Builder setProgressTopic(String topic) {
            progressTopic = topic;
            return this;
        }

        /** Accepts output topics that can lose acknowledged writes when a broker fails. The default is false. */
        public Builder setAllowsUnsafeTopics(boolean isAllowed) {
            allowsUnsafeTopics = isAllowed;
            return this;
        }

        /** @throws IllegalArgumentException if a property is invalid or would break exactly-once processing */
        public KafkaCluster build() {
            return new KafkaCluster(this);
        }
    }
}
