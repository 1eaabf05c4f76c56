package io.keylane.transfer.state;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.api.serialization.ResolvingFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a part of an imported JSON value that its serializer dropped or changed, whatever library that uses. */
final class JsonComparison {
    private final String format;

    /** {@code format} names the fields of the values' type. */
    JsonComparison(String format) {
        this.format = format;
    }

    /** Returns the path and cause, without data, or null. {@code stored} is the JSON of the serialized {@code input}. */
    @Nullable
    String findChange(JsonNode input, JsonNode stored, String path) {
        if (input.isNull()) {
            return stored.isValueNode() && !stored.isNull() ? path + " must not be null" : null;
        } else if (input.getNodeType() != stored.getNodeType()) {
            return "%s is a JSON %s, but must be a JSON %s".formatted(path, describeType(input), describeType(stored));
        } else if (input.isNumber()) {
            // Each language prints a double with other final digits.
            boolean isEqual = (input.isIntegralNumber()
                            || stored.isIntegralNumber()
                            || input.decimalValue().precision() > 17)
                    ? input.decimalValue().compareTo(stored.decimalValue()) == 0
                    : input.doubleValue() == stored.doubleValue();
            return isEqual ? null : path + " is a number that its type cannot hold";
        }
        return input.isArray() ? findChangedElement(input, stored, path) : findChangedField(input, stored, path);
    }

    /**
     * Returns the path of a field of {@code stored} that {@code input} lacks, or null. An input with as many fields is complete, but may name them
     * as annotations do.
     */
    static @Nullable String findMissingField(JsonNode input, JsonNode stored, String path) {
        if (countFields(input) >= countFields(stored)) {
            return null;
        }
        for (Map.Entry<String, JsonNode> field : stored.properties()) {
            if (!input.has(field.getKey())) {
                return path + "." + field.getKey();
            }
        }
        return "A nested field of " + path;
    }

    private static int countFields(JsonNode node) {
        return node.properties().size()
                + node.valueStream().mapToInt(JsonComparison::countFields).sum();
    }

    private @Nullable String findChangedField(JsonNode input, JsonNode stored, String path) {
        for (Map.Entry<String, JsonNode> field : input.properties()) {
            String name = field.getKey();
            boolean isDeclared = ResolvingFormat.hasField(format, name);
            // Other names are probably map keys, which are data.
            String fieldPath = isDeclared || name.matches("[\\p{L}_]+\\d?") ? path + "." + name : path + ".*";
            if (stored.has(name)) {
                String change = findChange(field.getValue(), stored.get(name), fieldPath);
                if (change != null) {
                    return change;
                }
            } else if (!isDeclared || !isDefault(field.getValue())) {
                return "%s is not a field of format='%s'".formatted(fieldPath, format);
            }
        }
        return null;
    }

    /** The elements of a set may have another order. */
    private @Nullable String findChangedElement(JsonNode input, JsonNode stored, String path) {
        Set<JsonNode> storedElements = stored.valueStream().collect(Collectors.toSet());
        for (int index = 0; index < input.size(); index++) {
            JsonNode element = input.get(index);
            String change =
                    storedElements.contains(element) ? null : findChange(element, stored.path(index), path + "[]");
            if (change != null && stored.valueStream().allMatch(other -> findChange(element, other, path) != null)) {
                return change;
            }
        }
        return null;
    }

    /** A mapper may be configured to omit such values. */
    private static boolean isDefault(JsonNode value) {
        return Set.of("null", "false", "0", "0.0", "\"\"", "[]", "{}").contains(value.toString());
    }

    private static String describeType(JsonNode node) {
        return node.getNodeType().name().toLowerCase(Locale.ROOT);
    }
}
