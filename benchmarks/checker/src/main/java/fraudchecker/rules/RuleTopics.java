package fraudchecker.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import fraudchecker.kafka.Clients;
import fraudchecker.kafka.PartitionScanner;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Creates, writes and scans topics whose keys and values are text. Each name gets the prefix of {@code topics}. */
public record RuleTopics(Topics topics) {
    public static final Map<String, String> RULE_CONFIG = Map.of(
            "message.timestamp.type",
            "LogAppendTime",
            "cleanup.policy",
            "compact",
            "min.compaction.lag.ms",
            "604800000");

    /** {@code timeMillis} is the record's timestamp. */
    public record TextRecord(String key, @Nullable String value, long timeMillis) {}

    public void createTopic(String name, int partitionCount, Map<String, String> config)
            throws ExecutionException, InterruptedException {
        try (var admin = Clients.createAdmin(topics)) {
            admin.createTopics(
                            List.of(new NewTopic(topics.prefix() + name, partitionCount, (short) -1).configs(config)))
                    .all()
                    .get();
        }
    }

    public ProducerRecord<byte[], byte[]> createRecord(String name, String key, @Nullable String value) {
        return new ProducerRecord<>(
                topics.prefix() + name, key.getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8));
    }

    /** Passes on the committed records, one partition after another. */
    public void scanTopic(String name, Consumer<TextRecord> handler) throws ExecutionException, InterruptedException {
        List<Long> endOffsets;
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            endOffsets = admin.getEndOffsets(topics.prefix() + name, IsolationLevel.READ_COMMITTED);
        }
        for (int partition = 0; partition < endOffsets.size(); partition++) {
            PartitionScanner.scanPartition(
                    topics,
                    new TopicPartition(topics.prefix() + name, partition),
                    endOffsets.get(partition),
                    record -> handler.accept(decodeRecord(record)));
        }
    }

    private static TextRecord decodeRecord(ConsumerRecord<byte[], byte[]> record) {
        return new TextRecord(
                new String(record.key(), UTF_8),
                record.value() == null ? null : new String(record.value(), UTF_8),
                record.timestamp());
    }
}
