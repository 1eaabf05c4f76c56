package io.keylane.avro;

import io.keylane.api.serialization.FormatAnnotations;
import io.keylane.api.serialization.ResolvingFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/** Describes a schema as the structure of a {@link ResolvingFormat}. Avro's names need no escaping. */
final class AvroStructure {
    private final List<String> enclosingRecords = new ArrayList<>();

    private final boolean describesAliases;

    private AvroStructure(boolean describesAliases) {
        this.describesAliases = describesAliases;
    }

    static String describeSchema(Schema schema, boolean describesAliases) {
        return new AvroStructure(describesAliases).describeType(schema);
    }

    private String describeType(Schema schema) {
        return switch (schema.getType()) {
            case RECORD -> describeRecord(schema);
            case ENUM -> "%s<enum(%s)>".formatted(schema.getFullName(), String.join(",", schema.getEnumSymbols()));
            case FIXED -> "%s<%s/%d>".formatted(schema.getFullName(), describeScalar(schema), schema.getFixedSize());
            case ARRAY -> "ARRAY<" + describeType(schema.getElementType()) + ">";
            case MAP -> "MAP<" + describeType(schema.getValueType()) + ">";
            case UNION ->
                schema.getTypes().stream().map(this::describeType).collect(Collectors.joining(",", "UNION<", ">"));
            default -> describeScalar(schema);
        };
    }

    private String describeRecord(Schema schema) {
        String name = schema.getFullName();
        if (enclosingRecords.contains(name)) {
            return "#" + name;
        }
        enclosingRecords.add(name);
        String fields = schema.getFields().stream()
                .map(field -> field.name() + ":" + describeField(field) + (field.hasDefaultValue() ? "" : "!"))
                .collect(Collectors.joining(","));
        enclosingRecords.remove(name);
        return "%s<record(%s)>".formatted(name, fields);
    }

    private String describeField(Schema.Field field) {
        String type = describeType(field.schema());
        return describesAliases && !field.aliases().isEmpty()
                ? FormatAnnotations.annotateType(type, FormatAnnotations.ALIASES, "", new TreeSet<>(field.aliases()))
                : type;
    }

    /** Avro would read a timestamp or decimal of another unit without an error, so the logical type is included. */
    private static String describeScalar(Schema schema) {
        LogicalType logicalType = schema.getLogicalType();
        if (logicalType == null) {
            return schema.getType().name();
        }
        return schema.getType().name() + "/" + ResolvingFormat.escapeName(logicalType.getName())
                + (logicalType instanceof LogicalTypes.Decimal decimal ? "/" + decimal.getScale() : "");
    }
}
