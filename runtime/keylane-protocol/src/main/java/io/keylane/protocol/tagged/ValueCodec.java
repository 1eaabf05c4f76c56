package io.keylane.protocol.tagged;

import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;

/** Encodes the values of one Java type as Protocol Buffers fields. Immutable. */
interface ValueCodec {
    int getWireType();

    /** Returns the value of an absent field, or null if the field is required. */
    @Nullable
    Object getDefaultValue();

    void writeField(int fieldNumber, Object value, CodedOutputStream output) throws IOException;

    /** Reads the value of the field whose tag {@code reader} has just read. */
    Object readValue(FieldReader reader) throws IOException;

    /** Returns the name of the type, and adds one line to {@code layout} for each number that it assigns. */
    String describeType(Set<String> layout);

    /** Returns the name of {@code type} within its package, such as {@code StorageMessage$ReadRequest}. */
    static String getTypeName(Class<?> type) {
        return type.getName().substring(type.getPackageName().length() + 1);
    }

    static ValueCodec createCodec(Type type) {
        if (type instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            if (generic.getRawType().equals(List.class)) {
                return new ListCodec(createCodec(arguments[0]));
            } else if (generic.getRawType().equals(Map.class)) {
                return new MapCodec(createCodec(arguments[0]), createCodec(arguments[1]));
            }
        } else if (type instanceof Class<?> valueClass) {
            if (valueClass.isRecord()) {
                return new RecordCodec(valueClass);
            } else if (valueClass.isEnum()) {
                return new EnumCodec(getTypeName(valueClass), List.of((Object[]) valueClass.getEnumConstants()));
            } else if (valueClass.isSealed()) {
                return new UnionCodec(valueClass);
            }
        }
        return ScalarCodec.getCodec(type);
    }
}
