package fraudchecker.watch;

import fraudchecker.util.Hashing;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** A summary of the records that a consumer saw in {@code topic}. {@code partitions} is indexed by partition. */
public record Observation(String topic, List<Range> partitions) {
    /** The count and checksum of the committed records with offsets in [startOffset, endOffset). */
    public record Range(long startOffset, long endOffset, long recordCount, long checksum) {
        public static Range createEmpty(long startOffset) {
            return new Range(startOffset, startOffset, 0, 0);
        }

        public Range addRecord(ConsumerRecord<byte[], byte[]> record) {
            long hash = Hashing.addLong(checksum, record.offset());
            hash = Hashing.addBytes(Hashing.addBytes(hash, record.key()), record.value());
            return new Range(startOffset, record.offset() + 1, recordCount + 1, hash);
        }
    }
}
