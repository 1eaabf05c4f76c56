package io.keylane.node.transport;

import io.keylane.protocol.channel.Payload;
import io.netty.buffer.ByteBuf;

/** Owns one reference to the frame of a message. */
record EncodedMessage(ByteBuf frame) implements Payload {
    @Override
    public int getLength() {
        return frame.readableBytes() - Frames.HEADER_BYTES;
    }

    @Override
    public void release() {
        frame.release();
    }
}
