package fraudchecker.verify;

import fraudchecker.model.InvalidRecordException;
import fraudchecker.util.Utf8;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Compares the records of one output topic with the model. Partitions may be passed in by different threads. */
abstract class TopicComparison {
    final String topic;
    final Findings findings = new Findings();
    private final LongAdder actualCount = new LongAdder();

    TopicComparison(String topic) {
        this.topic = topic;
    }

    final void acceptRecord(ConsumerRecord<byte[], byte[]> record) {
        actualCount.increment();
        try {
            compareRecord(record);
        } catch (InvalidRecordException exception) {
            findings.addDefect(
                    Defect.UNEXPECTED, () -> describeRecord(record) + " is malformed: " + exception.getMessage());
        }
    }

    final long getActualCount() {
        return actualCount.sum();
    }

    abstract void compareRecord(ConsumerRecord<byte[], byte[]> record) throws InvalidRecordException;

    abstract long getExpectedCount();

    /** Returns the number of required records that have not arrived yet. */
    abstract long getPendingCount();

    /** Adds the defects that are known only after the last record, such as missing records. */
    abstract void finishComparison() throws Exception;

    static boolean hasKey(ConsumerRecord<byte[], byte[]> record, String expectedKey) {
        return expectedKey.equals(Utf8.decodeBytes(record.key()));
    }

    static String describeRecord(ConsumerRecord<byte[], byte[]> record) {
        return "partition %d offset %d key %s value %s"
                .formatted(
                        record.partition(),
                        record.offset(),
                        Utf8.decodeBytes(record.key()),
                        Utf8.decodeBytes(record.value()));
    }
}
