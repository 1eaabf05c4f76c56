package io.keylane.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.IntStream;

/** Compares JSON that a tool may have rewritten with the JSON that a format writes. */
final class JsonEquivalence {
    private JsonEquivalence() {}

    /** Ignores the order of fields, the notation of numbers, and null fields of {@code written} that {@code input} lacks. */
    static boolean isEquivalent(JsonNode input, JsonNode written) {
        if (input.isObject() && written.isObject()) {
            return input.propertyStream().allMatch(field -> written.has(field.getKey()))
                    && written.propertyStream()
                            .allMatch(field -> isEquivalent(input.path(field.getKey()), field.getValue()));
        } else if (input.isArray() && written.isArray()) {
            return input.size() == written.size()
                    && IntStream.range(0, input.size())
                            .allMatch(index -> isEquivalent(input.get(index), written.get(index)));
        } else if (input.isNumber() && written.isNumber()) {
            return input.decimalValue().compareTo(written.decimalValue()) == 0;
        }
        return input.equals(written) || (input.isMissingNode() && written.isNull());
    }
}
