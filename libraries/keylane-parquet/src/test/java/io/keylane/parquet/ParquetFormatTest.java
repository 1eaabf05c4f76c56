package io.keylane.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonFactory;
import io.airlift.compress.lz4.Lz4Compressor;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.files.RowType;
import io.keylane.json.JsonFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.util.HadoopCodecs;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetFormatTest {
    record Payment(
            String cardId,
            BigDecimal amount,
            long time,
            LocalDate day,
            long count,
            List<String> tags,
            Map<String, Long> limits) {}

    private static final List<String> EXPECTED = List.of(
            "1 {'cardId':'é','amount':12.50,'time':1500,'day':'2026-01-02','count':4000000000,'tags':['a',null],'limits':{'day':5}}",
            "2 {'cardId':null,'amount':-0.01,'time':-1,'day':null,'count':1,'tags':[],'limits':{}}",
            "3 {'cardId':'c','amount':0.00,'time':0,'day':null,'count':2,'tags':null,'limits':null}");

    private static final Path RESOURCES = Path.of("src/test/resources");
    private static final String DIGEST = "0cc175b9c0f1b6a8";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"snappy.parquet", "zstd.parquet", "gzip.parquet"})
    void convertsLogicalTypesFromEachRow(String fileName) throws IOException {
        for (int firstNumber = 1; firstNumber <= 4; firstNumber++) {
            assertThat(readRows(fileName, firstNumber)).isEqualTo(EXPECTED.subList(firstNumber - 1, 3));
        }
    }

    @Test
    void refusesOtherKindOfFile() {
        assertThatThrownBy(() -> readRows("create_files.py", 0)).hasMessageContaining("not a complete Parquet file");
    }

    @Test
    void convertsNestedValuesByTheirTargetTypes() throws IOException {
        record Token(@JsonValue byte[] bytes) {}
        record Device(Token token, Optional<Long> createdAt) {}
        record Row(
                List<byte[]> digests,
                Device device,
                Map<String, ByteBuffer> byDigest,
                Map<Instant, long[]> byTime,
                Optional<byte[]> digest,
                LocalDateTime localTime,
                Long quantity,
                float score) {}

        Row row = bindRow(RESOURCES.resolve("nested.parquet"), Row.class);

        assertThat(List.of(
                        row.digests.get(0),
                        row.device.token.bytes,
                        row.byDigest.get(DIGEST).array(),
                        row.digest.orElseThrow()))
                .allSatisfy(bytes -> assertThat(bytes).asString(UTF_8).isEqualTo(DIGEST));
        Instant time = Instant.parse("2024-03-01T10:01:00Z");
        assertThat(row.device.createdAt).contains(time.toEpochMilli());
        assertThat(row.byTime.get(time)).containsExactly(time.toEpochMilli());
        assertThat(row.localTime).isEqualTo("2024-03-01T10:01");
        assertThat(row.quantity).isEqualTo(5);
        assertThat(row.score).isEqualTo(1.25f);
    }

    @Test
    void refusesColumnThatWouldBeMisreadWithItsCause() {
        record Text(byte[] text) {}
        record Visit(Instant localTime) {}
        record Order(long quantity) {}

        assertThatThrownBy(() -> bindRow(RESOURCES.resolve("nested.parquet"), Text.class))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContainingAll("nested.parquet", "'text'", "use String");
        assertThatThrownBy(() -> bindRow(RESOURCES.resolve("nested.parquet"), Visit.class))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContainingAll("'local_time'", "no time zone", "use LocalDateTime");
        assertThatThrownBy(() -> bindRow(RESOURCES.resolve("brotli.parquet"), Order.class))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContainingAll("brotli.parquet", "BROTLI", "dependency");
    }

    @Test
    void readsLocalTimestampAsInstantOnlyInDeclaredZone() throws IOException {
        record Row(long time) {}
        String fields = "required int64 time (TIMESTAMP(MILLIS,false));";
        var format = new ParquetFormat().withLocalTimeZone(ZoneId.of("Europe/Berlin"));
        long storedMillis = Instant.parse("2026-07-01T12:00:00Z").toEpochMilli();
        Path file = writeFile(directory, fields, 1, UnaryOperator.identity(), row -> row.append("time", storedMillis));

        assertThatThrownBy(() -> bindRow(file, Row.class)).hasMessageContainingAll("no time zone", "withLocalTimeZone");
        assertThat(readRows(format, file, Row.class, 1))
                .containsExactly("1 {'time':%d}".formatted(storedMillis - 7_200_000));

        Files.delete(file);
        long repeatedMillis = Instant.parse("2026-10-25T02:30:00Z").toEpochMilli();
        writeFile(directory, fields, 1, UnaryOperator.identity(), row -> row.append("time", repeatedMillis));
        assertThatThrownBy(() -> readRows(format, file, Row.class, 1))
                .hasMessageContainingAll("'time'", "skip or repeat");
    }

    @Test
    void readsLastValueOfRepeatedMapKey() throws IOException {
        record Row(Map<String, Integer> limits) {}
        Path file = writeFile(
                directory,
                "required group limits (MAP) { repeated group key_value { required binary key (STRING); optional int32 value; } }",
                1,
                UnaryOperator.identity(),
                row -> {
                    Group map = row.addGroup("limits");
                    map.addGroup(0).append("key", "day").append("value", 1);
                    map.addGroup(0).append("key", "day").append("value", 2);
                });

        assertThat(bindRow(file, Row.class).limits).isEqualTo(Map.of("day", 2));
    }

    @Test
    void readsListWhoseElementHasOneRepeatedField() throws IOException {
        record Item(List<Integer> values) {}
        record Row(List<Item> items) {}
        Path file = writeFile(
                directory,
                "optional group items (LIST) { repeated group element { repeated int32 values; } }",
                1,
                UnaryOperator.identity(),
                row -> row.addGroup("items").addGroup(0).append("values", 1).append("values", 2));

        assertThat(bindRow(file, Row.class).items).containsExactly(new Item(List.of(1, 2)));
    }

    @Test
    void readsTimeThatSparkHasWrittenWithAnOverflow() throws IOException {
        record Row(LocalDateTime time) {}
        LocalDateTime time = LocalDateTime.of(290_000, 12, 30, 23, 0);
        long microsPerDay = TimeUnit.DAYS.toMicros(1);
        long julianMicros = time.toEpochSecond(ZoneOffset.UTC) * 1_000_000 + 2_440_588 * microsPerDay;
        var value = new NanoTime((int) (julianMicros / microsPerDay), julianMicros % microsPerDay * 1000);

        Path file = writeFile(directory, "required int96 time;", 1, builder -> builder, row -> row.add("time", value));

        assertThat(bindRow(file, Row.class).time).isEqualTo(time);
    }

    @Test
    void readsMapWithoutValues() throws IOException {
        record Keys(Set<Integer> ids) {}
        record Entries(Map<Integer, String> ids) {}
        Path file = writeFile(
                directory,
                "required group ids (MAP) { repeated group key_value { required int32 key; } }",
                1,
                builder -> builder,
                row -> row.addGroup("ids").addGroup(0).add(0, 7));

        assertThat(bindRow(file, Keys.class).ids).containsExactly(7);
        assertThat(bindRow(file, Entries.class).ids).containsOnlyKeys(7).containsValue(null);
    }

    @Test
    void declaresRowInvalidIfValueIsOutOfRange() throws IOException {
        record Row(String time) {}
        Path file = writeFile(
                directory,
                "required int64 time (TIME(MICROS,true));",
                1,
                builder -> builder,
                row -> row.add("time", Long.MAX_VALUE));

        assertThatThrownBy(() -> bindRow(file, Row.class))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining("field 'time'");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decompressesLz4WithAndWithoutFraming(boolean isFramed) throws IOException {
        byte[] content = DIGEST.repeat(20).getBytes(UTF_8);
        byte[] block = new byte[1000];
        int blockSize = new Lz4Compressor().compress(content, 0, content.length, block, 0, block.length);
        ByteBuffer page = ByteBuffer.allocate(blockSize + (isFramed ? 8 : 0));
        if (isFramed) {
            page.putInt(content.length).putInt(blockSize);
        }
        var codecs = new PageCodecs(directory, HadoopCodecs.newFactory(0));

        assertThat(codecs.decompressBytes(
                        CompressionCodecName.LZ4, page.put(block, 0, blockSize).array(), content.length))
                .isEqualTo(content);
    }

    @ParameterizedTest
    @EnumSource(WriterVersion.class)
    void holdsOnlyOnePageOfARowGroup(WriterVersion version) throws IOException {
        record Row(String note) {}
        Random random = new Random(1);
        List<String> expected = new ArrayList<>();
        Path file = writeFile(
                directory,
                "optional binary note (STRING);",
                20_000,
                builder -> builder.withWriterVersion(version)
                        .withCompressionCodec(CompressionCodecName.SNAPPY)
                        .withPageSize(8192)
                        .withDictionaryPageSize(8192),
                row -> {
                    String note = Long.toString(expected.size() < 2000 ? 1 : random.nextLong());
                    row.add("note", note);
                    expected.add("%d {'note':'%s'}".formatted(expected.size() + 1, note));
                });

        assertThatThrownBy(() -> readRows(new ParquetFormat(1000, null), file, Row.class, 1))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContainingAll(file.toString(), "row group", "larger heap");
        assertThat(readRows(new ParquetFormat(Files.size(file) / 8, null), file, Row.class, 1))
                .isEqualTo(expected);

        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        assertThatThrownBy(() -> readRows(new ParquetFormat(), Files.write(file, bytes), Row.class, 1))
                .hasStackTraceContaining("wrong checksum");
    }

    static Path writeFile(
            Path directory,
            String fields,
            int rowCount,
            UnaryOperator<ExampleParquetWriter.Builder> settings,
            Consumer<Group> filler)
            throws IOException {
        Path file = directory.resolve("input.parquet");
        MessageType schema = MessageTypeParser.parseMessageType("message row { " + fields + " }");
        try (var writer = settings.apply(
                        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema))
                .build()) {
            for (int index = 0; index < rowCount; index++) {
                Group row = new SimpleGroup(schema);
                filler.accept(row);
                writer.write(row);
            }
        }
        return file;
    }

    static <T> T bindRow(Path file, Class<T> rowClass) throws IOException {
        String row = readRows(new ParquetFormat(), file, rowClass, 1).get(0);
        return JsonFormat.forClass(rowClass)
                .fromJson(row.substring("1 ".length()).replace('\'', '"'));
    }

    private static List<String> readRows(String fileName, long firstNumber) throws IOException {
        return readRows(new ParquetFormat(), RESOURCES.resolve(fileName), Payment.class, firstNumber);
    }

    private static List<String> readRows(ParquetFormat format, Path file, Class<?> rowClass, long firstNumber)
            throws IOException {
        List<String> rows = new ArrayList<>();
        try (FileChannel channel = FileChannel.open(file);
                var reader = format.openFile(file, channel, new RowType(rowClass))) {
            for (long number = reader.readRow(firstNumber); number >= 0; number = reader.readRow(firstNumber)) {
                var bytes = new ByteArrayOutputStream();
                try (var generator = new JsonFactory().createGenerator(bytes)) {
                    generator.writeStartObject();
                    reader.writeFields(generator);
                }
                rows.add(number + " " + bytes.toString(UTF_8).replace('"', '\''));
            }
        }
        return rows;
    }
}
