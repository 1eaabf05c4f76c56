package io.keylane.chaos.probe;

import fraudchecker.kafka.Clients;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import io.keylane.chaos.check.Promise;
import io.keylane.chaos.check.Violations;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Sends probes, and compares their results with a sequential model. One thread uses it. */
public final class ProbeClient implements AutoCloseable {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final String inputTopic;
    private final Violations violations;
    private final KafkaProducer<byte[], byte[]> producer;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Map<String, Long> recordCounts = new HashMap<>();
    private final Map<String, Probe> lastWrites = new HashMap<>();
    private final List<ProducerRecord<byte[], byte[]>> pendingRecords = new ArrayList<>();

    /** The results that have not appeared yet, by key. No queue is empty. */
    private final Map<String, Queue<String>> expectedResults = new HashMap<>();

    public ProbeClient(Topics topics, Violations violations) {
        this.inputTopic = topics.prefix() + ProbedFraudJob.SOURCE;
        this.violations = violations;
        producer = Clients.createProducer(topics, Map.of());
        consumer = Clients.createConsumer(topics);
        TopicPartition results = new TopicPartition(topics.prefix() + ProbedFraudJob.RESULT_TOPIC, 0);
        consumer.assign(List.of(results));
        consumer.seek(results, 0);
    }

    public static void createTopics(Topics topics, int partitionCount, boolean usesTransactions)
            throws ExecutionException, InterruptedException {
        try (var admin = Clients.createAdmin(topics)) {
            NewTopic input = new NewTopic(topics.prefix() + ProbedFraudJob.SOURCE, partitionCount, (short) -1);
            NewTopic output = new NewTopic(topics.prefix() + ProbedFraudJob.RESULT_TOPIC, 1, (short) -1)
                    .configs(usesTransactions ? Map.of() : TopicAdmin.OUTPUT_CONFIG);
            admin.createTopics(List.of(input, output)).all().get();
        }
    }

    public void addProbe(Probe probe) {
        String key = probe.key();
        Probe lastWrite = probe.operation() == Probe.Operation.READ ? lastWrites.get(key) : null;
        expectResult(
                key,
                Probe.formatResult(
                        recordCounts.merge(key, 1L, Long::sum), lastWrite == null ? null : lastWrite.generateValue()));
        if (probe.operation() == Probe.Operation.WRITE) {
            lastWrites.put(key, probe);
        }
        pendingRecords.add(new ProducerRecord<>(
                inputTopic, encodeText(key), encodeText(probe.operation() + " " + probe.argument())));
    }

    /** Sends a record that must have no effect to partition 0, and returns its offset. */
    public long sendInvalidRecord(@Nullable String key, String value) throws ExecutionException, InterruptedException {
        flushProbes();
        return producer.send(
                        new ProducerRecord<>(inputTopic, 0, key == null ? null : encodeText(key), encodeText(value)))
                .get()
                .offset();
    }

    public void expectDeadLetter(long offset) {
        expectResult(ProbedFraudJob.DEAD_LETTER_KEY, Long.toString(offset));
    }

    /** Sends the added probes in one burst. */
    @SuppressWarnings("FutureReturnValueIgnored") // The result of a lost probe is reported as missing.
    public void flushProbes() {
        pendingRecords.forEach(producer::send);
        pendingRecords.clear();
        producer.flush();
    }

    /** Returns when all expected results have appeared, or after a violation. */
    public void waitForResults() {
        flushProbes();
        long progressNanos = System.nanoTime();
        while (!expectedResults.isEmpty() && violations.isEmpty()) {
            for (var record : consumer.poll(POLL_TIMEOUT)) {
                checkResult(
                        new String(record.key(), StandardCharsets.UTF_8),
                        new String(record.value(), StandardCharsets.UTF_8));
                progressNanos = System.nanoTime();
            }
            if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                violations.addViolation(
                        Promise.P5,
                        "the probes of %d keys have had no result for %d s"
                                .formatted(expectedResults.size(), PROGRESS_TIMEOUT.toSeconds()));
            }
        }
    }

    /** Removes the state of all probes. Its results also reveal duplicates of the earlier ones. */
    public void clearState() {
        List.copyOf(recordCounts.keySet()).forEach(key -> addProbe(new Probe(key, Probe.Operation.CLEAR, 0)));
        recordCounts.clear();
        lastWrites.clear();
        waitForResults();
    }

    @Override
    public void close() {
        producer.close();
        consumer.close();
    }

    private void expectResult(String key, String text) {
        expectedResults.computeIfAbsent(key, unused -> new ArrayDeque<>()).add(text);
    }

    private void checkResult(String key, String text) {
        Queue<String> queue = expectedResults.getOrDefault(key, new ArrayDeque<>());
        String expected = queue.poll();
        if (!text.equals(expected)) {
            violations.addViolation(
                    Promise.P1,
                    "the probe of key=%s has the result '%s', expected '%s'".formatted(key, text, expected));
        }
        if (queue.isEmpty()) {
            expectedResults.remove(key);
        }
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
