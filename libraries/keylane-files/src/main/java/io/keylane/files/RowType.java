package io.keylane.files;

import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.ClassUtil;
import io.keylane.api.connector.ConnectorException;
import io.keylane.json.JsonFormat;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The properties of the class to which a {@link TableSource} binds rows. */
public final class RowType {
    /** {@code valueClass} is not primitive. */
    public record Property(SerializedString name, Class<?> valueClass) {
        public boolean isNumber() {
            return Number.class.isAssignableFrom(valueClass);
        }
    }

    private final List<Property> properties;

    public RowType(Class<?> rowClass) {
        ObjectMapper mapper = JsonFormat.createMapperBuilder().build();
        properties =
                mapper.getDeserializationConfig().introspect(mapper.constructType(rowClass)).findProperties().stream()
                        .map(property -> new Property(
                                new SerializedString(property.getName()),
                                property.getRawPrimaryType().isPrimitive()
                                        ? ClassUtil.wrapperType(property.getRawPrimaryType())
                                        : property.getRawPrimaryType()))
                        .toList();
        if (properties.isEmpty()) {
            throw new IllegalArgumentException(
                    "rowClass=%s has no property to which a column could bind".formatted(rowClass.getName()));
        }
    }

    /**
     * Returns the properties by the index of their column. Names may differ in case, spaces, hyphens and underscores.
     *
     * @throws ConnectorException unless each property has exactly one column
     */
    public SortedMap<Integer, Property> matchColumns(Path file, List<String> columnNames) {
        SortedMap<Integer, Property> propertiesByIndex = new TreeMap<>();
        for (Property property : properties) {
            String name = property.name.getValue();
            UnaryOperator<String> normalizer = columnNames.contains(name)
                    ? text -> text
                    : text -> text.replaceAll("[\\h_-]", "").toLowerCase(Locale.ROOT);
            int[] indexes = IntStream.range(0, columnNames.size())
                    .filter(index -> normalizer.apply(columnNames.get(index)).equals(normalizer.apply(name)))
                    .toArray();
            if (indexes.length != 1 || propertiesByIndex.put(indexes[0], property) != null) {
                // The names may be values, if a file has no header.
                throw new ConnectorException(
                        "%s must have a column of its own for the property '%s', but %d of its %d column names match"
                                .formatted(file, name, indexes.length, columnNames.size()));
            }
        }
        return propertiesByIndex;
    }
}
