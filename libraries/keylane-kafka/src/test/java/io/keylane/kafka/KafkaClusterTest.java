package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.protocol.format.KeyGroups;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaClusterTest {
    private final KafkaCluster.Builder builder = KafkaCluster.builder("127.0.0.1:9092");

    @ParameterizedTest
    @CsvSource({
        "isolation.level, read_uncommitted",
        "consumer.auto.offset.reset, earliest",
        "producer.acks, 1",
        "transactional.id, mine",
        "group.id, mine",
        "consumer.interceptor.classes, com.example.Tracer",
        "linger.ms, soon"
    })
    void refusesUnsafeOrInvalidProperty(String name, String value) {
        assertThatThrownBy(builder.setProperty(name, value)::build)
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(name.replaceFirst("^(consumer|producer)\\.", ""));
    }

    @Test
    void appliesPrefixedPropertyToOneClient() {
        KafkaCluster cluster = builder.setProperties(
                        Map.of("retry.backoff.ms", "7", "producer.retry.backoff.ms", "3", "acks", "all"))
                .build();
        assertThat(cluster.getProperties().createProducerConfig()).containsEntry("retry.backoff.ms", "3");
        assertThat(cluster.getProperties().createConsumerConfig()).containsEntry("retry.backoff.ms", "7");
    }

    @Test
    void blocksForWholeDeliveryTimeoutByDefault() {
        ProducerConfig config =
                new ProducerConfig(builder.build().getProperties().createProducerConfig());
        assertThat(config.getLong(ProducerConfig.MAX_BLOCK_MS_CONFIG))
                .isGreaterThanOrEqualTo(config.getInt(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG));
    }

    @Test
    void comparesDestinationsByValueAndHidesCredentials() {
        builder.setProperty("ssl.key.password", "secret");
        assertThat(builder.build().getDestination())
                .isEqualTo(builder.build().getDestination())
                .isNotEqualTo(builder.setProgressTopic("other").build().getDestination())
                .asString()
                .doesNotContain("secret");
    }

    @Test
    void hashesKeysLikeDefaultPartitioner() {
        Random random = new Random(1);
        for (int length = 0; length < 1000; length++) {
            byte[] key = new byte[length];
            random.nextBytes(key);
            assertThat(KeyGroups.hashKey(key, 0, length)).isEqualTo(Utils.toPositive(Utils.murmur2(key)));
        }
    }
}
