package fraudchecker.workload;

import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;

/** Assigns record keys to partitions. */
public enum Partitioner {
    /** The default of Kafka's Java producer. */
    MURMUR2,
    /** The default of librdkafka. */
    CRC32;

    public int computePartition(byte[] key, int partitionCount) {
        if (this == MURMUR2) {
            return Utils.toPositive(Utils.murmur2(key)) % partitionCount;
        }
        CRC32 checksum = new CRC32();
        checksum.update(key);
        return (int) (checksum.getValue() % partitionCount);
    }
}
