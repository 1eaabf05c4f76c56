package io.keylane.examples.merchants;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSink;
import io.keylane.kafka.KafkaSource;
import java.util.List;

/**
 * Detects card testing, in which a merchant receives a long streak of cards that it has never seen. Its arguments are
 * the Kafka bootstrap servers, the topic of {@link Payment}s and the topic of {@link MerchantScore}s, both in JSON.
 */
public final class MerchantJob implements Job {
    private static final Serializer<Payment> PAYMENTS = Serializers.forStrictRecord(Payment.class);
    private static final Serializer<CardVisit> VISITS = Serializers.forStrictRecord(CardVisit.class);

    @Override
    public String getName() {
        return "merchants";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        if (arguments.size() != 3) {
            throw new IllegalArgumentException(
                    "Expected the arguments BOOTSTRAP_SERVERS PAYMENT_TOPIC SCORE_TOPIC, but got %d"
                            .formatted(arguments.size()));
        }
        KafkaCluster kafka = KafkaCluster.builder(arguments.get(0)).build();
        graph.readFrom(
                        "payments",
                        KafkaSource.builder(kafka, arguments.get(1))
                                .build()
                                .decodeValues(JsonFormat.forClass(Payment.class)))
                .keyBy(Payment::cardId, Serializers.STRING, PAYMENTS)
                .process("card", new CardFunction())
                .keyBy(visit -> visit.payment().merchantId(), Serializers.STRING, VISITS)
                .process("merchant", new MerchantFunction())
                .writeTo(KafkaSink.create(
                        kafka,
                        arguments.get(2),
                        (MerchantScore score) -> score.visit().payment().merchantId(),
                        Serializers.STRING,
                        JsonFormat.forClass(MerchantScore.class)));
    }
}
