package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.nio.ByteBuffer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A record of a {@link ClaimLog}. Its key is {@code claim/RANDOM_ID/TOPIC/JOB_NAME}, so compaction removes none. Its value is the
 * version byte, then the other components in order.
 *
 * @param checkedOffset the instance has accepted all claims below this offset of the progress partition
 */
record ClaimRecord(String jobName, String topic, Uuid topicId, String instanceId, long checkedOffset) {
    private static final byte FORMAT_VERSION = 1;
    private static final String KEY_PREFIX = "claim";
    private static final int KEY_PART_COUNT = 4;

    /** Returns null unless the record is a claim. */
    static @Nullable ClaimRecord decodeRecord(@Nullable ByteBuffer key, @Nullable ByteBuffer value) {
        if (key == null || value == null) {
            return null;
        }
        String[] keyParts = Utils.utf8(key).split("/", KEY_PART_COUNT);
        if (keyParts.length != KEY_PART_COUNT || !keyParts[0].equals(KEY_PREFIX)) {
            return null;
        }
        var reader = new ByteReader(Utils.toArray(value));
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new ConnectorException("A claim of topic '%s' has version=%d, expected %d"
                    .formatted(keyParts[2], version, FORMAT_VERSION));
        }
        return new ClaimRecord(
                keyParts[3],
                keyParts[2],
                new Uuid(reader.readLong(), reader.readLong()),
                reader.readString(),
                reader.readLong());
    }

    OutputRecord encodeRecord() {
        var value = new ByteWriter();
        value.writeByte(FORMAT_VERSION);
        value.writeLong(topicId.getMostSignificantBits());
        value.writeLong(topicId.getLeastSignificantBits());
        value.writeString(instanceId);
        value.writeLong(checkedOffset);
        return ProgressLog.createRecord(
                String.join("/", KEY_PREFIX, Uuid.randomUuid().toString(), topic, jobName), value.toByteArray());
    }
}
