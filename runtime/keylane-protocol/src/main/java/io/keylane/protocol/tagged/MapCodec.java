package io.keylane.protocol.tagged;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/** Encodes a map as a group in which keys (field 1) and values (field 2) alternate, in iteration order. */
record MapCodec(ValueCodec keyCodec, ValueCodec valueCodec) implements GroupCodec {
    @Override
    public Object getDefaultValue() {
        return Map.of();
    }

    @Override
    public void writeFields(Object value, CodedOutputStream output) throws IOException {
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
            keyCodec.writeField(1, entry.getKey(), output);
            valueCodec.writeField(2, entry.getValue(), output);
        }
    }

    @Override
    public Object readValue(FieldReader reader) throws IOException {
        Map<Object, Object> map = new LinkedHashMap<>();
        while (reader.readTag()) {
            Object key = reader.readField(1, keyCodec);
            reader.readTag();
            map.put(key, reader.readField(2, valueCodec));
        }
        return map;
    }

    @Override
    public String describeType(Set<String> layout) {
        return "Map<" + keyCodec.describeType(layout) + "," + valueCodec.describeType(layout) + ">";
    }
}
