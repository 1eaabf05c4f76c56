package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.examples.merchants.CardVisit;
import io.keylane.examples.merchants.MerchantScore;
import io.keylane.examples.merchants.Payment;
import io.keylane.json.JsonFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** Runs the card-then-merchant example on real processes, and kills one of each role while payments arrive. */
class ChainedOrderIT extends FraudClusterFixture {
    private static final int PARTITION_COUNT = 3;
    private static final int BATCH_SIZE = 20;

    private final List<Payment> payments = new ArrayList<>();
    private volatile boolean isProducing = true;

    @Test
    void keepsSourceOrderAtEachMerchantWhileNodesAreKilled() throws Exception {
        List<String> fraudArguments = checker.getJobArguments(describeWorkload("smoke"));
        String address = fraudArguments.get(fraudArguments.indexOf("--bootstrap-servers") + 1);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
            admin.createTopics(List.of(
                            new NewTopic("payments", PARTITION_COUNT, (short) 1), new NewTopic("scores", 2, (short) 1)))
                    .all()
                    .get();
        }
        Keylane.runCommand(
                        "cluster",
                        "start",
                        getTarget(),
                        "--job",
                        "merchants",
                        "--base-port",
                        basePort,
                        "--",
                        address,
                        "payments",
                        "scores")
                .requireSuccess();

        CompletableFuture<Void> producer = CompletableFuture.runAsync(() -> producePayments(address));
        try {
            for (String nodeName :
                    List.of("worker-1", "storage-2", getStatus().path("leader").asText())) {
                waitForCommit();
                cluster.killNode(nodeName);
                cluster.startNode(nodeName);
            }
            waitForCommit();
        } finally {
            isProducing = false;
        }
        producer.get();

        Keylane.waitUntil(
                "all payments are committed", () -> Keylane.getCommittedCount(getTarget()) == payments.size());
        assertThat(getStatus().path("attempt").asInt()).isGreaterThan(1);
        stopCluster();
        checkScores(readScores(address, JsonFormat.forClass(MerchantScore.class)));
    }

    private void waitForCommit() {
        long committedCount = Keylane.getCommittedCount(getTarget());
        Keylane.waitUntil("more payments are committed", () -> Keylane.getCommittedCount(getTarget()) > committedCount);
    }

    /** A card has payments in all partitions, and half of all payments go to one merchant. */
    private void producePayments(String address) {
        JsonFormat<Payment> format = JsonFormat.forClass(Payment.class);
        RandomGenerator random = new SplittableRandom(1);
        try (var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", address), new ByteArraySerializer(), new ByteArraySerializer())) {
            while (isProducing) {
                for (int index = 0; index < BATCH_SIZE; index++) {
                    int merchant = random.nextBoolean() ? 0 : random.nextInt(20);
                    Payment payment =
                            new Payment(payments.size(), "card-" + random.nextInt(5000), "merchant-" + merchant);
                    payments.add(payment);
                    var unused = producer.send(
                            new ProducerRecord<>("payments", selectPartition(payment), null, format.toBytes(payment)));
                }
                producer.flush();
            }
        }
    }

    /** Replays the payments in the order of each merchant's scores, which must be an interleaving of the partitions. */
    private void checkScores(List<MerchantScore> scores) {
        Map<List<Object>, Long> lastPaymentIds = new HashMap<>();
        Map<List<String>, Long> visitCounts = new HashMap<>();
        Map<String, MerchantScore> lastScores = new HashMap<>();
        for (MerchantScore score : scores) {
            Payment payment = payments.get((int) score.visit().payment().paymentId());
            Long lastPaymentId =
                    lastPaymentIds.put(List.of(payment.merchantId(), selectPartition(payment)), payment.paymentId());
            assertThat(lastPaymentId == null ? -1 : lastPaymentId).isLessThan(payment.paymentId());

            long visitCount = visitCounts.merge(List.of(payment.cardId(), payment.merchantId()), 1L, Long::sum);
            MerchantScore last = lastScores.getOrDefault(payment.merchantId(), new MerchantScore(score.visit(), 0, 0));
            assertThat(score)
                    .isEqualTo(new MerchantScore(
                            new CardVisit(payment, visitCount),
                            last.paymentCount() + 1,
                            visitCount == 1 ? last.newCardStreak() + 1 : 0));
            lastScores.put(payment.merchantId(), score);
        }
        assertThat(scores.size()).isEqualTo(payments.size());
    }

    private static int selectPartition(Payment payment) {
        return (int) (payment.paymentId() % PARTITION_COUNT);
    }

    static <T> List<T> readScores(String address, JsonFormat<T> format) {
        Map<String, Object> config = Map.of(
                "bootstrap.servers", address, "isolation.level", "read_committed", "auto.offset.reset", "earliest");
        List<T> scores = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            List<TopicPartition> partitions = List.of(new TopicPartition("scores", 0), new TopicPartition("scores", 1));
            consumer.assign(partitions);
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
            while (partitions.stream()
                    .anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> scores.add(format.fromBytes(record.value())));
            }
        }
        return scores;
    }
}
