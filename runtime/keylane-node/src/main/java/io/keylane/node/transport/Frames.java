package io.keylane.node.transport;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Encodes frames, on the calling thread. Numbers are big-endian.
 *
 * <pre>
 * frame: payload length (4 bytes), CRC32C of the payload (4), CRC32C of the preceding 8 bytes (4), payload
 * </pre>
 *
 * The header has its own checksum because a receiver would wait indefinitely for the payload of a corrupt length.
 */
final class Frames {
    static final int HEADER_BYTES = 12;
    static final int CHECKED_HEADER_BYTES = 8;
    static final int MAX_MESSAGE_BYTES = 512 << 20;
    /** Encoding and decoding buffers up to this size are reused. */
    static final int MAX_RETAINED_BYTES = 8 << 20;

    /** A frame up to this size is in an array, because its connection copies it into a shared write. */
    private static final int MAX_HEAP_FRAME_BYTES = 4 << 10;

    private static final byte[] EMPTY_HEADER = new byte[HEADER_BYTES];
    private static final ThreadLocal<ByteWriter> WRITER = ThreadLocal.withInitial(ByteWriter::new);

    private Frames() {}

    static ByteBuf encodeMessage(Message message) {
        ByteWriter writer = resetWriter();
        MessageCodec.writeMessage(message, writer);
        return takeFrame(writer);
    }

    static ByteBuf encodePayload(byte[] payload) {
        ByteWriter writer = resetWriter();
        writer.writeBytes(payload);
        return takeFrame(writer);
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    private static ByteWriter resetWriter() {
        ByteWriter writer = WRITER.get();
        writer.truncate(0);
        beginFrame(writer);
        return writer;
    }

    private static ByteBuf takeFrame(ByteWriter writer) {
        if (writer.getArray().length > MAX_RETAINED_BYTES) {
            WRITER.remove();
        }
        endFrame(writer, 0);
        return writer.getSize() <= MAX_HEAP_FRAME_BYTES
                ? Unpooled.wrappedBuffer(writer.toByteArray())
                : copyToDirectBuffer(writer);
    }

    /** Reserves a header, and returns the argument of {@link #endFrame}. */
    static int beginFrame(ByteWriter writer) {
        writer.writeBytes(EMPTY_HEADER);
        return writer.getSize() - HEADER_BYTES;
    }

    /** Fills in the header at {@code start}, for all bytes behind it. */
    static void endFrame(ByteWriter writer, int start) {
        byte[] frame = writer.getArray();
        int payloadLength = writer.getSize() - start - HEADER_BYTES;
        if (payloadLength > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "Message of length=%d bytes exceeds the limit of %d".formatted(payloadLength, MAX_MESSAGE_BYTES));
        }
        ByteBuffer.wrap(frame, start, HEADER_BYTES)
                .putInt(payloadLength)
                .putInt(computeChecksum(frame, start + HEADER_BYTES, payloadLength))
                .putInt(computeChecksum(frame, start, CHECKED_HEADER_BYTES));
    }

    static ByteBuf copyToDirectBuffer(ByteWriter writer) {
        return ByteBufAllocator.DEFAULT
                .directBuffer(writer.getSize())
                .writeBytes(writer.getArray(), 0, writer.getSize());
    }
}
