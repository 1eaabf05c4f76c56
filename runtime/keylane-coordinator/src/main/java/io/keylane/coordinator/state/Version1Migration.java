package io.keylane.coordinator.state;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.tagged.TaggedCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.WireFormat;

/**
 * Converts log entries and snapshots of format version 1, which is positional, to tagged fields. A component's position
 * becomes its field number. The layouts here are frozen and refer to no record, so fields that were added later are
 * absent from the result.
 *
 * <p>In version 1, numbers are zigzag varints. Any other value starts with a varint that is 0 for null, and otherwise 1
 * plus its length, ordinal or component count.
 */
final class Version1Migration {
    private interface Layout {
        void convertField(ByteReader input, int fieldNumber, CodedOutputStream output) throws IOException;
    }

    private interface ReferenceLayout {
        void convertField(int header, ByteReader input, int fieldNumber, CodedOutputStream output) throws IOException;
    }

    /** An int, a long or a boolean, whose varint is the same in both versions. */
    @SuppressWarnings("UnnecessaryLambda") // The other layouts are constants too.
    private static final Layout NUMBER = (input, number, output) -> output.writeUInt64(number, input.readVarLong());

    private static final Layout BOXED_NUMBER =
            defineReference((header, input, number, output) -> NUMBER.convertField(input, number, output));
    private static final Layout ENUM =
            defineReference((ordinal, input, number, output) -> output.writeEnum(number, ordinal));
    private static final Layout STRING =
            defineReference((length, input, number, output) -> output.writeByteArray(number, input.readBytes(length)));
    private static final Layout NUMBERS = defineReference((count, input, number, output) -> {
        int start = input.getPosition();
        for (int index = 0; index < count; index++) {
            input.readVarLong();
        }
        output.writeByteArray(number, input.getArray(), start, input.getPosition() - start);
    });

    private static final Layout CHECKPOINT = defineRecord(NUMBER, NUMBER);
    private static final Layout ENDPOINT = defineRecord(STRING, STRING, NUMBER);
    private static final Layout POSITION = defineRecord(STRING, NUMBER, STRING, NUMBER, NUMBER);
    private static final Layout POSITIONS = defineCollection(POSITION);
    private static final Layout MOVES = defineCollection(defineRecord(NUMBER, NUMBER, NUMBER, NUMBER));
    private static final Layout PLACEMENT = defineRecord(NUMBER, defineCollection(ENDPOINT), NUMBERS, MOVES);
    private static final Layout SCHEMAS = defineCollection(defineRecord(STRING, STRING, ENUM, STRING, STRING, STRING));
    private static final Layout CATALOG = defineRecord(SCHEMAS, defineCollection(defineCollection(STRING)));
    private static final Layout WORKERS = defineCollection(defineRecord(ENDPOINT, NUMBER, NUMBERS));
    private static final Layout PARTITIONS = defineCollection(defineRecord(POSITION, NUMBER));
    private static final Layout ATTEMPT = defineRecord(NUMBER, STRING, NUMBER, WORKERS, NUMBERS, PARTITIONS, NUMBER);
    private static final Layout OFFSETS = defineCollection(defineRecord(STRING, NUMBER, NUMBER));
    private static final Layout SUMMARIES =
            defineCollection(defineRecord(STRING, NUMBER, NUMBER, ENUM, NUMBER, NUMBER, NUMBER, OFFSETS, STRING));
    private static final Layout FAILURE = defineRecord(NUMBER, STRING, STRING, NUMBER, NUMBER);
    private static final Layout LIFECYCLE = defineRecord(ENUM, FAILURE, NUMBER, NUMBERS);
    private static final Layout RECOVERY_POINT =
            defineRecord(CHECKPOINT, POSITIONS, NUMBERS, NUMBER, defineCollection(NUMBERS), NUMBER, NUMBER);
    private static final Layout JOB = defineRecord(
            NUMBER,
            STRING,
            STRING,
            NUMBER,
            CATALOG,
            CATALOG,
            STRING,
            PLACEMENT,
            ATTEMPT,
            RECOVERY_POINT,
            NUMBER,
            LIFECYCLE,
            defineCollection(CHECKPOINT));
    private static final Layout MEMBERSHIP = defineRecord(NUMBER, defineCollection(STRING));
    private static final Layout SNAPSHOT = defineRecord(
            MEMBERSHIP, NUMBER, defineCollection(STRING, BOXED_NUMBER), defineCollection(defineRecord(JOB, SUMMARIES)));

