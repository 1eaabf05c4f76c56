package io.keylane.protobuf;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.FormatHistory;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.ResolvingFormat;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.VersionedSerializer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;

/** Converts messages to the Protocol Buffers wire format, without a length or other framing, and back. */
public final class ProtobufFormat<T extends Message> implements Serializer<T> {
    private final Parser<T> parser;
    private final Descriptor descriptor;

    private ProtobufFormat(Parser<T> parser, Descriptor descriptor) {
        this.parser = parser;
        this.descriptor = descriptor;
    }

    /** Returns the format of the type of {@code defaultInstance}, such as {@code Payment.getDefaultInstance()}. */
    @SuppressWarnings("unchecked") // A message's parser returns the message's own class.
    public static <T extends Message> ProtobufFormat<T> forMessage(T defaultInstance) {
        return new ProtobufFormat<>(
                (Parser<T>) defaultInstance.getParserForType(), defaultInstance.getDescriptorForType());
    }

    @Override
    public void write(T message, ByteWriter writer) {
        if (!message.isInitialized()) {
            throw new InvalidRecordException(
                    "Cannot write a %s message that lacks a required field, since it could not be read"
                            .formatted(descriptor.getFullName()));
        }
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
            throw createReadError(exception, reader);
        }
    }

    @Override
    public String getFormat() {
        return "protobuf:" + descriptor.getFullName();
    }

    /** Describes the fields, so that a change which would misread stored values is refused at start. */
    @Override
    public String getValueFormat() {
        return describeFormat(false);
    }

    /** The order of the declarations does not change a key's bytes. */
    @Override
    public String getKeyFormat() {
        return describeFormat(true);
    }

    private String describeFormat(boolean isKey) {
        String structure = MessageStructure.describeMessage(descriptor, isKey);
        return new ResolvingFormat(getFormat(), structure, ResolvingFormat.NUMBERED_FIELDS).toFormat();
    }

    @Override
    public Serializer<T> withFormatHistory(List<String> formats) {
        FormatHistory history = FormatHistory.findFormat(formats, getValueFormat());
        return new VersionedSerializer<>(this, history, VersionedSerializer.Prefix.OPTIONAL_INDEX, index -> {
            Set<String> removedFields = history.findRemovedFields(index);
            return reader -> readStored(reader, removedFields);
        });
    }

    /** Reads a message of any depth, since the writer has no limit. */
    private T readStored(ByteReader reader, Set<String> removedFields) {
        int length = reader.getRemainingBytes();
        int offset = reader.skipBytes(length);
        try {
            CodedInputStream input = removedFields.isEmpty()
                    ? CodedInputStream.newInstance(reader.getArray(), offset, length)
                    : CodedInputStream.newInstance(RemovedFields.removeFields(
                                    ByteString.copyFrom(reader.getArray(), offset, length), descriptor, removedFields)
                            .toByteArray());
            input.setRecursionLimit(Integer.MAX_VALUE);
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException exception) {
            throw createReadError(exception, reader);
        }
    }

    private MalformedBytesException createReadError(InvalidProtocolBufferException cause, ByteReader reader) {
        return MalformedBytesException.createForFormat(
                        "not a valid %s message: %s".formatted(descriptor.getFullName(), cause.getMessage()), cause)
                .attachInput(reader.getArray());
    }

    @Override
    public boolean isImmutable() {
        return true;
    }
}
