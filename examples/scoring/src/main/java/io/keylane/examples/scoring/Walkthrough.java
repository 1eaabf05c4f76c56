package io.keylane.examples.scoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** Acts as the analysts and the authorization service, with Kafka's own clients. It fails on an unexpected decision. */
public final class Walkthrough {
    private static final Duration DECISION_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration ACTIVATION_WAIT = Duration.ofSeconds(1);

    private final KafkaProducer<String, String> producer;
    private final KafkaConsumer<byte[], byte[]> consumer;

    private Walkthrough(KafkaProducer<String, String> producer, KafkaConsumer<byte[], byte[]> consumer) {
        this.producer = producer;
        this.consumer = consumer;
    }

    /** The arguments are {@code create-topics} or {@code send-payments}, and the bootstrap servers. */
    public static void main(String[] arguments) throws ExecutionException, InterruptedException {
        Map<String, Object> config = Map.of("bootstrap.servers", arguments[1]);
        if (arguments[0].equals("create-topics")) {
            createTopics(config);
            return;
        }
        Map<String, Object> consumerConfig = Map.of(
                "bootstrap.servers",
                arguments[1],
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest");
        try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
                var consumer =
                        new KafkaConsumer<>(consumerConfig, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(List.of(new TopicPartition("decisions", 0)));
            new Walkthrough(producer, consumer).runSteps();
        }
    }

    private static void createTopics(Map<String, Object> config) throws ExecutionException, InterruptedException {
        Map<String, String> ruleConfig = Map.of(
                "message.timestamp.type",
                "LogAppendTime",
                "cleanup.policy",
                "compact",
                "min.compaction.lag.ms",
                "604800000");
        try (Admin admin = Admin.create(config)) {
            admin.createTopics(List.of(
                            new NewTopic("rules", 1, (short) 1).configs(ruleConfig),
                            new NewTopic("payments", 4, (short) 1),
                            new NewTopic("decisions", 1, (short) 1)))
                    .all()
                    .get();
        }
    }

    private void runSteps() throws ExecutionException, InterruptedException {
        Instant startTime = Instant.now();
        sendPayment("alice", "800", "DE", startTime, "approved");
        sendPayment("mallory", "5", "DE", Instant.now(), "stolen");

        sendRecord("rules", "large-amount", "{\"minAmount\": 500, \"minRisk\": 0}");
        sendRecord("rules", "high-risk", "{\"minAmount\": 0, \"minRisk\": 0.5}");
        Thread.sleep(ACTIVATION_WAIT.toMillis());
        sendPayment("alice", "800", "DE", Instant.now(), "large-amount");
        sendPayment("alice", "20", "BR", Instant.now(), "high-risk");

        System.out.println("A delayed or replayed payment gets the rules of its own time:");
        sendPayment("alice", "800", "DE", startTime, "approved");

        System.out.println("An invalid rule changes nothing, and a tombstone removes a rule:");
        sendRecord("rules", "large-amount", "{\"minAmount\": -1, \"minRisk\": 0}");
        sendRecord("rules", "high-risk", null);
        sendRecord("payments", "alice", "{\"cardId\": \"alice\"}");
        Thread.sleep(ACTIVATION_WAIT.toMillis());
        sendPayment("alice", "800", "DE", Instant.now(), "large-amount");
        sendPayment("alice", "20", "JP", Instant.now(), "approved");
    }

    private void sendRecord(String topic, String key, @Nullable String value)
            throws ExecutionException, InterruptedException {
        System.out.printf("  %s: %s = %s%n", topic, key, value);
        producer.send(new ProducerRecord<>(topic, key, value)).get();
    }

    private void sendPayment(String cardId, String amount, String country, Instant time, String expectedOutcome)
            throws ExecutionException, InterruptedException {
        var payment = new Payment(UUID.randomUUID(), cardId, new BigDecimal(amount), country, time);
        producer.send(new ProducerRecord<>(
                        "payments", cardId, new String(ScoringJob.PAYMENT_FORMAT.toBytes(payment), UTF_8)))
                .get();
        Decision decision = waitForDecision();
        System.out.printf(
                "  %s pays %s in %s: risk %.2f, %s%n", cardId, amount, country, decision.risk(), decision.outcome());
        if (!decision.payment().equals(payment) || !decision.outcome().equals(expectedOutcome)) {
            throw new IllegalStateException(
                    "Got %s, expected outcome=%s for %s".formatted(decision, expectedOutcome, payment));
        }
    }

    private Decision waitForDecision() {
        Instant deadline = Instant.now().plus(DECISION_TIMEOUT);
        while (Instant.now().isBefore(deadline)) {
            var records = consumer.poll(Duration.ofSeconds(1)).iterator();
            if (records.hasNext()) {
                return ScoringJob.DECISION_FORMAT.fromBytes(records.next().value());
            }
        }
        throw new IllegalStateException("No decision has appeared within " + DECISION_TIMEOUT);
    }
}
