package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The value of a record in the progress topic. It is true whether its transaction commits or not: the markers in the output
 * partitions decide which of {@code progress} and {@code previousProgress} holds.
 *
 * <p>Version 1 is the engine's progress alone, which holds only if its transaction has committed. Version 2 is the version byte, then
 * the components in order, with variable-width numbers and sized arrays and lists. Version 3 adds {@link Topic#isFormer}, and is
 * written only if that is true for a topic.
 *
 * @param progress the engine's progress after the records of this transaction
 * @param previousProgress the engine's progress before them; empty if there was none
 * @param producerId writes the topics that are published with sequences
 * @param isSealed whether nothing is written under {@code producerId} until a later progress record has committed
 */
record ProgressRecord(byte[] progress, byte[] previousProgress, long producerId, boolean isSealed, List<Topic> topics) {
    private static final byte FORMAT_VERSION = 3;
    private static final byte UNMARKED_FORMAT_VERSION = 2;

    /**
     * A topic that the stream has had a sink for.
     *
     * @param partitionCount distributes the stored records that name no partition, so that all writers agree on them
     * @param isFormer whether the last attempt that started the stream had no sink for the topic
     */
    record Topic(
            String name,
            Uuid id,
            boolean usesSequences,
            int partitionCount,
            List<Position> positions,
            boolean isFormer) {}

    /**
     * How far the stream has written one partition. Counts start at 0 with each {@code producerId}.
     *
     * @param recordCount the records before {@code progress}
     * @param previousCount the records before {@code previousProgress}
     * @param confirmedCount the records that were visible before this transaction
     * @param confirmedOffset is at or shortly before a confirmed record of the current producer id, or {@link #NO_OFFSET}
     * @param searchOffset precedes all unconfirmed records; {@link #NO_OFFSET} until a high watermark was read
     * @param transactionEpoch the producer epoch of the last earlier transaction that wrote the partition, or -1
     */
    record Position(
            int partition,
            long recordCount,
            long previousCount,
            long confirmedCount,
            long confirmedOffset,
            long searchOffset,
            int transactionEpoch) {
        static final long NO_OFFSET = -1;

        static Position createInitial(int partition) {
            return new Position(partition, 0, 0, 0, NO_OFFSET, NO_OFFSET, -1);
        }

        boolean isInTransaction() {
            return recordCount > confirmedCount;
        }
    }

    static boolean isVersion1(byte[] value) {
        return value.length > 0 && value[0] == 1;
    }

    static ProgressRecord wrapProgress(byte[] progress) {
        return new ProgressRecord(progress, progress, RecordBatch.NO_PRODUCER_ID, true, List.of());
    }

    static ProgressRecord decodeRecord(byte[] value) {
        if (value.length == 0 || isVersion1(value)) {
            return wrapProgress(value);
        }
        if (value[0] != FORMAT_VERSION && value[0] != UNMARKED_FORMAT_VERSION) {
            throw new ConnectorException(
                    "A progress record has formatVersion=%d, expected at most %d".formatted(value[0], FORMAT_VERSION));
        }
        try {
            ByteReader reader = new ByteReader(value, 1, value.length - 1);
            return new ProgressRecord(
                    reader.readSizedBytes(),
                    reader.readSizedBytes(),
                    reader.readSignedVarLong(),
                    reader.readByte() != 0,
                    readList(reader, topicReader -> readTopic(topicReader, value[0] == FORMAT_VERSION)));
        } catch (MalformedBytesException exception) {
            throw new ConnectorException("A progress record is corrupt: " + exception.getMessage(), exception);
        }
    }

    byte[] encodeRecord() {
        ByteWriter writer = new ByteWriter();
        boolean hasFormerTopic = topics.stream().anyMatch(Topic::isFormer);
        writer.writeByte(hasFormerTopic ? FORMAT_VERSION : UNMARKED_FORMAT_VERSION);
        writer.writeSizedBytes(progress, 0, progress.length);
        writer.writeSizedBytes(previousProgress, 0, previousProgress.length);
        writer.writeSignedVarLong(producerId);
        writer.writeByte(isSealed ? 1 : 0);
        writer.writeVarLong(topics.size());
        for (Topic topic : topics) {
            writer.writeString(topic.name);
            writer.writeLong(topic.id.getMostSignificantBits());
            writer.writeLong(topic.id.getLeastSignificantBits());
            writer.writeByte(topic.usesSequences ? 1 : 0);
            writer.writeVarLong(topic.partitionCount);
            writer.writeVarLong(topic.positions.size());
            for (Position position : topic.positions) {
                writer.writeVarLong(position.partition);
                writer.writeVarLong(position.recordCount);
                writer.writeSignedVarLong(position.previousCount - position.recordCount);
                writer.writeSignedVarLong(position.confirmedCount - position.recordCount);
                writer.writeVarLong(position.confirmedOffset + 1);
                writer.writeVarLong(position.searchOffset + 1);
                writer.writeVarLong(position.transactionEpoch + 1L);
            }
            if (hasFormerTopic) {
                writer.writeByte(topic.isFormer ? 1 : 0);
            }
        }
        return writer.toByteArray();
    }

    private static Topic readTopic(ByteReader reader, boolean hasFormerFlag) {
        return new Topic(
                reader.readString(),
                new Uuid(reader.readLong(), reader.readLong()),
                reader.readByte() != 0,
                reader.readVarInt(),
                readList(reader, ProgressRecord::readPosition),
                hasFormerFlag && reader.readByte() != 0);
    }

    private static Position readPosition(ByteReader reader) {
        int partition = reader.readVarInt();
        long recordCount = reader.readVarLong();
        return new Position(
                partition,
                recordCount,
                recordCount + reader.readSignedVarLong(),
                recordCount + reader.readSignedVarLong(),
                reader.readVarLong() - 1,
                reader.readVarLong() - 1,
                reader.readVarInt() - 1);
    }

    private static <T> List<T> readList(ByteReader reader, Function<ByteReader, T> readElement) {
        List<T> elements = new ArrayList<>();
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            elements.add(readElement.apply(reader));
        }
        return elements;
    }
}
