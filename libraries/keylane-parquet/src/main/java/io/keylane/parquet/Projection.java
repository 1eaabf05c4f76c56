package io.keylane.parquet;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.files.RowType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongPredicate;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * The part of a file that is read.
 *
 * @param storedSchema the columns as the file names them
 * @param schema the same columns as their table names them
 * @param properties one for each column
 * @param constantFields the properties that have no column
 * @param isDeleted tests the index of a row, from 0
 */
record Projection(
        MessageType storedSchema,
        MessageType schema,
        List<RowType.Property> properties,
        ConstantFields constantFields,
        LongPredicate isDeleted) {
    interface ConstantFields {
        void writeFields(JsonGenerator generator) throws IOException;
    }

    interface Factory {
        Projection createProjection(Path file, MessageType fileSchema, RowType type);
    }

    static Projection projectPlainFile(Path file, MessageType fileSchema, RowType type) {
        RowType.Columns columns = type.matchColumns(
                file, fileSchema.getFields().stream().map(Type::getName).toList());
        var schema = new MessageType(
                fileSchema.getName(),
                columns.propertiesByIndex().keySet().stream()
                        .map(fileSchema.getFields()::get)
                        .toList());
        return new Projection(
                schema,
                schema,
                List.copyOf(columns.propertiesByIndex().values()),
                columns::writeDirectoryFields,
                index -> false);
    }
}
