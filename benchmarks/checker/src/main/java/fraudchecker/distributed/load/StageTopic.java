package fraudchecker.distributed.load;

import fraudchecker.distributed.digest.EventBlocks;
import fraudchecker.distributed.log.Stage;
import fraudchecker.kafka.Clients;
import fraudchecker.kafka.Topics;
import fraudchecker.util.Clocks;
import fraudchecker.util.Json;
import fraudchecker.util.Utf8;
import fraudchecker.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** The stages of a run, in the manifest topic. Not thread-safe. */
public final class StageTopic implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofMinutes(5);

    private final Topics topics;
    private final TopicPartition partition;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final List<Stage> stages = new ArrayList<>();

    public StageTopic(Topics topics) {
        this.topics = topics;
        this.partition = new TopicPartition(topics.getManifests(), 0);
        this.consumer = Clients.createConsumer(topics, Map.of("fetch.max.wait.ms", 500));
        consumer.assign(List.of(partition));
        consumer.seek(partition, 0);
    }

    static Stage parseStage(ConsumerRecord<byte[], byte[]> record) {
        return Json.parseValue(record.value(), Stage.class);
    }

    /** Returns the end of a stage of {@code eventCount} measured events, or throws if the model cannot verify such a stage. */
    public static long computeEndIndex(Workload workload, long startIndex, long eventCount) {
        long blockSize = new EventBlocks(workload).blockSize();
        if (eventCount < 0 || eventCount % blockSize != 0) {
            throw new IllegalArgumentException(
                    "--stage-events %d must be 0 or a positive multiple of %d, the block size for event_time_rate=%d"
                            .formatted(eventCount, blockSize, workload.eventTimeRate()));
        }
        long endIndex = Math.max(startIndex, workload.getPreloadEventCount()) + eventCount;
        if (endIndex > workload.getPreloadEventCount() + workload.eventCount()) {
            throw new IllegalArgumentException(
                    "--stage-events %d exceeds what is left of events=%d, where the model ends"
                            .formatted(eventCount, workload.eventCount()));
        }
        return endIndex;
    }

    /** Appends a stage that starts at the first whole second after {@code delay}. The first stage also includes the preload. */
    public void announceStage(Workload workload, String name, long eventCount, long rate, Duration delay)
            throws ExecutionException, InterruptedException {
        if (rate < 1) {
            throw new IllegalArgumentException("--rate " + rate + " is not positive");
        }
        long endOffset =
                Objects.requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
        while (consumer.position(partition) < endOffset) {
            pollStages();
        }
        if (findStage(name).isPresent()) {
            throw new IllegalArgumentException("--stage " + name + " has already been sent: use a new name");
        }
        long startIndex = stages.isEmpty() ? 0 : stages.get(stages.size() - 1).endIndex();
        long endIndex = computeEndIndex(workload, startIndex, eventCount);
        try (var producer = Clients.createProducer(topics, Map.of("linger.ms", 0))) {
            long startSecond = Clocks.getEpochMicros() / 1_000_000 + 1 + delay.toSeconds();
            Stage stage = new Stage(name, startIndex, endIndex, rate, startSecond * 1_000_000);
            producer.send(new ProducerRecord<>(partition.topic(), Utf8.encodeText(Json.formatValue(stage))))
                    .get();
        }
    }

    public Stage waitForStage(String name) {
        long deadlineNanos = System.nanoTime() + ANNOUNCEMENT_TIMEOUT.toNanos();
        while (findStage(name).isEmpty() && System.nanoTime() < deadlineNanos) {
            pollStages();
        }
        return findStage(name)
                .orElseThrow(() ->
                        new IllegalArgumentException("the generator of share 0 did not announce --stage %s within %d s"
                                .formatted(name, ANNOUNCEMENT_TIMEOUT.toSeconds())));
    }

    /** Has no timeout. Returns when the broker that answers knows all topics of the job. */
    public void waitUntilTopicsExist() {
        while (!hasTopics()) {
            LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
        }
    }

    private boolean hasTopics() {
        try {
            return consumer.listTopics(Duration.ofSeconds(5)).keySet().containsAll(topics.getJobTopics());
        } catch (TimeoutException exception) {
            return false;
        }
    }

    /** Has no timeout, so that it can wait for the end of a run. */
    public void waitUntilAnnounced(String name) {
        while (findStage(name).isEmpty()) {
            pollStages();
        }
    }

    @Override
    public void close() {
        consumer.close();
    }

    private void pollStages() {
        consumer.poll(POLL_TIMEOUT).forEach(record -> stages.add(parseStage(record)));
    }

    private Optional<Stage> findStage(String name) {
        return stages.stream().filter(stage -> stage.name().equals(name)).findFirst();
    }
}
