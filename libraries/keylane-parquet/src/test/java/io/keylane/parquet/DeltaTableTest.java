package io.keylane.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.SourceOutput;
import io.keylane.files.CsvFormat;
import io.keylane.files.TableSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaTableTest {
    record Payment(Long amount) {}

    private static final String FIELDS = "optional int64 amount = 1; optional int64 net = 2;";
    private static final String AMOUNT = formatField("amount", "'long'", 1, "amount");

    @TempDir
    Path directory;

    private Path table;
    private int nextVersion;

    @BeforeEach
    void selectTable() {
        table = directory.resolve("table 10:00 %20");
    }

    @Test
    void readsCurrentRowsOfUpdatedTableWithTruncatedLog() throws IOException {
        record Row(String card, long amount, String shop, Long fee) {}
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/delta-table.zip"));
                Stream<Path> entries = Files.walk(zip.getPath("/"))) {
            for (Path entry : entries.toList()) {
                Files.copy(entry, Path.of(table + entry.toString()));
            }
        }
        Path partition = table.resolve("shop=x%20y%3A1%25");
        Row updatedRow = new Row("a", 10, "x y:1%", null);

        assertThat(readRows(table, Row.class))
                .containsExactlyInAnyOrder(
                        updatedRow,
                        new Row("c", 3, "NULL", null),
                        new Row("d", 4, null, null),
                        new Row("e", 5, "z", 7L));
        assertThat(readRows(partition, Row.class)).containsExactly(updatedRow);
        assertThat(readRows(Files.createSymbolicLink(directory.resolve("link"), partition), Row.class))
                .containsExactly(updatedRow);
    }

    @ParameterizedTest
    @CsvSource({"name, net, 2, 100", "id, col-2, 2, 100", "name, col-3, 3,", "id, col-3, 3,"})
    void readsColumnThatHasTakenAnotherOnesName(String mode, String physicalName, int id, Long expectedAmount)
            throws IOException {
        writePayments(table.resolve("a.parquet"), 119);
        writeCommit(formatProtocol("'columnMapping'"), formatMetadata(mode, "", AMOUNT), formatAdd("a.parquet", ""));
        List<PartitionOffset> formerPartitions = discoverPartitions(table);
        writeCommit(formatMetadata(
                mode,
                "",
                formatField("gross", "'long'", 1, "amount"),
                formatField("amount", "'long'", id, physicalName)));

        assertThat(readRows(table, Payment.class)).containsExactly(new Payment(expectedAmount));
        assertThat(discoverPartitions(table))
                .as("a running job must notice the change")
                .isNotEqualTo(formerPartitions);
    }

    @Test
    void mapsNestedFieldsAndPartitionColumns() throws IOException {
        record Row(List<Payment> items, Map<String, Map<String, Long>> totals, int day) {}
        String value = "optional int64 amount; optional int64 net;";
        writeFile(
                table.resolve("_x/a.parquet"),
                ("optional group c1 (LIST) { repeated group list { optional group element { %s } } }"
                                + " optional group c2 (MAP) { repeated group key_value { required binary key (STRING); optional group value { %s } } }")
                        .formatted(value, value),
                List.of(row -> {
                    row.addGroup(0)
                            .addGroup(0)
                            .addGroup(0)
                            .append("amount", 119L)
                            .append("net", 100L);
                    row.addGroup(1)
                            .addGroup(0)
                            .append("key", "k")
                            .addGroup(1)
                            .append("amount", 6L)
                            .append("net", 5L);
                }));
        String struct = "{'type':'struct','fields':[%s]}";
        writeCommit(
                formatProtocol("'columnMapping'"),
                formatMetadata(
                        "name",
                        "'day'",
                        formatField(
                                "items",
                                "{'type':'array','containsNull':true,'elementType':%s}"
                                        .formatted(struct.formatted(formatField("amount", "'long'", 4, "net"))),
                                1,
                                "c1"),
                        formatField(
                                "totals",
                                "{'type':'map','keyType':'string','valueContainsNull':true,'valueType':%s}"
                                        .formatted(struct.formatted(formatField("sum", "'long'", 5, "net"))),
                                2,
                                "c2"),
                        formatField("day", "'integer'", 3, "c3")),
                formatAdd("_x/a.parquet", "").replace("{}", "{'c3':'31'}"));

        assertThat(readRows(table, Row.class))
                .containsExactly(new Row(List.of(new Payment(100L)), Map.of("k", Map.of("sum", 5L)), 31));
    }

    @Test
    void omitsRowsOfDeletionVector() throws IOException {
        writePayments(table.resolve("a.parquet"), 0, 1, 2, 3, 4);
        // One bitmap with one array container, which has the row indexes 0, 2 and 4.
        byte[] bitmap = ByteBuffer.allocate(38)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(1681511377)
                .putLong(1)
                .putInt(0)
                .putInt(12346)
                .putInt(1)
                .putShort((short) 0)
                .putShort((short) 2)
                .putInt(16)
                .putShort((short) 0)
                .putShort((short) 2)
                .putShort((short) 4)
                .array();
        var checksum = new CRC32();
        checksum.update(bitmap);
        Path vector = Files.write(
                table.resolve("vector.bin"),
                ByteBuffer.allocate(47)
                        .put((byte) 1)
                        .putInt(38)
                        .put(bitmap)
                        .putInt((int) checksum.getValue())
                        .array());
        writeCommit(
                formatProtocol("'deletionVectors'"),
                formatMetadata("none", "", AMOUNT),
                formatAdd(
                        "a.parquet",
                        ",'deletionVector':{'storageType':'p','pathOrInlineDv':'%s','offset':1,'sizeInBytes':38,'cardinality':3}"
                                .formatted(vector.toUri())));

        assertThat(readRows(table, Payment.class)).containsExactly(new Payment(1L), new Payment(3L));
    }

    @Test
    void readsFilesOfShallowCloneInOtherTable() throws IOException {
        Path original = directory.resolve("the original/a.parquet");
        writePayments(original, 1);
        writePayments(table.resolve("part/b.parquet"), 2);
        createTable(formatAdd(original.toUri().toString(), ""), formatAdd("part/b.parquet", ""));

        assertThat(readRows(table, Payment.class)).containsExactlyInAnyOrder(new Payment(1L), new Payment(2L));
        assertThatThrownBy(() -> discoverPartitions(table.resolve("part")))
                .hasMessageContaining("Read the table's directory");
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing.parquet", "s3://bucket/remote.parquet", "file://host/remote.parquet"})
    void refusesTableWithUnavailableFile(String path) throws IOException {
        writePayments(table.resolve("a.parquet"), 1);
        createTable(formatAdd("a.parquet", ""), formatAdd(path, ""));

        assertThatThrownBy(() -> discoverPartitions(table))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContainingAll("Delta Lake", path);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unknownFeature", "catalogManaged"})
    void refusesUnsupportedReaderFeature(String feature) throws IOException {
        writePayments(table.resolve("a.parquet"), 1);
        createTable(formatAdd("a.parquet", ""));
        writeCommit(formatProtocol("'" + feature + "'"));

        assertThatThrownBy(() -> discoverPartitions(table))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContainingAll("Delta Lake", feature);
    }

    @Test
    void keepsIdentityOfPlainFilesInTableThatOnlyAppends() throws IOException {
        writePayments(table.resolve("a.parquet"), 1);
        List<PartitionOffset> plainPartitions = discoverPartitions(table);
        createTable(formatAdd("a.parquet", ""));

        assertThat(discoverPartitions(table)).isEqualTo(plainPartitions);
        assertThatThrownBy(() -> TableSource.create(table, new CsvFormat(), Payment.class)
                        .discoverPartitions())
                .hasMessageContainingAll("Delta Lake", "ParquetFormat");
    }

    private void createTable(String... actions) throws IOException {
        writeCommit("{'protocol':{'minReaderVersion':1,'minWriterVersion':2}}", formatMetadata("none", "", AMOUNT));
        writeCommit(actions);
    }

    private void writeCommit(String... actions) throws IOException {
        Path log = Files.createDirectories(table.resolve("_delta_log"));
        Files.writeString(
                log.resolve("%020d.json".formatted(nextVersion++)),
                String.join("\n", actions).replace('\'', '"'));
    }

    private static String formatProtocol(String features) {
        return "{'protocol':{'minReaderVersion':3,'minWriterVersion':7,'readerFeatures':[%s],'writerFeatures':[%s]}}"
                .formatted(features, features);
    }

    private static String formatMetadata(String mappingMode, String partitionColumns, String... fields) {
        String schema = "{'type':'struct','fields':[%s]}".formatted(String.join(",", fields));
        return "{'metaData':{'id':'t','format':{'provider':'parquet','options':{}},'schemaString':%s,'partitionColumns':[%s],'configuration':{'delta.columnMapping.mode':'%s'}}}"
                .formatted(new TextNode(schema.replace('\'', '"')), partitionColumns, mappingMode);
    }

    private static String formatField(String name, String type, int id, String physicalName) {
        return "{'name':'%s','type':%s,'nullable':true,'metadata':{'delta.columnMapping.id':%d,'delta.columnMapping.physicalName':'%s'}}"
                .formatted(name, type, id, physicalName);
    }

    private static String formatAdd(String path, String otherFields) {
        return "{'add':{'path':'%s','partitionValues':{},'size':1,'modificationTime':1,'dataChange':true%s}}"
                .formatted(path, otherFields);
    }

    private static void writePayments(Path file, int... amounts) throws IOException {
        List<Consumer<Group>> rows = new ArrayList<>();
        for (long amount : amounts) {
            rows.add(row -> row.append("amount", amount).append("net", 100L));
        }
        writeFile(file, FIELDS, rows);
    }

    private static void writeFile(Path file, String fields, List<Consumer<Group>> rows) throws IOException {
        Files.createDirectories(file.getParent());
        MessageType schema = MessageTypeParser.parseMessageType("message row { " + fields + " }");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(schema)
                .withRowGroupRowCountLimit(2)
                .build()) {
            for (Consumer<Group> filler : rows) {
                Group row = new SimpleGroup(schema);
                filler.accept(row);
                writer.write(row);
            }
        }
    }

    private static List<PartitionOffset> discoverPartitions(Path root) {
        return TableSource.create(root, new ParquetFormat(), Payment.class).discoverPartitions();
    }

    private static <T> List<T> readRows(Path root, Class<T> rowClass) {
        var source = TableSource.create(root, new ParquetFormat(), rowClass);
        List<T> rows = new ArrayList<>();
        Set<Integer> endedPartitions = new HashSet<>();
        var output = new SourceOutput<T>() {
            @Override
            public void emitRecord(int partition, long offset, T record) {
                rows.add(record);
            }

            @Override
            public void advanceOffset(int partition, long nextOffset) {}

            @Override
            public void advanceWatermark(int partition, long watermarkMillis) {}

            @Override
            public void endPartition(int partition) {
                endedPartitions.add(partition);
            }
        };
        var wakeUps = new Semaphore(0);
        try (var reader = source.openReader(source.discoverPartitions(), wakeUps::release)) {
            while (endedPartitions.size() < source.discoverPartitions().size()) {
                wakeUps.acquireUninterruptibly();
                reader.pollRecords(output, 100);
            }
        }
        return rows;
    }
}
