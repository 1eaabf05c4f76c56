package io.keylane.files;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import java.math.BigDecimal;

/** Converts the untyped text of a CSV cell or partition directory to the JSON of its property. */
final class TextCells {
    private static final int MAX_NUMBER_LENGTH = 1000;

    private TextCells() {}

    /** Writes any other value as a string, which the binding then refuses with the field's name. */
    static void writeField(String cell, RowType.Property property, JsonGenerator generator) throws IOException {
        generator.writeFieldName(property.name());
        String text = cell.strip();
        Class<?> valueClass = property.type().getValueClass();
        if (property.type().isOptional() && property.type().hasCustomDeserializer() && !text.isEmpty()) {
            generator.writeString(text);
        } else if (valueClass == String.class
                && !(text.isEmpty() && property.type().isOptional())) {
            generator.writeString(cell);
        } else if (text.isEmpty()) {
            generator.writeNull();
        } else if (valueClass == Boolean.class && (text.equalsIgnoreCase("true") || text.equals("1"))) {
            generator.writeBoolean(true);
        } else if (valueClass == Boolean.class && (text.equalsIgnoreCase("false") || text.equals("0"))) {
            generator.writeBoolean(false);
        } else if (property.type().isNumber() && text.length() <= MAX_NUMBER_LENGTH) {
            generator.writeNumber(parseNumber(text, property));
        } else {
            generator.writeString(text);
        }
    }

    /** Accepts the suffix ".0" for an integer, as pandas writes it. A longer one could be a group of thousands. */
    private static BigDecimal parseNumber(String text, RowType.Property property) {
        try {
            boolean hasZeroSuffix =
                    text.endsWith(".0") && text.length() > 2 && property.type().getValueClass() != BigDecimal.class;
            return new BigDecimal(hasZeroSuffix ? text.substring(0, text.length() - 2) : text);
        } catch (NumberFormatException exception) {
            throw new MalformedBytesException(
                    "field '%s': the cell is no number such as -1234.5, without grouping, a unit or a decimal comma"
                            .formatted(property.name()));
        }
    }
}
