package io.keylane.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Describes a message type as the structure of a {@code ResolvingFormat}: one record per reachable message type. That
 * maps each field's number to its type, and its name to its number. So a field may be renamed, but not renumbered.
 */
final class MessageStructure {
    private MessageStructure() {}

    static String describeMessage(Descriptor root) {
        Map<String, String> recordsByName = new TreeMap<>();
        addMessage(root, recordsByName);
        return joinFields(recordsByName.entrySet().stream().map(entry -> entry.getKey() + ":" + entry.getValue()));
    }

    /** Returns {@code message} without the fields at {@code paths} of its structure, at any depth. */
    static Message clearFields(Message message, Set<String> paths) {
        Message.Builder builder = message.toBuilder();
        message.getAllFields().forEach((field, value) -> {
            if (paths.contains(field.getContainingType().getFullName() + "." + field.getNumber())) {
                builder.clearField(field);
            } else if (value instanceof Message child) {
                builder.setField(field, clearFields(child, paths));
            } else if (value instanceof List<?> elements && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                builder.setField(
                        field,
                        elements.stream()
                                .map(element -> clearFields((Message) element, paths))
                                .toList());
            }
        });
        return builder.build();
    }

    private static void addMessage(Descriptor message, Map<String, String> recordsByName) {
        String record = joinFields(message.getFields().stream().map(field -> "%d:%s%s,%s:number-%d"
                .formatted(
                        field.getNumber(),
                        describeType(field),
                        field.isRequired() ? "!" : "",
                        field.getName(),
                        field.getNumber())));
        if (recordsByName.put(message.getFullName(), record) != null) {
            return;
        }
        for (FieldDescriptor field : message.getFields()) {
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                addMessage(field.getMessageType(), recordsByName);
            } else if (field.getJavaType() == FieldDescriptor.JavaType.ENUM) {
                recordsByName.put(
                        field.getEnumType().getFullName(),
                        joinFields(field.getEnumType().getValues().stream()
                                .map(constant -> constant.getName() + ":number-" + constant.getNumber())));
            }
        }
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
        return field.isRepeated() ? "repeated<" + type + ">" : type;
    }

    private static String joinFields(Stream<String> fields) {
        return fields.collect(Collectors.joining(",", "record(", ")"));
    }
}
