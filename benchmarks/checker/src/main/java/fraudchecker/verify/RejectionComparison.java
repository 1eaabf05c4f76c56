package fraudchecker.verify;

import fraudchecker.model.InvalidRecordException;
import fraudchecker.model.JobResult;
import fraudchecker.model.Rejection;
import fraudchecker.util.Utf8;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/**
 * Compares key and value byte for byte, each truncated to 256 KiB. After a truncation, the header
 * {@code original-size} must be the key size plus the value size. The header {@code reason} may be any non-empty text.
 */
public final class RejectionComparison extends KeyedComparison<String, Rejection> {
    private static final int MAX_BYTES = 256 << 10;

    RejectionComparison(String topic, JobResult result) {
        super(topic);
        result.getRejections().forEach(this::addRequired);
    }

    @Override
    Rejection parseRecord(ConsumerRecord<byte[], byte[]> record) throws InvalidRecordException {
        return parseRejection(record);
    }

    public static Rejection parseRejection(ConsumerRecord<byte[], byte[]> record) throws InvalidRecordException {
        try {
            return new Rejection(
                    Integer.parseInt(getHeader(record, "source-partition")),
                    Long.parseLong(getHeader(record, "source-offset")),
                    record.key(),
                    record.value(),
                    getHeader(record, "reason"));
        } catch (NumberFormatException exception) {
            throw new InvalidRecordException("header source-partition or source-offset is not decimal text");
        }
    }

    @Override
    String getIdentity(Rejection rejection) {
        return rejection.sourcePartition() + ":" + rejection.sourceOffset();
    }

    @Override
    boolean isMatch(Rejection expected, Rejection actual, ConsumerRecord<byte[], byte[]> record) {
        return Arrays.equals(truncateBytes(expected.key()), actual.key())
                && Arrays.equals(truncateBytes(expected.value()), actual.value())
                && isOriginalSizeCorrect(expected, record);
    }

    @Override
    String describeValue(Rejection rejection) {
        return "source-partition %d source-offset %d key %s value %s (%s)"
                .formatted(
                        rejection.sourcePartition(),
                        rejection.sourceOffset(),
                        Utf8.decodeBytes(rejection.key()),
                        Utf8.decodeBytes(rejection.value()),
                        rejection.reason());
    }

    private static boolean isOriginalSizeCorrect(Rejection expected, ConsumerRecord<byte[], byte[]> record) {
        int keySize = getSize(expected.key());
        int valueSize = getSize(expected.value());
        if (keySize <= MAX_BYTES && valueSize <= MAX_BYTES) {
            return true;
        }
        Header header = record.headers().lastHeader("original-size");
        return header != null && Integer.toString(keySize + valueSize).equals(Utf8.decodeBytes(header.value()));
    }

    private static byte[] truncateBytes(byte[] bytes) {
        return getSize(bytes) > MAX_BYTES ? Arrays.copyOf(bytes, MAX_BYTES) : bytes;
    }

    private static int getSize(byte[] bytes) {
        return bytes == null ? 0 : bytes.length;
    }

    private static String getHeader(ConsumerRecord<byte[], byte[]> record, String name) throws InvalidRecordException {
        Header header = record.headers().lastHeader(name);
        if (header == null || header.value() == null || header.value().length == 0) {
            throw new InvalidRecordException("header " + name + " is absent or empty");
        }
        return Utf8.decodeBytes(header.value());
    }
}
