package fraudchecker.distributed.load;

import fraudchecker.distributed.log.Share;
import fraudchecker.kafka.Clients;
import fraudchecker.kafka.Topics;
import fraudchecker.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Copies one share of the payments to the scores, without state or transactions: a lower bound for any job's latency. */
public record ShareRelay(Topics topics, Workload workload, Share share, int lingerMs) {
    /** Runs until the process is killed. */
    @SuppressWarnings("FutureReturnValueIgnored") // The report shows a lost record as a lower rate.
    public void copyRecords() {
        List<TopicPartition> partitions = share.selectPartitions(workload).stream()
                .mapToObj(partition -> new TopicPartition(topics.getPayments(), partition))
                .toList();
        Map<String, Object> producerConfig = Map.of(
                "linger.ms", lingerMs,
                "batch.size", 1 << 20,
                "buffer.memory", 256L << 20,
                "max.request.size", 8 << 20,
                "max.in.flight.requests.per.connection", 1);
        String outputTopic = topics.getScores();
        try (var consumer = Clients.createConsumer(topics);
                var producer = Clients.createProducer(topics, producerConfig)) {
            consumer.assign(partitions);
            partitions.forEach(partition -> consumer.seek(partition, 0));
            while (true) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    producer.send(new ProducerRecord<>(outputTopic, record.partition(), record.key(), record.value()));
                }
            }
        }
    }
}
