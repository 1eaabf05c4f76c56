package io.keylane.protocol.message;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.tagged.TaggedCodec;

/**
 * Converts messages to bytes and back. The message types are the records of the sealed {@link Message} hierarchy, so a
 * new one needs no registration. Records, reads and entries travel in byte arrays, so tags cost nothing per event.
 */
public final class MessageCodec {
    static final TaggedCodec<Message> CODEC = TaggedCodec.createForMessages(Message.class);

    private MessageCodec() {}

    /** Initializes this class, which takes too long for an event loop. */
    public static void loadTypes() {}

    public static void writeMessage(Message message, ByteWriter writer) {
        if (!ReadMessageCodec.tryWriteMessage(message, writer)) {
            CODEC.writeValue(message, writer);
        }
    }

    /** See {@link TaggedCodec#readValue}. */
    public static Message readMessage(ByteReader reader) {
        return ReadMessageCodec.startsWithReadMessage(reader)
                ? ReadMessageCodec.readMessage(reader)
                : CODEC.readValue(reader);
    }

    public static byte[] encodeMessage(Message message) {
        ByteWriter writer = new ByteWriter();
        writeMessage(message, writer);
        return writer.toByteArray();
    }

    public static Message decodeMessage(byte[] bytes) {
        return readMessage(new ByteReader(bytes));
    }
}
