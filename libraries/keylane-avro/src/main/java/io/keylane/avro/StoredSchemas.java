package io.keylane.avro;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.serialization.FormatHistory;
import io.keylane.api.serialization.ResolvingFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;

/** Recovers the schemas of stored values from a state's format history. */
final class StoredSchemas {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private StoredSchemas() {}

    /** Returns the schema with {@code storedIndex}. Fields that were removed and added again match no declared field. */
    static Schema createWriterSchema(FormatHistory history, int storedIndex) {
        Set<String> readdedFields = history.findReaddedFields(
                storedIndex, format -> indexFields(parseSchema(format)).keySet());
        JsonNode schema = parseSchema(history.formats().get(storedIndex));
        indexFields(schema).forEach((name, field) -> {
            if (readdedFields.contains(name)) {
                field.put("name", "_keylane_removed_" + field.path("name").asText());
            }
        });
        return new Schema.Parser().parse(schema.toString());
    }

    /** Returns the fields of all records in {@code schema}, by the record's full name and their own. */
    private static Map<String, ObjectNode> indexFields(JsonNode schema) {
        Map<String, ObjectNode> fields = new HashMap<>();
        for (JsonNode field : schema.path("fields")) {
            fields.put(schema.path("name").asText() + "." + field.path("name").asText(), (ObjectNode) field);
        }
        schema.forEach(child -> fields.putAll(indexFields(child)));
        return fields;
    }

    private static JsonNode parseSchema(String format) {
        ResolvingFormat parsed = ResolvingFormat.parseFormat(format);
        if (parsed == null || !parsed.encoding().equals(AvroFormat.ENCODING)) {
            throw new IllegalArgumentException("format='%s' is not an Avro format".formatted(format));
        }
        return parseJson(parsed.detail());
    }

    static JsonNode parseJson(String schema) {
        try {
            return MAPPER.readTree(schema);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
