package io.keylane.avro;

import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import org.apache.avro.Resolver;
import org.apache.avro.Schema;
import org.apache.avro.SchemaCompatibility;

/** Checks that Avro's schema resolution keeps each value. Avro itself ignores logical types, and rounds integers. */
final class SchemaResolution {
    private final Set<Resolver.Action> visitedActions = Collections.newSetFromMap(new IdentityHashMap<>());

    private SchemaResolution() {}

    /** @throws IllegalArgumentException naming the first field that {@code schema} cannot read unchanged */
    static void checkReadable(Schema schema, Schema writerSchema) {
        var incompatibilities = SchemaCompatibility.checkReaderWriterCompatibility(schema, writerSchema)
                .getResult()
                .getIncompatibilities();
        if (!incompatibilities.isEmpty()) {
            var first = incompatibilities.get(0);
            throw new IllegalArgumentException("%s cannot read writerSchema: %s at %s: %s"
                    .formatted(schema.getFullName(), first.getType(), first.getLocation(), first.getMessage()));
        }
        new SchemaResolution()
                .checkAction(Resolver.resolve(Schema.applyAliases(writerSchema, schema), schema), schema.getFullName());
    }

    private void checkAction(Resolver.Action action, String path) {
        if (!visitedActions.add(action) || action instanceof Resolver.Skip) {
            return;
        }
        if (action instanceof Resolver.RecordAdjust record) {
            for (Schema.Field field : action.writer.getFields()) {
                checkAction(record.fieldActions[field.pos()], path + "." + field.name());
            }
        } else if (action instanceof Resolver.WriterUnion union) {
            Arrays.stream(union.actions).forEach(branch -> checkAction(branch, path));
        } else if (action instanceof Resolver.ReaderUnion union) {
            checkAction(union.actualAction, path);
        } else if (action instanceof Resolver.Container container) {
            checkAction(container.elementAction, path);
        } else if (!keepsValues(action.writer, action.reader)) {
            throw new IllegalArgumentException("field='%s' is written as %s, so reading it as %s could change its value"
                    .formatted(path, action.writer, action.reader));
        }
    }

    private static boolean keepsValues(Schema writer, Schema reader) {
        boolean isRounded = (writer.getType() == Schema.Type.LONG && reader.getType() != Schema.Type.LONG)
                || (writer.getType() == Schema.Type.INT && reader.getType() == Schema.Type.FLOAT);
        boolean isText = writer.getType() == Schema.Type.STRING && reader.getType() == Schema.Type.STRING;
        boolean isDecoded = writer.getType() == Schema.Type.BYTES && reader.getType() == Schema.Type.STRING;
        return isText
                || (!isRounded
                        && !isDecoded
                        && Objects.equals(writer.getProp("logicalType"), reader.getProp("logicalType"))
                        && getNumber(writer, "scale") == getNumber(reader, "scale")
                        && getNumber(writer, "precision") <= getNumber(reader, "precision"));
    }

    private static int getNumber(Schema schema, String property) {
        return schema.getObjectProp(property) instanceof Number number ? number.intValue() : 0;
    }
}
