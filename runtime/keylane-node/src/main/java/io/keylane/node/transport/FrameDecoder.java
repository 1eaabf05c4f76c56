package io.keylane.node.transport;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.MalformedBytesException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles the {@link Frames} of one connection. Its buffer grows with the bytes that have arrived, not with the
 * length that a header declares. Not thread-safe.
 */
final class FrameDecoder {
    private final ByteBuffer header = ByteBuffer.allocate(Frames.HEADER_BYTES);
    private byte[] payload = new byte[0];
    private int payloadLength;
    private int receivedLength;

    /**
     * Consumes {@code input} up to the end of one frame. Returns its payload, which is valid until the next call, or
     * null if more input is needed.
     *
     * @throws MalformedBytesException if a checksum is wrong or the payload is longer than {@code maxPayloadLength}
     */
    @Nullable
    ByteReader readFrame(ByteBuf input, int maxPayloadLength) {
        if (header.hasRemaining() && !readHeader(input, maxPayloadLength)) {
            return null;
        }
        int length = Math.min(input.readableBytes(), payloadLength - receivedLength);
        if (length > payload.length - receivedLength) {
            // Doubling may pass payloadLength only for a buffer that is reused.
            int maxCapacity = Math.max(payloadLength, Frames.MAX_RETAINED_BYTES);
            payload = Arrays.copyOf(payload, Math.min(maxCapacity, 2 * (receivedLength + length)));
        }
        input.readBytes(payload, receivedLength, length);
        receivedLength += length;
        if (receivedLength < payloadLength) {
            return null;
        }
        if (Frames.computeChecksum(payload, 0, payloadLength) != header.getInt(Integer.BYTES)) {
            throw new MalformedBytesException("Wrong payload checksum in a frame of length=" + payloadLength);
        }
        ByteReader frame = new ByteReader(payload, 0, payloadLength);
        if (payload.length > Frames.MAX_RETAINED_BYTES) {
            payload = new byte[0];
        }
        header.clear();
        receivedLength = 0;
        return frame;
    }

    boolean hasPartialFrame() {
        return header.position() > 0;
    }

    int getBufferCapacity() {
        return payload.length;
    }

    private boolean readHeader(ByteBuf input, int maxPayloadLength) {
        int length = Math.min(input.readableBytes(), header.remaining());
        input.readBytes(header.array(), header.position(), length);
        if (header.position(header.position() + length).hasRemaining()) {
            return false;
        }
        int checksum = Frames.computeChecksum(header.array(), 0, Frames.CHECKED_HEADER_BYTES);
        if (checksum != header.getInt(Frames.CHECKED_HEADER_BYTES)) {
            throw new MalformedBytesException(
                    "Wrong header checksum; the peer may use another protocol or cluster.tls");
        }
        payloadLength = header.getInt(0);
        if (Integer.compareUnsigned(payloadLength, maxPayloadLength) > 0) {
            throw new MalformedBytesException("Frame length=%s exceeds the limit of %d bytes"
                    .formatted(Integer.toUnsignedString(payloadLength), maxPayloadLength));
        }
        return true;
    }
}
