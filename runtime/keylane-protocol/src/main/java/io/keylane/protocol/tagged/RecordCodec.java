package io.keylane.protocol.tagged;

import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;

/** Encodes a record as a group with one field per component. It omits nulls and default values. */
final class RecordCodec implements GroupCodec {
    /** {@code defaultValue} is null if the component is nullable or required. */
    private record Field(
            int number,
            String name,
            MethodHandle accessor,
            ValueCodec codec,
            boolean isNullable,
            @Nullable Object defaultValue) {}

    private final String typeName;
    private final Field[] fields;
    private final int[] fieldNumbers;
    private final MethodHandle constructor;

    RecordCodec(Class<?> recordClass) {
        typeName = ValueCodec.getTypeName(recordClass);
        RecordComponent[] components = recordClass.getRecordComponents();
        fields = new Field[components.length];
        fieldNumbers = new int[components.length];
        Class<?>[] parameterTypes = new Class<?>[components.length];
        try {
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(recordClass, MethodHandles.lookup());
            for (int index = 0; index < components.length; index++) {
                fields[index] = createField(components[index], index == 0 ? 0 : fieldNumbers[index - 1], lookup);
                fieldNumbers[index] = fields[index].number();
                parameterTypes[index] = components[index].getType();
            }
            constructor = lookup.findConstructor(recordClass, MethodType.methodType(void.class, parameterTypes))
                    .asType(MethodType.genericMethodType(components.length))
                    .asSpreader(Object[].class, components.length);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("Cannot access the components of " + recordClass, e);
        }
    }

    @Override
    public @Nullable Object getDefaultValue() {
        return null;
    }

    @Override
    public void writeFields(Object record, CodedOutputStream output) throws IOException {
        for (Field field : fields) {
            Object value = getComponent(record, field);
            if (value == null) {
                if (!field.isNullable()) {
                    throw new IllegalArgumentException(
                            "%s.%s is null, but its type is not @Nullable".formatted(typeName, field.name()));
                }
            } else if (!Objects.deepEquals(field.defaultValue(), value)) {
                field.codec().writeField(field.number(), value, output);
            }
        }
    }

    @Override
    public Object readValue(FieldReader reader) throws IOException {
        @Nullable Object[] arguments = new Object[fields.length];
        while (reader.readTag()) {
            int index = Arrays.binarySearch(fieldNumbers, reader.getFieldNumber());
            if (index < 0) {
                reader.skipUnknownField(typeName);
            } else {
                arguments[index] = reader.readField(fields[index].codec());
            }
        }
        for (int index = 0; index < fields.length; index++) {
            if (arguments[index] == null) {
                arguments[index] = getAbsentValue(fields[index]);
            }
        }
        try {
            return (Object) constructor.invokeExact(arguments);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new MalformedBytesException("The constructor of %s rejected its fields".formatted(typeName), e);
        }
    }

    @Override
    public String describeType(Set<String> layout) {
        for (Field field : fields) {
            boolean hasOwnDefault = field.isNullable()
                    || !Objects.equals(field.defaultValue(), field.codec().getDefaultValue());
            layout.add(typeName + " " + field.number() + " " + field.name() + " "
                    + field.codec().describeType(layout)
                    + (hasOwnDefault ? " default=" + field.defaultValue() : "")
                    + (isRequired(field) ? " required" : ""));
        }
        return typeName;
    }

    private static boolean isRequired(Field field) {
        return field.defaultValue() == null && !field.isNullable();
    }

    private @Nullable Object getAbsentValue(Field field) {
        if (isRequired(field)) {
            throw new MalformedBytesException("The required field %s.%s is absent".formatted(typeName, field.name()));
        }
        return field.defaultValue();
    }

    private @Nullable Object getComponent(Object record, Field field) {
        try {
            return (Object) field.accessor().invokeExact(record);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("The accessor %s.%s failed".formatted(typeName, field.name()), e);
        }
    }

    private static Field createField(RecordComponent component, int previousNumber, MethodHandles.Lookup lookup)
            throws IllegalAccessException {
        FieldNumber declaredNumber = component.getAnnotation(FieldNumber.class);
        int number = declaredNumber == null ? previousNumber + 1 : declaredNumber.value();
        if (number <= previousNumber) {
            throw new IllegalArgumentException("fieldNumber=%d of %s must exceed its predecessor's, %d"
                    .formatted(number, component.getAccessor(), previousNumber));
        }
        ValueCodec codec = ValueCodec.createCodec(component.getGenericType());
        boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        return new Field(
                number,
                component.getName(),
                lookup.unreflect(component.getAccessor()).asType(MethodType.genericMethodType(1)),
                codec,
                isNullable,
                isNullable ? null : selectDefaultValue(component, codec));
    }

    private static @Nullable Object selectDefaultValue(RecordComponent component, ValueCodec codec) {
        DefaultValue declared = component.getAnnotation(DefaultValue.class);
        if (declared == null) {
            return codec.getDefaultValue();
        } else if (codec == ScalarCodec.INT) {
            return Math.toIntExact(declared.value());
        } else if (codec == ScalarCodec.LONG) {
            return declared.value();
        }
        throw new IllegalArgumentException("@DefaultValue needs an int or a long: " + component.getAccessor());
    }
}