    /** In the order of the stored type index. */
    private static final List<Layout> CHANGES = List.of(
            defineChange("CreateJob", STRING, PLACEMENT),
            defineChange("StartAttempt", ATTEMPT, CATALOG, SUMMARIES),
            defineChange(
                    "CompleteCheckpoint",
                    CHECKPOINT,
                    POSITIONS,
                    NUMBERS,
                    NUMBER,
                    NUMBER,
                    NUMBER,
                    NUMBER,
                    NUMBER,
                    NUMBER),
            defineChange("DeclineCheckpoints", SUMMARIES),
            defineChange("ChangePlacement", PLACEMENT),
            defineChange("HaltJob", LIFECYCLE, SUMMARIES),
            defineChange("ReleasePin", CHECKPOINT),
            defineChange("DecommissionNode", STRING, NUMBER),
            defineChange("AddPin"),
            defineChange("StartEdit", NUMBER, SUMMARIES),
            defineChange("CommitEdit", CHECKPOINT, NUMBER, STRING),
            defineChange("FinishImport", NUMBER, CATALOG, POSITIONS, NUMBERS),
            defineChange("DeleteJob"));

    private Version1Migration() {}

    /** {@code reader} is positioned after the format version. */
    static byte[] convertCommand(ByteReader reader) {
        return convertValue(reader, (input, number, output) -> {
            output.writeTag(number, WireFormat.WIRETYPE_START_GROUP);
            output.writeString(1, input.readString());
            output.writeSInt64(2, input.readVarLong());
            CHANGES.get(input.readByte()).convertField(input, 3, output);
            output.writeTag(number, WireFormat.WIRETYPE_END_GROUP);
        });
    }

    /** {@code reader} is positioned after the format version. */
    static byte[] convertSnapshot(ByteReader reader) {
        return convertValue(reader, SNAPSHOT);
    }

    private static byte[] convertValue(ByteReader input, Layout layout) {
        ByteWriter writer = new ByteWriter();
        CodedOutputStream output = CodedOutputStream.newInstance(writer.asOutputStream());
        try {
            layout.convertField(input, TaggedCodec.ROOT_FIELD_NUMBER, output);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        checkCount("remainingBytes", input.getRemainingBytes(), 0);
        return writer.toByteArray();
    }

    private static Layout defineReference(ReferenceLayout layout) {
        return (input, number, output) -> {
            int header = input.readVarInt() - 1;
            if (header >= 0) {
                layout.convertField(header, input, number, output);
            }
        };
    }

    private static Layout defineRecord(Layout... components) {
        return defineReference((componentCount, input, number, output) -> {
            checkCount("componentCount", componentCount, components.length);
            convertGroup(components, 1, input, number, output);
        });
    }

    /** {@code parts} is the element of a list, or the key and the value of a map. */
    private static Layout defineCollection(Layout... parts) {
        return defineReference((size, input, number, output) -> convertGroup(parts, size, input, number, output));
    }

    private static Layout defineChange(String name, Layout... components) {
        Layout change = defineRecord(components);
        int memberNumber = TaggedCodec.computeMemberNumber("Change$" + name);
        return (input, number, output) -> {
            output.writeTag(number, WireFormat.WIRETYPE_START_GROUP);
            change.convertField(input, memberNumber, output);
            output.writeTag(number, WireFormat.WIRETYPE_END_GROUP);
        };
    }

    private static void convertGroup(
            Layout[] fields, int repeatCount, ByteReader input, int fieldNumber, CodedOutputStream output)
            throws IOException {
        output.writeTag(fieldNumber, WireFormat.WIRETYPE_START_GROUP);
        for (int repetition = 0; repetition < repeatCount; repetition++) {
            for (int index = 0; index < fields.length; index++) {
                fields[index].convertField(input, index + 1, output);
            }
        }
        output.writeTag(fieldNumber, WireFormat.WIRETYPE_END_GROUP);
    }

    private static void checkCount(String name, int actual, int expected) {
        if (actual != expected) {
            throw new MalformedBytesException(
                    "Coordinator data of formatVersion=1 has %s=%d, expected %d".formatted(name, actual, expected));
        }
    }
}
