package io.keylane.node.transport;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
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

    private static final byte[] EMPTY_HEADER = new byte[HEADER_BYTES];
    private static final ThreadLocal<ByteWriter> WRITER = ThreadLocal.withInitial(ByteWriter::new);

    private Frames() {}

    static ByteBuf encodeMessage(Message message) {
        ByteWriter writer = beginFrame();
        MessageCodec.writeMessage(message, writer);
        return finishFrame(writer);
    }

    static ByteBuf encodePayload(byte[] payload) {
        ByteWriter writer = beginFrame();
        writer.writeBytes(payload);
        return finishFrame(writer);
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    private static ByteWriter beginFrame() {
        ByteWriter writer = WRITER.get();
        writer.truncate(0);
        writer.writeBytes(EMPTY_HEADER);
        return writer;
    }

    private static ByteBuf finishFrame(ByteWriter writer) {
        byte[] frame = writer.getArray();
        if (frame.length > MAX_RETAINED_BYTES) {
            WRITER.remove();
        }
        int payloadLength = writer.getSize() - HEADER_BYTES;
        if (payloadLength > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "Message of length=%d bytes exceeds the limit of %d".formatted(payloadLength, MAX_MESSAGE_BYTES));
        }
        ByteBuffer.wrap(frame)
                .putInt(payloadLength)
                .putInt(computeChecksum(frame, HEADER_BYTES, payloadLength))
                .putInt(computeChecksum(frame, 0, CHECKED_HEADER_BYTES));
        return ByteBufAllocator.DEFAULT.directBuffer(writer.getSize()).writeBytes(frame, 0, writer.getSize());
    }
}
