package io.keylane.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import io.keylane.api.serialization.FormatAnnotations;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Describes a message type as the structure of a {@code ResolvingFormat}: one record per reachable message type. That
 * maps each field's number to its type, and its name to its number. So a field may be renamed, but not renumbered.
 */
final class MessageStructure {
    private MessageStructure() {}

    /** For a key, it ignores the order of the declarations, and adds what changes only the bytes. */
    static String describeMessage(Descriptor root, boolean isKey) {
        Map<String, String> recordsByName = new TreeMap<>();
        addMessage(root, isKey, recordsByName);
        return FormatAnnotations.markRoot(
                joinFields(recordsByName.entrySet().stream().map(entry -> entry.getKey() + ":" + entry.getValue())));
    }

    private static void addMessage(Descriptor message, boolean isKey, Map<String, String> recordsByName) {
        Comparator<FieldDescriptor> fieldOrder =
                Comparator.comparingInt(isKey ? FieldDescriptor::getNumber : FieldDescriptor::getIndex);
        String record =
                joinFields(message.getFields().stream().sorted(fieldOrder).map(field -> "%d:%s%s,%s:number-%d"
                        .formatted(
                                field.getNumber(),
                                isKey ? describeKeyField(field) : describeField(field),
                                field.isRequired() ? "!" : "",
                                field.getName(),
                                field.getNumber())));
        if (recordsByName.put(message.getFullName(), record) != null) {
            return;
        }
        for (FieldDescriptor field : message.getFields()) {
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                addMessage(field.getMessageType(), isKey, recordsByName);
            } else if (field.getJavaType() == FieldDescriptor.JavaType.ENUM) {
                recordsByName.put(
                        field.getEnumType().getFullName(),
                        joinFields(field.getEnumType().getValues().stream()
                                .map(constant -> constant.getName() + ":number-" + constant.getNumber())));
            }
        }
    }

    /** A field with presence is written even if it is set to its default. */
    private static String describeKeyField(FieldDescriptor field) {
        String type = describeField(field);
        if (field.isPacked()) {
            return FormatAnnotations.annotateType(type, "packed", "true");
        }
        return field.hasPresence() ? FormatAnnotations.annotateType(type, "presence", "true") : type;
    }

    private static String describeField(FieldDescriptor field) {
        String type = describeType(field);
        if (field.getJavaType() == FieldDescriptor.JavaType.ENUM && !field.isRepeated()) {
            int number = ((EnumValueDescriptor) field.getDefaultValue()).getNumber();
            type = FormatAnnotations.annotateType(type, "default", Integer.toString(number));
        } else if (field.hasDefaultValue()) {
            type = FormatAnnotations.annotateType(
                    type, "default", field.toProto().getDefaultValue());
        }
        OneofDescriptor oneof = field.getRealContainingOneof();
        return oneof == null ? type : FormatAnnotations.annotateType(type, FormatAnnotations.ONEOF, oneof.getName());
    }

    private static String describeType(FieldDescriptor field) {
        if (field.isMapField()) {
            return field.getMessageType().getFields().stream()
                    .map(MessageStructure::describeType)
                    .collect(Collectors.joining(",", "map<", ">"));
        }
        String type = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                ? field.getMessageType().getFullName()
                : field.getType().name().toLowerCase(Locale.ROOT);
        if (field.getJavaType() == FieldDescriptor.JavaType.ENUM) {
            List<String> numbers = field.getEnumType().getValues().stream()
                    .map(constant -> "number-" + constant.getNumber())
                    .toList();
            type = FormatAnnotations.annotateType(
                    type, "type", field.getEnumType().getFullName(), numbers);
        }
        return field.isRepeated() ? "repeated<" + type + ">" : type;
    }

    private static String joinFields(Stream<String> fields) {
        return fields.collect(Collectors.joining(",", "record(", ")"));
    }
}
