package io.keylane.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.LongSerializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** The Kafka topics of {@link FixtureJob}. */
record FixtureTopics(String bootstrapServers) {
    /** Takes the arguments {@code BOOTSTRAP_SERVERS START END}, and creates the topics if {@code START} is 0. */
    public static void main(String[] arguments) throws ExecutionException, InterruptedException {
        long start = Long.parseLong(arguments[1]);
        if (start == 0) {
            try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
                admin.createTopics(
                                List.of(new NewTopic("numbers", 1, (short) 1), new NewTopic("results", 2, (short) 1)))
                        .all()
                        .get();
            }
        }
        new FixtureTopics(arguments[0]).produceNumbers(start, Long.parseLong(arguments[2]));
    }

    void produceNumbers(long start, long end) throws ExecutionException, InterruptedException {
        Map<String, Object> properties = Map.of("bootstrap.servers", bootstrapServers, "linger.ms", 0);
        try (var producer = new KafkaProducer<>(properties, new LongSerializer(), new LongSerializer())) {
            for (long number = start; number < end; number++) {
                producer.send(new ProducerRecord<>("numbers", number)).get();
            }
        }
    }

    /** Returns each committed result as its key, its header and its value, separated by {@code |}. */
    List<String> readResults() {
        Map<String, Object> properties =
                Map.of("bootstrap.servers", bootstrapServers, "isolation.level", "read_committed");
        List<TopicPartition> partitions = List.of(new TopicPartition("results", 0), new TopicPartition("results", 1));
        List<String> results = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            consumer.endOffsets(partitions).forEach((partition, endOffset) -> {
                while (consumer.position(partition) < endOffset) {
                    for (var record : consumer.poll(Duration.ofMillis(100))) {
                        String header =
                                new String(record.headers().lastHeader("length").value(), UTF_8);
                        results.add(String.join("|", record.key(), header, record.value()));
                    }
                }
            });
        }
        return results;
    }
}
