package io.keylane.protocol.format;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The <b>sections</b> of one epoch of one lane: for each lane of the attempt, what this epoch sends to it. They are in the outbox of the sender's
 * first shard, after the {@link CommitRecord} if there is one:
 *
 * <pre>
 * 5 (1 byte), lane count, length of each section (variable-width numbers), the sections, the outbox without them
 * section: the writer's checksum (4 bytes), payload
 * </pre>
 *
 * A replica therefore extracts one section without decoding any.
 */
public final class LaneSections {
    public static final int OUTBOX_FORMAT_VERSION = 5;

    private static final int MAX_VAR_INT_BYTES = 5;

    private LaneSections() {}

    public static byte[] createSection(byte[] payload, long epoch, int senderIndex, int receiverIndex) {
        byte[] section = new byte[Integer.BYTES + payload.length];
        System.arraycopy(payload, 0, section, Integer.BYTES, payload.length);
        ByteBuffer.wrap(section).putInt(computeChecksum(section, epoch, senderIndex, receiverIndex));
        return section;
    }

    /** Returns whether {@link #createSection} has created {@code section} with these arguments. */
    public static boolean isIntact(byte[] section, long epoch, int senderIndex, int receiverIndex) {
        return section.length >= Integer.BYTES
                && ByteBuffer.wrap(section).getInt() == computeChecksum(section, epoch, senderIndex, receiverIndex);
    }

    public static byte[] extractPayload(byte[] section) {
        return Arrays.copyOfRange(section, Integer.BYTES, section.length);
    }

    /** {@code outbox} must have no commit record yet. It is returned unchanged if there are no sections. */
    public static byte[] prependTo(byte[] outbox, List<byte[]> sections) {
        if (sections.isEmpty()) {
            return outbox;
        }
        int byteCount = outbox.length + 1 + MAX_VAR_INT_BYTES;
        for (byte[] section : sections) {
            byteCount = Math.addExact(byteCount, MAX_VAR_INT_BYTES + section.length);
        }
        ByteWriter writer = new ByteWriter(byteCount);
        writer.writeByte(OUTBOX_FORMAT_VERSION);
        writer.writeVarLong(sections.size());
        sections.forEach(section -> writer.writeVarLong(section.length));
        sections.forEach(writer::writeBytes);
        writer.writeBytes(outbox);
        return writer.toByteArray();
    }

    /** Returns the sections of a stored outbox by receiving lane, or an empty list if it has none. */
    public static List<byte[]> readSections(byte[] outbox) {
        ByteReader reader = new ByteReader(CommitRecord.removeFrom(outbox));
        List<byte[]> sections = new ArrayList<>();
        for (int length : readLengths(reader)) {
            sections.add(reader.readBytes(length));
        }
        return sections;
    }

    /** Returns a stored outbox without its commit record and its sections. */
    public static byte[] removeFrom(byte[] outbox) {
        ByteReader reader = new ByteReader(CommitRecord.removeFrom(outbox));
        for (int length : readLengths(reader)) {
            reader.skipBytes(length);
        }
        return reader.getPosition() == 0 ? reader.getArray() : reader.readBytes(reader.getRemainingBytes());
    }

    /** Reads a stored outbox only through the requested section. Throws {@link IOException} if it has no such section. */
    public static byte[] readSection(InputStream outbox, int receiverIndex) throws IOException {
        int version = outbox.read();
        if (version == CommitRecord.OUTBOX_FORMAT_VERSION) {
            outbox.skipNBytes(readLength(outbox));
            version = outbox.read();
        }
        int laneCount = version == OUTBOX_FORMAT_VERSION ? readLength(outbox) : 0;
        if (receiverIndex < 0 || receiverIndex >= laneCount) {
            throw new IOException("The outbox has sectionCount=%d, and none for receiverIndex=%d"
                    .formatted(laneCount, receiverIndex));
        }
        long offset = 0;
        int length = 0;
        for (int index = 0; index < laneCount; index++) {
            int nextLength = readLength(outbox);
            offset += index < receiverIndex ? nextLength : 0;
            length = index == receiverIndex ? nextLength : length;
        }
        outbox.skipNBytes(offset);
        byte[] section = outbox.readNBytes(length);
        if (section.length < length) {
            throw new EOFException("The section has length=%d, expected %d".formatted(section.length, length));
        }
        return section;
    }

    /** Consumes nothing if there are no sections. */
    private static int[] readLengths(ByteReader reader) {
        if (reader.getRemainingBytes() == 0 || reader.getArray()[0] != OUTBOX_FORMAT_VERSION) {
            return new int[0];
        }
        reader.readByte();
        int[] lengths = new int[reader.readVarInt()];
        Arrays.setAll(lengths, index -> reader.readVarInt());
        return lengths;
    }

    private static int readLength(InputStream input) throws IOException {
        long length = 0;
        for (int index = 0; index < MAX_VAR_INT_BYTES; index++) {
            int next = input.read();
            length |= (long) (next & 0x7F) << (7 * index);
            if (next >= 0 && next < 0x80 && length <= Integer.MAX_VALUE) {
                return (int) length;
            }
        }
        throw new IOException("The outbox has a malformed or truncated length");
    }

    private static int computeChecksum(byte[] section, long epoch, int senderIndex, int receiverIndex) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES + 2 * Integer.BYTES)
                .putLong(epoch)
                .putInt(senderIndex)
                .putInt(receiverIndex)
                .array());
        checksum.update(section, Integer.BYTES, section.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
