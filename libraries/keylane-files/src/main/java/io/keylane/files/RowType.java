package io.keylane.files;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.keylane.api.connector.ConnectorException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Matches the columns of a table, or the fields of a nested value, with the properties of a class. */
public final class RowType {
    /**
     * @param acceptedNames {@code name}, and then its aliases
     * @param isRequired false if the property is derived, or belongs to a subtype
     */
    public record Property(SerializedString name, List<String> acceptedNames, ValueType type, boolean isRequired) {
        /** Writes this property with the value that the untyped {@code text} has for its type. */
        public void writeText(@Nullable String text, JsonGenerator generator) throws IOException {
            if (text == null) {
                generator.writeNullField(name.getValue());
            } else {
                TextCells.writeField(text, this, generator);
            }
        }

        /** Returns the indexes of the best matches. Names may differ in case, spaces, hyphens and underscores. */
        private int[] findIndexes(List<String> columnNames) {
            for (String acceptedName : acceptedNames) {
                UnaryOperator<String> normalizer = columnNames.contains(acceptedName)
                        ? text -> text
                        : text -> text.replaceAll("[\\h_-]", "").toLowerCase(Locale.ROOT);
                int[] indexes = IntStream.range(0, columnNames.size())
                        .filter(index ->
                                normalizer.apply(columnNames.get(index)).equals(normalizer.apply(acceptedName)))
                        .toArray();
                if (indexes.length > 0) {
                    return indexes;
                }
            }
            return new int[0];
        }
    }

    /** The properties of one file, by the index of their column, and those whose value is in the name of a directory. */
    public record Columns(
            SortedMap<Integer, Property> propertiesByIndex, Map<Property, PartitionDirectory> directories) {
        public void writeDirectoryFields(JsonGenerator generator) throws IOException {
            for (Map.Entry<Property, PartitionDirectory> directory : directories.entrySet()) {
                directory.getValue().writeField(directory.getKey(), generator);
            }
        }
    }

    private final List<Property> properties;

    public RowType(Class<?> rowClass) {
        this(ValueType.forClass(rowClass));
        if (properties.isEmpty()) {
            throw new IllegalArgumentException(
                    "rowClass=%s has no property to which a column could bind".formatted(rowClass.getName()));
        }
    }

    public RowType(ValueType type) {
        properties = type.listProperties();
    }

    /** @throws ConnectorException unless each required property has exactly one column or partition directory */
    public Columns matchColumns(Path file, List<String> columnNames) {
        var columns = new Columns(matchFields(columnNames), new LinkedHashMap<>());
        List<PartitionDirectory> directories = PartitionDirectory.listDirectories(file);
        for (Property property : properties) {
            if (columns.propertiesByIndex.containsValue(property)) {
                continue;
            }
            int columnCount = property.findIndexes(columnNames).length;
            int[] directoryIndexes = property.findIndexes(
                    directories.stream().map(PartitionDirectory::columnName).toList());
            if (columnCount == 0 && directoryIndexes.length == 1) {
                columns.directories.put(property, directories.get(directoryIndexes[0]));
            } else if (property.isRequired) {
                // The names may be values, if a file has no header.
                throw new ConnectorException(
                        "%s must have a column of its own for the property '%s', but %d of its %d column names match"
                                .formatted(file, property.name.getValue(), columnCount, columnNames.size()));
            }
        }
        return columns;
    }

    /** Returns the properties that have exactly one field, by its index. An exact name, and then a required property, has precedence. */
    public SortedMap<Integer, Property> matchFields(List<String> fieldNames) {
        SortedMap<Integer, Property> propertiesByIndex = new TreeMap<>();
        for (Property property : properties) {
            int[] indexes = property.findIndexes(fieldNames);
            if (indexes.length == 1) {
                propertiesByIndex.merge(
                        indexes[0],
                        property,
                        (first, second) -> second.name.getValue().equals(fieldNames.get(indexes[0]))
                                        || (!first.isRequired
                                                && !first.name.getValue().equals(fieldNames.get(indexes[0])))
                                ? second
                                : first);
            }
        }
        return propertiesByIndex;
    }
}
