package io.keylane.benchmark.rules;

import fraudchecker.kafka.Clients;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.rules.RuleHistory;
import fraudchecker.rules.RuleTopics;
import fraudchecker.rules.RuleTopics.TextRecord;
import fraudchecker.workload.Identifiers;
import io.keylane.benchmark.report.Metric;
import io.keylane.node.StartupException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;

/** Changes one entry of {@link BlocklistJob} ten times a second, to the time of sending, and probes it every 10 ms. */
@SuppressWarnings("FutureReturnValueIgnored") // The verification counts the probes, and the job checks the blocklist.
public final class RuleUpdates implements AutoCloseable {
    private static final String KEY = "rule";
    private static final int MIN_CARD_COUNT = 10_000_000;
    private static final long PROBE_INTERVAL_MILLIS = 10;
    private static final int PROBES_PER_UPDATE = 10;
    private static final Duration RESULT_TIMEOUT = Duration.ofSeconds(30);

    private final RuleTopics topics;
    private final KafkaProducer<byte[], byte[]> producer;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private int probeCount;

    /** Starts to send. */
    public RuleUpdates(String bootstrapServers) {
        topics = new RuleTopics(new Topics(bootstrapServers, ""));
        producer = Clients.createProducer(topics.topics(), Map.of("linger.ms", 0));
        executor.scheduleAtFixedRate(this::sendRecords, 0, PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Creates the job's topics, and writes the blocked ones of at least 10 million cards, so that a smaller workload has the same table. */
    public static void createBlocklist(String bootstrapServers, int cardCount) throws InterruptedException {
        var topics = new RuleTopics(new Topics(bootstrapServers, ""));
        try (var producer = Clients.createProducer(topics.topics(), Map.of())) {
            topics.createTopic(BlocklistJob.BLOCKLIST, 1, RuleTopics.RULE_CONFIG);
            topics.createTopic(BlocklistJob.PROBES, 1, Map.of());
            topics.createTopic(BlocklistJob.RESULTS, 1, TopicAdmin.OUTPUT_CONFIG);
            for (int card = Identifiers.HOT_KEY; card < Math.max(cardCount, MIN_CARD_COUNT); card++) {
                String cardId = Identifiers.formatCardId(card);
                if (BlocklistJob.isBlocked(cardId)) {
                    producer.send(topics.createRecord(
                            BlocklistJob.BLOCKLIST, cardId, Long.toString(BlocklistJob.getBlockedValue(cardId))));
                }
            }
        } catch (ExecutionException exception) {
            throw new StartupException("Cannot create the topics of the blocklist", exception);
        }
    }

    private void sendRecords() {
        String time = Long.toString(System.currentTimeMillis());
        if (probeCount++ % PROBES_PER_UPDATE == 0) {
            producer.send(topics.createRecord(BlocklistJob.BLOCKLIST, KEY, time));
        }
        producer.send(topics.createRecord(BlocklistJob.PROBES, KEY, time));
    }

    /** Ends the load, compares each result with a replay, and returns the figures. */
    public Map<Metric, Double> verifyResults() throws ExecutionException, InterruptedException {
        executor.shutdown();
        executor.awaitTermination(RESULT_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        producer.flush();
        var history = new RuleHistory();
        topics.scanTopic(BlocklistJob.BLOCKLIST, history::addRecord);
        List<Long> applyMillis = new ArrayList<>();
        List<Long> publishMillis = new ArrayList<>();
        Set<Long> seenValues = new HashSet<>();
        for (TextRecord result : waitForResults()) {
            long timeMillis =
                    Long.parseLong(Objects.requireNonNull(result.value()).split(" ", 2)[0]);
            Long sendMillis = history.findValue(KEY, timeMillis);
            if (!(timeMillis + " " + sendMillis).equals(result.value())) {
                throw new StartupException(
                        "A probe has result='%s', expected value=%s".formatted(result.value(), sendMillis));
            }
            if (sendMillis != null && seenValues.add(sendMillis)) {
                applyMillis.add(timeMillis - sendMillis);
                publishMillis.add(result.timeMillis() - sendMillis);
            }
        }
        return Map.of(
                Metric.RULE_APPLY_P99_MS,
                computeP99(applyMillis),
                Metric.RULE_PUBLISH_P99_MS,
                computeP99(publishMillis));
    }

    private List<TextRecord> waitForResults() throws ExecutionException, InterruptedException {
        long deadlineNanos = System.nanoTime() + RESULT_TIMEOUT.toNanos();
        List<TextRecord> results = new ArrayList<>();
        while (results.size() < probeCount && System.nanoTime() - deadlineNanos < 0) {
            results.clear();
            topics.scanTopic(BlocklistJob.RESULTS, results::add);
        }
        if (results.size() != probeCount) {
            throw new StartupException("The %d probes have %d results".formatted(probeCount, results.size()));
        }
        return results;
    }

    private static double computeP99(List<Long> values) {
        return values.stream()
                .sorted()
                .skip(values.size() * 99L / 100)
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void close() {
        executor.shutdownNow();
        producer.close(Duration.ZERO);
    }
}
