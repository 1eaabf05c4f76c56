package io.keylane.files;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.connector.ConnectorException;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A directory such as {@code region=eu}, whose files omit that column, as Hive, Spark, pandas and DuckDB write them. */
public record PartitionDirectory(Path path, String columnName, String value) {
    private static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";

    /** DuckDB writes it for null, and other writers for the string. */
    private static final String AMBIGUOUS_VALUE = "NULL";

    static List<PartitionDirectory> listDirectories(Path file) {
        List<PartitionDirectory> directories = new ArrayList<>();
        for (Path path = file.getParent(); path != null; path = path.getParent()) {
            String[] parts = String.valueOf(path.getFileName()).split("=", 2);
            if (parts.length == 2) {
                directories.add(new PartitionDirectory(path, decodeEscapes(parts[0]), decodeEscapes(parts[1])));
            }
        }
        return directories;
    }

    /** Decodes each %XX. Unlike in a query, a plus sign or another percent sign stands for itself. */
    public static String decodeEscapes(String text) {
        return URLDecoder.decode(
                text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
    }

    void writeField(RowType.Property property, JsonGenerator generator) throws IOException {
        if (value.equals(AMBIGUOUS_VALUE) && property.type().getValueClass() == String.class) {
            throw new ConnectorException(
                    "The partition directory %s may mean null or the string. Rename it to '%s=%s' for null"
                            .formatted(path, columnName, NULL_VALUE));
        }
        property.writeText(value.equals(NULL_VALUE) || value.equals(AMBIGUOUS_VALUE) ? null : value, generator);
    }
}
