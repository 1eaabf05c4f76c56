package io.keylane.protocol.tagged;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/** Encodes a list as a group that repeats field 1, so that lists can nest. */
record ListCodec(ValueCodec elementCodec) implements GroupCodec {
    @Override
    public Object getDefaultValue() {
        return List.of();
    }

    @Override
    public void writeFields(Object value, CodedOutputStream output) throws IOException {
        for (Object element : (List<?>) value) {
            elementCodec.writeField(1, element, output);
        }
    }

    @Override
    public Object readValue(FieldReader reader) throws IOException {
        List<Object> elements = new ArrayList<>();
        while (reader.readTag()) {
            elements.add(reader.readField(1, elementCodec));
        }
        return elements;
    }

    @Override
    public String describeType(Set<String> layout) {
        return "List<" + elementCodec.describeType(layout) + ">";
    }
}
