package io.keylane.protocol.tagged;

import java.io.IOException;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.WireFormat;

/** Encodes a value as fields between a start tag and an end tag. Unlike a length prefix, this needs only one pass. */
interface GroupCodec extends ValueCodec {
    void writeFields(Object value, CodedOutputStream output) throws IOException;

    @Override
    default int getWireType() {
        return WireFormat.WIRETYPE_START_GROUP;
    }

    @Override
    default void writeField(int fieldNumber, Object value, CodedOutputStream output) throws IOException {
        output.writeTag(fieldNumber, WireFormat.WIRETYPE_START_GROUP);
        writeFields(value, output);
        output.writeTag(fieldNumber, WireFormat.WIRETYPE_END_GROUP);
    }
}
