package io.keylane.protocol.tagged;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.WireFormat;

/** Encodes an enum constant as its ordinal. */
record EnumCodec(String typeName, List<Object> constants) implements ValueCodec {
    @Override
    public int getWireType() {
        return WireFormat.WIRETYPE_VARINT;
    }

    @Override
    public Object getDefaultValue() {
        return constants.get(0);
    }

    @Override
    public void writeField(int fieldNumber, Object value, CodedOutputStream output) throws IOException {
        output.writeEnum(fieldNumber, constants.indexOf(value));
    }

    @Override
    public Object readValue(FieldReader reader) throws IOException {
        int ordinal = reader.getInput().readEnum();
        if (ordinal < 0 || ordinal >= constants.size()) {
            throw FieldReader.createUnknownNumberException(typeName, ordinal);
        }
        return constants.get(ordinal);
    }

    @Override
    public String describeType(Set<String> layout) {
        for (int ordinal = 0; ordinal < constants.size(); ordinal++) {
            layout.add(typeName + " " + ordinal + " " + ((Enum<?>) constants.get(ordinal)).name());
        }
        return typeName;
    }
}
