package io.keylane.parquet;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.files.RowType;
import io.keylane.files.ValueType;
import java.io.IOException;
import java.io.StringWriter;
import java.time.DateTimeException;
import java.util.Base64;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Writes the lists, maps and structs of one file as JSON, and follows their target types to each primitive value. */
final class ValueWriter {
    private static final JsonFactory JSON = new JsonFactory();

    private final ScalarValues scalars;
    private final Map<ValueType, RowType> rowTypes = new HashMap<>();

    /** The hash code of a type would visit all its fields, for each value. */
    private final IdentityHashMap<Type, Map<ValueType, Map<Integer, RowType.Property>>> propertiesByStruct =
            new IdentityHashMap<>();

    ValueWriter(ScalarValues scalars) {
        this.scalars = scalars;
    }

    void writeField(Group group, int field, ValueType target, JsonGenerator generator) throws IOException {
        int valueCount = group.getFieldRepetitionCount(field);
        if (group.getType().getType(field).isRepetition(Type.Repetition.REPEATED)) {
            ValueType elementType = target.getElementType();
            generator.writeStartArray();
            for (int index = 0; index < valueCount; index++) {
                writeValue(group, field, index, elementType, generator);
            }
            generator.writeEndArray();
        } else if (valueCount == 0) {
            generator.writeNull();
        } else {
            writeValue(group, field, 0, target, generator);
        }
    }

    private void writeValue(Group parent, int field, int index, ValueType target, JsonGenerator generator)
            throws IOException {
        Type type = parent.getType().getType(field);
        LogicalTypeAnnotation logicalType = type.getLogicalTypeAnnotation();
        if (type.isPrimitive()) {
            generator.writeObject(scalars.convertValue(parent, field, index, target));
        } else if (logicalType instanceof LogicalTypeAnnotation.ListLogicalTypeAnnotation
                || wrapsListElement(type, parent.getType())) {
            writeField(parent.getGroup(field, index), 0, target, generator);
        } else if (logicalType instanceof LogicalTypeAnnotation.MapLogicalTypeAnnotation
                || logicalType instanceof LogicalTypeAnnotation.MapKeyValueTypeAnnotation) {
            writeMap(parent.getGroup(field, index), target, generator);
        } else {
            writeStruct(parent.getGroup(field, index), target, generator);
        }
    }

    /** The format's rules for the lists of older writers name the exceptions. */
    static boolean wrapsListElement(Type type, Type parent) {
        return LogicalTypeAnnotation.listType().equals(parent.getLogicalTypeAnnotation())
                && !type.isPrimitive()
                && type.asGroupType().getFieldCount() == 1
                && !type.asGroupType().getType(0).isRepetition(Type.Repetition.REPEATED)
                && !type.getName().equals("array")
                && !type.getName().equals(parent.getName() + "_tuple");
    }

    private void writeStruct(Group struct, ValueType target, JsonGenerator generator) throws IOException {
        List<Type> fields = struct.getType().getFields();
        Map<Integer, RowType.Property> properties = propertiesByStruct
                .computeIfAbsent(struct.getType(), unused -> new HashMap<>())
                .computeIfAbsent(
                        target,
                        unused -> matchFields(
                                target, fields.stream().map(Type::getName).toList()));
        generator.writeStartObject();
        for (int field = 0; field < fields.size(); field++) {
            writeMember(fields.get(field).getName(), properties.get(field), struct, field, target, generator);
        }
        generator.writeEndObject();
    }

    /** A map may lack values. It is then a sequence of its keys, or each value is null. A repeated key has its last value. */
    private void writeMap(Group map, ValueType target, JsonGenerator generator) throws IOException {
        if (target.isSequence() && map.getType().getType(0).asGroupType().getFieldCount() == 1) {
            generator.writeStartArray();
            for (int index = 0; index < map.getFieldRepetitionCount(0); index++) {
                writeField(map.getGroup(0, index), 0, target.getElementType(), generator);
            }
            generator.writeEndArray();
            return;
        }
        Map<String, Group> entriesByKey = new LinkedHashMap<>();
        for (int index = 0; index < map.getFieldRepetitionCount(0); index++) {
            entriesByKey.put(formatMapKey(map.getGroup(0, index), target.getKeyType()), map.getGroup(0, index));
        }
        generator.writeStartObject();
        for (Map.Entry<String, Group> entry : entriesByKey.entrySet()) {
            RowType.Property property = target.isBean()
                    ? matchFields(target, List.of(entry.getKey())).get(0)
                    : null;
            writeMember(entry.getKey(), property, entry.getValue(), 1, target, generator);
        }
        generator.writeEndObject();
    }

    /** A field gets its property's name only if no deserializer, builder, subtype or any-setter may expect its own. */
    private void writeMember(
            String name,
            RowType.@Nullable Property property,
            Group group,
            int field,
            ValueType owner,
            JsonGenerator generator)
            throws IOException {
        boolean isRenamed =
                property != null && !property.name().getValue().equals(name) && owner.findOtherFieldType() == null;
        generator.writeFieldName(
                isRenamed ? Objects.requireNonNull(property).name().getValue() : name);
        ValueType target = property == null ? owner.findOtherFieldType() : property.type();
        if (field == group.getType().getFieldCount()) {
            generator.writeNull();
        } else if (target == null) {
            writeUndeclaredField(group, field, owner.getElementType(), generator);
        } else {
            writeField(group, field, target, generator);
        }
    }

    /**
     * The binding may still use the field, for example as a type id. A value without a JSON form becomes {@code [[]]}, which a typed property
     * refuses, and which does not invalidate the row if the field is unused.
     */
    private void writeUndeclaredField(Group group, int field, ValueType target, JsonGenerator generator)
            throws IOException {
        var json = new StringWriter();
        try (JsonGenerator buffer = JSON.createGenerator(json)) {
            writeField(group, field, target, buffer);
        } catch (MalformedBytesException
                | DateTimeException
                | ArithmeticException
                | NumberFormatException inconvertible) {
            generator.writeRawValue("[[]]");
            return;
        }
        generator.writeRawValue(json.toString());
    }

    private Map<Integer, RowType.Property> matchFields(ValueType target, List<String> fieldNames) {
        return rowTypes.computeIfAbsent(target, RowType::new).matchFields(fieldNames);
    }

    private String formatMapKey(Group entry, ValueType keyType) {
        if (!entry.getType().getType(0).isPrimitive() || entry.getFieldRepetitionCount(0) == 0) {
            throw new MalformedBytesException("a key of the map is null or not primitive");
        }
        Object key = scalars.convertValue(entry, 0, 0, keyType);
        return key instanceof byte[] bytes ? Base64.getEncoder().encodeToString(bytes) : key.toString();
    }
}
