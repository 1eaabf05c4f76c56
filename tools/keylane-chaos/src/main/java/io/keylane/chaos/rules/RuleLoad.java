package io.keylane.chaos.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import fraudchecker.kafka.Clients;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.rules.RuleTopics;
import io.keylane.chaos.cluster.RepeatingTask;
import io.keylane.chaos.rules.RuledFraudJob.Request;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.KafkaProducer;

/** Changes a rule, and sends requests, every 50 ms. Some rules are invalid, and some requests are late or ahead of the clock. */
public final class RuleLoad {
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final int REQUESTS_PER_RULE = 10;
    private static final int RULE_COUNT = 8;
    private static final int CARD_COUNT = 100;
    private static final int PARTITION_COUNT = 3;

    private final RuleTopics topics;
    private final SplittableRandom random;
    private final KafkaProducer<byte[], byte[]> producer;
    private final RepeatingTask task;
    private long requestCount;

    /** Starts to send. */
    public RuleLoad(Topics topics, long seed) {
        this.topics = new RuleTopics(topics);
        random = new SplittableRandom(seed);
        producer = Clients.createProducer(topics, Map.of());
        task = new RepeatingTask("rule-load", PAUSE, this::sendRecords);
    }

    public static void createTopics(Topics topics, boolean usesTransactions)
            throws ExecutionException, InterruptedException {
        var ruleTopics = new RuleTopics(topics);
        ruleTopics.createTopic(RuledFraudJob.RULES, PARTITION_COUNT, RuleTopics.RULE_CONFIG);
        ruleTopics.createTopic(RuledFraudJob.REQUESTS, PARTITION_COUNT, Map.of());
        ruleTopics.createTopic(
                RuledFraudJob.DECISIONS, PARTITION_COUNT, usesTransactions ? Map.of() : TopicAdmin.OUTPUT_CONFIG);
    }

    /** Returns when Kafka has answered all records. */
    public void stopLoad() throws InterruptedException {
        task.stopTask();
        producer.close();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The replay reads what the topics hold.
    private void sendRecords() {
        String value =
                switch (random.nextInt(20)) {
                    case 0 -> null;
                    case 1 -> "invalid";
                    default -> Integer.toString(random.nextInt(1_000_000));
                };
        producer.send(topics.createRecord(RuledFraudJob.RULES, selectRuleKey(), value));
        for (int count = 0; count < REQUESTS_PER_RULE; count++) {
            long leadMillis = random.nextInt(200) == 0 ? random.nextLong(-10_000, 1000) : 0;
            var request = new Request(
                    requestCount++,
                    "card-" + random.nextInt(CARD_COUNT),
                    selectRuleKey(),
                    System.currentTimeMillis() + leadMillis);
            producer.send(topics.createRecord(
                    RuledFraudJob.REQUESTS,
                    request.card(),
                    new String(RuledFraudJob.REQUEST_FORMAT.toBytes(request), UTF_8)));
        }
    }

    private String selectRuleKey() {
        return "rule-" + random.nextInt(RULE_COUNT);
    }
}
