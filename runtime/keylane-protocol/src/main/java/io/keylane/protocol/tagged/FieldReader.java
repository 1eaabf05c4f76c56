package io.keylane.protocol.tagged;

import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.WireFormat;

/** Iterates over the fields of nested groups, and checks their wire types. */
final class FieldReader {
    private final CodedInputStream input;
    private final boolean skipsUnknownFields;
    private int tag;

    FieldReader(CodedInputStream input, boolean skipsUnknownFields) {
        this.input = input;
        this.skipsUnknownFields = skipsUnknownFields;
    }

    CodedInputStream getInput() {
        return input;
    }

    /** Reads the next tag, and returns false if it ends the current group. */
    boolean readTag() throws IOException {
        tag = input.readTag();
        if (tag == 0) {
            throw new MalformedBytesException("The value is truncated at position=" + input.getTotalBytesRead());
        }
        return WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_END_GROUP;
    }

    int getFieldNumber() {
        return WireFormat.getTagFieldNumber(tag);
    }

    Object readField(ValueCodec codec) throws IOException {
        int fieldNumber = getFieldNumber();
        if (WireFormat.getTagWireType(tag) != codec.getWireType()) {
            throw new MalformedBytesException("fieldNumber=%d has wireType=%d, expected %d"
                    .formatted(fieldNumber, WireFormat.getTagWireType(tag), codec.getWireType()));
        }
        Object value = codec.readValue(this);
        checkFieldNumber(fieldNumber);
        return value;
    }

    Object readField(int expectedNumber, ValueCodec codec) throws IOException {
        checkFieldNumber(expectedNumber);
        return readField(codec);
    }

    void skipUnknownField(String typeName) throws IOException {
        if (!skipsUnknownFields) {
            throw createUnknownNumberException(typeName, getFieldNumber());
        }
        input.skipField(tag);
    }

    static MalformedBytesException createUnknownNumberException(String typeName, int number) {
        return new MalformedBytesException(
                "%s has no member with number=%d; a later release may have written it".formatted(typeName, number));
    }

    private void checkFieldNumber(int expectedNumber) {
        if (getFieldNumber() != expectedNumber) {
            throw new MalformedBytesException(
                    "Found fieldNumber=%d, expected %d".formatted(getFieldNumber(), expectedNumber));
        }
    }
}
