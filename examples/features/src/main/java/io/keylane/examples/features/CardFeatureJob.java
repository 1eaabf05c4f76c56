package io.keylane.examples.features;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.HybridSource;
import io.keylane.api.connector.Source;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.serialization.Serializers;
import io.keylane.files.CsvFormat;
import io.keylane.files.TableSource;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSink;
import io.keylane.kafka.KafkaSource;
import io.keylane.sketches.Sketches;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Publishes each payment with the features that its card had at that time: first those of a CSV history, as training data, and then
 * those of a topic. A gateway serves the current ones. The arguments are HISTORY_PATH BOOTSTRAP_SERVERS PAYMENT_TOPIC START_OFFSETS
 * FEATURE_TOPIC, with one comma-separated offset per partition.
 */
public final class CardFeatureJob implements Job {
    record Payment(long id, String card, String merchant, long amount, boolean declined, long time) {}

    record FeatureRow(Payment payment, boolean isComplete, Map<String, Map<String, Object>> windows) {}

    private static final RollingState<Payment> FEATURES = RollingState.builder("features", Payment::time)
            .setWindows(Duration.ofMinutes(5), Duration.ofHours(1), Duration.ofDays(1), Duration.ofDays(30))
            .addStatistics("amount", Payment::amount)
            .addCount("declines", Payment::declined)
            .addFeature("merchants", Sketches.countDistinct(Payment::merchant))
            .addFeature("top-merchants", Sketches.findFrequentItems(Payment::merchant, 3))
            .build();

    @Override
    public String getName() {
        return "features";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        if (arguments.size() != 5) {
            throw new IllegalArgumentException(
                    "Expected the arguments HISTORY_PATH BOOTSTRAP_SERVERS PAYMENT_TOPIC START_OFFSETS FEATURE_TOPIC, but got "
                            + arguments.size());
        }
        KafkaCluster kafka = KafkaCluster.builder(arguments.get(1)).build();
        Source<Payment> payments = HybridSource.create(
                TableSource.create(Path.of(arguments.get(0)), new CsvFormat(), Payment.class)
                        .withIndependentFiles(),
                KafkaSource.builder(kafka, arguments.get(2)).build().decodeValues(JsonFormat.forClass(Payment.class)),
                Stream.of(arguments.get(3).split(",", -1))
                        .map(offset -> Long.valueOf(offset.strip()))
                        .toList());
        graph.setMaxWatermarkDrift(Duration.ofHours(6));
        graph.readFrom("payments", payments)
                .withEventTime(Payment::time, Duration.ofSeconds(1), Duration.ofSeconds(10))
                .keyBy(Payment::card, Serializers.STRING, Serializers.forRecord(Payment.class))
                .orderByEventTime(Payment::time)
                .aggregateRolling(
                        "card",
                        FEATURES,
                        (payment, values) -> new FeatureRow(payment, values.isComplete(), values.toMap()))
                .writeTo(KafkaSink.create(
                        kafka,
                        arguments.get(4),
                        (FeatureRow row) -> row.payment().card(),
                        Serializers.STRING,
                        JsonFormat.forClass(FeatureRow.class)));
    }
}
