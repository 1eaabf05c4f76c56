package io.keylane.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.keylane.api.connector.ConnectorException;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Accepts an Apache Iceberg table only if its directory has as many files and bytes as its current snapshot, under current column names. */
record IcebergTable(Path directory, Path metadataFile) implements LakeTable {
    /** The group is the version. */
    private static final Pattern METADATA_FILE = Pattern.compile("v?(\\d+)(?:[-.].*)?\\.metadata\\.json(?:\\.gz)?");

    static @Nullable IcebergTable findTable(Path directory) {
        Path metadata = directory.resolve("metadata");
        return LakeTables.listNames(metadata).stream()
                .map(METADATA_FILE::matcher)
                .filter(Matcher::matches)
                .max(Comparator.comparing((Matcher name) -> new BigInteger(name.group(1))))
                .map(name -> new IcebergTable(directory, metadata.resolve(name.group())))
                .orElse(null);
    }

    @Override
    public List<DataFile> listFiles(Path scope) throws IOException {
        JsonNode metadata;
        try (FileChannel channel = FileChannel.open(metadataFile);
                InputStream content = InputFiles.openContent(metadataFile, channel, signature -> null)) {
            metadata = new ObjectMapper().readTree(content);
        }
        checkColumnNames(metadata);
        List<DataFile> files = FileCollector.collectPlainFiles(directory).stream()
                .filter(file -> !file.path().startsWith(directory.resolve("metadata")))
                .toList();
        long byteCount = 0;
        for (DataFile file : files) {
            byteCount += Files.size(file.path());
        }
        JsonNode summary = findElement(metadata.path("snapshots"), "snapshot-id", metadata.path("current-snapshot-id"))
                .path("summary");
        long currentFileCount = summary.path("total-data-files").asLong();
        long currentByteCount = summary.path("total-files-size").asLong();
        if (summary.path("total-delete-files").asLong() > 0) {
            throw createRefusal("it has delete files, which only Iceberg can apply");
        } else if (currentFileCount != files.size() || currentByteCount != byteCount) {
            throw createRefusal("it has %d files of %d bytes, but the current snapshot of %s has %d of %d bytes"
                    .formatted(
                            files.size(), byteCount, metadataFile.getFileName(), currentFileCount, currentByteCount));
        }
        return files.stream().filter(file -> file.path().startsWith(scope)).toList();
    }

    /** A file has the column names of the schema that wrote it. */
    private void checkColumnNames(JsonNode metadata) {
        Map<Integer, String> currentNames = new HashMap<>();
        addColumnNames(
                findElement(metadata.path("schemas"), "schema-id", metadata.path("current-schema-id")),
                "",
                currentNames);
        for (JsonNode schema : metadata.path("schemas")) {
            Map<Integer, String> names = new HashMap<>();
            addColumnNames(schema, "", names);
            names.forEach((id, name) -> {
                if (currentNames.containsKey(id)
                        ? !name.equals(currentNames.get(id))
                        : currentNames.containsValue(name)) {
                    throw createRefusal("its column '%s' was renamed or replaced".formatted(name));
                }
            });
        }
    }

    private static void addColumnNames(JsonNode type, String prefix, Map<Integer, String> namesById) {
        for (JsonNode field : type.path("fields")) {
            String name = prefix + field.path("name").asText();
            namesById.put(field.path("id").asInt(), name);
            addColumnNames(field.path("type"), name + ".", namesById);
        }
        for (String member : List.of("element", "key", "value")) {
            if (type.has(member)) {
                addColumnNames(type.get(member), prefix + member + ".", namesById);
            }
        }
    }

    private static JsonNode findElement(JsonNode array, String idName, JsonNode id) {
        return array.valueStream()
                .filter(element -> element.path(idName).equals(id))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    private ConnectorException createRefusal(String cause) {
        return LakeTable.createRefusal("Apache Iceberg", directory, cause);
    }
}
