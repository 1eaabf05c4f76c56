package fraudchecker.selftest;

import fraudchecker.kafka.Clients;
import fraudchecker.kafka.Topics;
import fraudchecker.model.Rejection;
import fraudchecker.model.Score;
import fraudchecker.util.Json;
import fraudchecker.util.Utf8;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Writes simulated job output in Kafka transactions, with another partitioner than that of the input. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed send fails the commit of its transaction.
final class OutputPublisher implements AutoCloseable {
    private final Topics topics;
    private final KafkaProducer<byte[], byte[]> producer;
    private final int partitionCount;

    OutputPublisher(Topics topics) {
        this.topics = topics;
        this.producer = Clients.createProducer(topics, Map.of("transactional.id", topics.prefix() + "publisher"));
        this.partitionCount = producer.partitionsFor(topics.getScores()).size();
        producer.initTransactions();
    }

    void commitOutput(JobOutput output) {
        writeOutput(output);
        producer.commitTransaction();
    }

    void abortOutput(JobOutput output) {
        writeOutput(output);
        producer.abortTransaction();
    }

    @Override
    public void close() {
        producer.close();
    }

    private void writeOutput(JobOutput output) {
        producer.beginTransaction();
        for (Score score : output.scores) {
            sendJson(topics.getScores(), score.cardId(), score, output.misroutedScores.contains(score) ? 1 : 0);
        }
        output.expiredHolds.forEach(hold -> sendJson(topics.getExpiredHolds(), hold.cardId(), hold, 0));
        output.windows.forEach(window -> sendJson(topics.getMerchantWindows(), window.merchantId(), window, 0));
        output.rejections.forEach(this::sendRejection);
        // Without a flush, an abort would discard the records before they reach the log.
        producer.flush();
    }

    private void sendJson(String topic, String key, Object value, int partitionShift) {
        int partition = (Math.floorMod(key.hashCode(), partitionCount) + partitionShift) % partitionCount;
        producer.send(
                new ProducerRecord<>(topic, partition, Utf8.encodeText(key), Utf8.encodeText(Json.formatValue(value))));
    }

    private void sendRejection(Rejection rejection) {
        var record = new ProducerRecord<>(topics.getRejectedPayments(), rejection.key(), rejection.value());
        record.headers().add("source-partition", Utf8.encodeText(Integer.toString(rejection.sourcePartition())));
        record.headers().add("source-offset", Utf8.encodeText(Long.toString(rejection.sourceOffset())));
        record.headers().add("reason", Utf8.encodeText(rejection.reason()));
        producer.send(record);
    }
}
