package io.keylane.kafka;

/**
 * What an output topic and the producer accept. A committed record that Kafka refused would block all later output.
 *
 * @param maxBatchBytes the smallest of the topic's and the producer's limits, which apply to a whole record batch
 */
record TopicLimits(String topic, long maxBatchBytes, boolean isCompacted) {
    /** Covers the batch header (61 bytes), the record header (at most 21 bytes), lengths and a compression frame. */
    private static final int BATCH_OVERHEAD_BYTES = 160;

    /** Compression enlarges incompressible bytes by less than this fraction. */
    private static final int EXPANSION_DIVISOR = 128;

    void checkRecord(KafkaRecordWriter record) {
        long maxRecordBytes = maxBatchBytes - maxBatchBytes / EXPANSION_DIVISOR - BATCH_OVERHEAD_BYTES;
        if (record.getRecordBytes() > maxRecordBytes) {
            throw new IllegalArgumentException(("A record for Kafka topic '%s' has recordBytes=%d, but"
                            + " max.message.bytes and max.request.size allow at most %d")
                    .formatted(topic, record.getRecordBytes(), maxRecordBytes));
        }
        if (isCompacted && !record.hasKey()) {
            throw new IllegalArgumentException(
                    "A record for the compacted Kafka topic '%s' must have a key".formatted(topic));
        }
    }
}
