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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LakeTablesTest {
    @TempDir
    Path table;

    @ParameterizedTest
    @CsvSource({
        "eu/f1-0_0-2-2_300.parquet, several versions",
        "eu/f3-0_0-2-2_300.parquet, no commit has completed",
        "eu/f3-0_0-2-2_400.parquet, no commit has completed",
        "eu/.f1-0_200.log.1_0-2-2, log file",
        ".hoodie/timeline/400_401.replacecommit, replaced file groups",
        ".hoodie/.schema/400.schemacommit, schema evolution"
    })
    void acceptsHudiTableOnlyWhileAllItsFilesAreCurrent(String addedFile, String expectedCause) throws IOException {
        for (String name : List.of(
                "eu/f1-0_0-1-1_200.parquet",
                "eu/f2-0_0-1-1_100.parquet",
                ".hoodie/200.inflight",
                ".hoodie/200.commit",
                ".hoodie/300.commit.requested",
                ".hoodie/metadata/files/.files-0000-0_200.log.1_0-1-1")) {
            writeFile(name, "");
        }
        assertThat(discoverPartitions(table)).hasSize(2);

        writeFile(addedFile, "");

        assertRefusal("eu", "Apache Hudi", expectedCause);
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {
                "'total-data-files':'2', 'total-data-files':'1', current snapshot",
                "'total-files-size':'5', 'total-files-size':'6', current snapshot",
                "'total-delete-files':'0', 'total-delete-files':'1', delete files",
                "'name':'net', 'name':'gross', 'price.net' was renamed",
                "'id':2, 'id':4, 'price.net' was renamed or replaced"
            })
    void acceptsIcebergTableOnlyWhileAllItsFilesAreCurrent(String formerText, String newText, String expectedCause)
            throws IOException {
        writeFile("data/a.parquet", "12");
        writeFile("data/b.parquet", "345");
        String schema =
                "{'schema-id':%d,'fields':[{'id':1,'name':'price','type':{'fields':[{'id':2,'name':'net','type':'long'}]}}%s]}";
        String former = "{'current-schema-id':1,'current-snapshot-id':7,'schemas':[" + schema.formatted(0, "") + ",";
        String current = schema.formatted(1, ",{'id':3,'name':'added','type':'long'}")
                + "],'snapshots':[{'snapshot-id':7,'summary':{'total-data-files':'2','total-files-size':'5','total-delete-files':'0'}}]}";
        writeFile("metadata/v9.metadata.json", former + current);
        assertThat(discoverPartitions(table)).hasSize(2);

        writeFile("metadata/v10.metadata.json", former + current.replace(formerText, newText));

        assertRefusal("data", "Apache Iceberg", expectedCause);
    }

    @Test
    void refusesPaimonTable() throws IOException {
        writeFile("schema/schema-0", "{}");
        writeFile("bucket-0/data-1.parquet", "");

        assertRefusal("bucket-0", "Apache Paimon", "several versions");
    }

    @Test
    void refusesUncommittedOutputOfSparkStream() throws IOException {
        writeFile("day=1/part-a.json", "1");
        writeFile("_spark_metadata/9.compact", "v1\n{'path':'file:///elsewhere/day=1/part-a.json','action':'add'}");
        assertThat(discoverPartitions(table)).hasSize(1);

        writeFile("day=1/part-b.json", "1");

        assertRefusal("day=1", "Spark Structured Streaming", "part-b.json");
    }

    private void assertRefusal(String subdirectory, String... expectedTexts) {
        for (Path root : List.of(table, table.resolve(subdirectory))) {
            assertThatThrownBy(() -> discoverPartitions(root))
                    .isInstanceOf(ConnectorException.class)
                    .hasMessageContainingAll(expectedTexts);
        }
    }

    private static List<PartitionOffset> discoverPartitions(Path root) {
        return JsonLinesSource.create(root, JsonFormat.forClass(Long.class)).discoverPartitions();
    }

    private void writeFile(String name, String content) throws IOException {
        Files.createDirectories(table.resolve(name).getParent());
        Files.writeString(table.resolve(name), content.replace('\'', '"'));
    }
}
