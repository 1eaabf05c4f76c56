package io.keylane.protobuf;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializer;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Converts messages to the Protocol Buffers wire format, without a length or other framing, and back. */
public final class ProtobufFormat<T extends Message> implements Serializer<T> {
    private final Parser<T> parser;
    private final String typeName;

    private ProtobufFormat(Parser<T> parser, String typeName) {
        this.parser = parser;
        this.typeName = typeName;
    }

    /** Returns the format of the type of {@code defaultInstance}, such as {@code Payment.getDefaultInstance()}. */
    @SuppressWarnings("unchecked") // A message's parser returns the message's own class.
    public static <T extends Message> ProtobufFormat<T> forMessage(T defaultInstance) {
        return new ProtobufFormat<>(
                (Parser<T>) defaultInstance.getParserForType(),
                defaultInstance.getDescriptorForType().getFullName());
    }

    @Override
    public void write(T message, ByteWriter writer) {
        byte[] bytes = new byte[message.getSerializedSize()];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        // Sorts map entries, so that equal keys give equal bytes.
        output.useDeterministicSerialization();
        try {
            message.writeTo(output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        writer.writeBytes(bytes);
    }

    @Override
    public T read(ByteReader reader) {
        int length = reader.getRemainingBytes();
        try {
            return parser.parseFrom(reader.getArray(), reader.skipBytes(length), length);
        } catch (InvalidProtocolBufferException exception) {
            throw new MalformedBytesException(
                    "not a valid %s message: %s".formatted(typeName, exception.getMessage()), exception);
        }
    }

    /** Names only the message type: its fields may change as far as Protocol Buffers allows. */
    @Override
    public String getFormat() {
        return "protobuf:" + typeName;
    }

    @Override
    public boolean isImmutable() {
        return true;
    }
}
