package io.keylane.avro;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/**
 * Gives a field's name precedence over its aliases. Avro renames each written field that an alias names, also if the field
 * with that alias was written too, and then fails on the duplicate name or assigns the wrong value.
 */
final class FieldAliases {
    private FieldAliases() {}

    /** Returns {@code schema} without the aliases of the fields that {@code writerSchema} has under their own name. */
    static Schema createReaderSchema(Schema schema, Schema writerSchema) {
        Map<String, Schema> writtenRecords = new HashMap<>();
        addRecords(writerSchema, writtenRecords);
        JsonNode tree = StoredSchemas.parseJson(schema.toString());
        return removeAliases(tree, "", writtenRecords)
                ? new Schema.Parser(NameValidator.NO_VALIDATION)
                        .setValidateDefaults(false)
                        .parse(tree.toString())
                : schema;
    }

    private static void addRecords(Schema schema, Map<String, Schema> recordsByName) {
        switch (schema.getType()) {
            case RECORD -> {
                if (recordsByName.putIfAbsent(schema.getFullName(), schema) == null) {
                    schema.getFields().forEach(field -> addRecords(field.schema(), recordsByName));
                }
            }
            case UNION -> schema.getTypes().forEach(branch -> addRecords(branch, recordsByName));
            case ARRAY -> addRecords(schema.getElementType(), recordsByName);
            case MAP -> addRecords(schema.getValueType(), recordsByName);
            default -> {}
        }
    }

    /** Returns whether it has changed {@code type}, whose record inherits {@code enclosingNamespace} unless it has its own. */
    private static boolean removeAliases(JsonNode type, String enclosingNamespace, Map<String, Schema> writtenRecords) {
        boolean isChanged = false;
        if (!type.has("fields")) {
            for (JsonNode child : type.isArray() ? type : List.of(type.path("items"), type.path("values"))) {
                isChanged |= child.isContainerNode() && removeAliases(child, enclosingNamespace, writtenRecords);
            }
            return isChanged;
        }
        String namespace = type.path("namespace").asText(enclosingNamespace);
        Schema written = writtenRecords.get(
                (namespace.isEmpty() ? "" : namespace + ".") + type.path("name").asText());
        for (JsonNode field : type.path("fields")) {
            if (written != null
                    && written.getField(field.path("name").asText()) != null
                    && field.path("aliases")
                            .valueStream()
                            .anyMatch(alias -> written.getField(alias.asText()) != null)) {
                ((ObjectNode) field).remove("aliases");
                isChanged = true;
            }
            isChanged |= removeAliases(field.path("type"), namespace, writtenRecords);
        }
        return isChanged;
    }
}
