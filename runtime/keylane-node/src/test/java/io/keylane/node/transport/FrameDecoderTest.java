package io.keylane.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class FrameDecoderTest {
    static byte[] createHeader(int payloadLength) {
        ByteBuffer header =
                ByteBuffer.allocate(Frames.HEADER_BYTES).putInt(payloadLength).putInt(0);
        return header.putInt(Frames.computeChecksum(header.array(), 0, Frames.CHECKED_HEADER_BYTES))
                .array();
    }

    private static List<byte[]> decodeStream(FrameDecoder decoder, byte[] stream, int chunkLength) {
        List<byte[]> payloads = new ArrayList<>();
        for (int offset = 0; offset < stream.length; offset += chunkLength) {
            ByteBuf chunk = Unpooled.wrappedBuffer(stream, offset, Math.min(chunkLength, stream.length - offset));
            while (chunk.isReadable()) {
                ByteReader frame = decoder.readFrame(chunk, Frames.MAX_MESSAGE_BYTES);
                if (frame != null) {
                    payloads.add(frame.readBytes(frame.getRemainingBytes()));
                }
            }
        }
        return payloads;
    }

    @Property
    void reassemblesFramesFromAnyChunks(
            @ForAll @Size(max = 8) List<byte[]> payloads, @ForAll @IntRange(min = 1, max = 600) int chunkLength) {
        ByteWriter stream = new ByteWriter();
        payloads.forEach(payload -> stream.writeBytes(RawClient.toBytes(Frames.encodePayload(payload))));
        assertThat(decodeStream(new FrameDecoder(), stream.toByteArray(), chunkLength))
                .containsExactlyElementsOf(payloads);
    }

    @Property
    void refusesAnyChangedByte(
            @ForAll byte[] payload, @ForAll int index, @ForAll @IntRange(min = 1, max = 255) int mask) {
        byte[] frame = RawClient.toBytes(Frames.encodePayload(payload));
        frame[Math.floorMod(index, frame.length)] ^= (byte) mask;
        assertThatThrownBy(() -> decodeStream(new FrameDecoder(), frame, 7))
                .isInstanceOf(MalformedBytesException.class);
    }

    @Property
    void deliversNothingOfTruncatedFrame(@ForAll byte[] payload, @ForAll int length) {
        byte[] frame = RawClient.toBytes(Frames.encodePayload(payload));
        byte[] truncated = Arrays.copyOf(frame, Math.floorMod(length, frame.length));
        assertThat(decodeStream(new FrameDecoder(), truncated, 7)).isEmpty();
    }

    @Property
    void refusesLengthAboveLimit(@ForAll int length) {
        ByteBuf header = Unpooled.wrappedBuffer(createHeader(length >= 0 && length <= 1024 ? length + 1025 : length));
        assertThatThrownBy(() -> new FrameDecoder().readFrame(header, 1024)).hasMessageContaining("exceeds the limit");
    }

    @Example
    void allocatesOnlyForReceivedBytes() {
        FrameDecoder decoder = new FrameDecoder();
        assertThat(decodeStream(decoder, Arrays.copyOf(createHeader(Frames.MAX_MESSAGE_BYTES), 1000), 100))
                .isEmpty();
        assertThat(decoder.getBufferCapacity()).isLessThanOrEqualTo(2000);
    }
}
