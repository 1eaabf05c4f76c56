package io.keylane.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.json.JsonFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaLogTest {
    @TempDir
    Path table;

    @BeforeEach
    void createTable() throws IOException {
        Files.createDirectories(table.resolve("_delta_log"));
        Files.createFile(Files.createDirectories(table.resolve("shop=a b")).resolve("first.parquet"));
        writeCommit(0, "{'protocol':{}}\n{'add':{'path':'shop=a%20b/first.parquet'}}");
    }

    @Test
    void acceptsTableWhoseRemovedFilesAreDeleted() throws IOException {
        writeCommit(1, "{'add':{'path':'second.parquet'}}");
        writeCommit(2, "{'remove':{'path':'second.parquet'}}");

        assertThat(discoverPartitions(table)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'remove':{'path':'shop=a%20b/first.parquet'}}",
                "{'add':{'path':'shop=a%20b/first.parquet','deletionVector':{}}}\n{'remove':{'path':'shop=a%20b/first.parquet'}}"
            })
    void refusesFileWithRemovedRows(String actions) throws IOException {
        writeCommit(1, actions);

        for (Path root : List.of(table, table.resolve("shop=a b"))) {
            assertThatThrownBy(() -> discoverPartitions(root))
                    .isInstanceOf(ConnectorException.class)
                    .hasMessageContainingAll("Delta Lake", "has removed", "first.parquet");
        }
    }

    @Test
    void refusesTableWithTruncatedLog() throws IOException {
        Files.move(resolveCommit(0), resolveCommit(10));

        assertThatThrownBy(() -> discoverPartitions(table)).hasMessageContaining("lacks the first commit");
    }

    private static List<PartitionOffset> discoverPartitions(Path root) {
        return JsonLinesSource.create(root, JsonFormat.forClass(Long.class)).discoverPartitions();
    }

    private void writeCommit(int version, String actions) throws IOException {
        Files.writeString(resolveCommit(version), actions.replace('\'', '"'));
    }

    private Path resolveCommit(int version) {
        return table.resolve("_delta_log/%020d.json".formatted(version));
    }
}
