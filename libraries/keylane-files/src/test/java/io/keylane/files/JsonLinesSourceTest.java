package io.keylane.files;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.UnattributedException;
import io.keylane.api.serialization.CodecException;
import io.keylane.json.JsonFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class JsonLinesSourceTest {
    record Row(
            @JsonDeserialize(converter = NameConverter.class)
            String name,

            long amount) {}

    static final class NameConverter extends StdConverter<String, String> {
        @Override
        public String convert(String name) {
            if (name.equals("overflow")) {
                throw new StackOverflowError();
            } else if (name.equals("outage")) {
                throw new UncheckedIOException(new ConnectException());
            }
            return name;
        }
    }

    private static final JsonFormat<Row> FORMAT = JsonFormat.forClass(Row.class);
    private static final String FIRST_LINE = "{\"name\":\"Zoë\",\"amount\":1}";
    private static final String SECOND_LINE = "{\"amount\":2,\"name\":\"東京\"}";
    private static final List<Row> ROWS = List.of(new Row("Zoë", 1), new Row("東京", 2));

    @TempDir
    Path directory;

    private final List<Long> offsets = new ArrayList<>();
    private final List<String> malformedLines = new ArrayList<>();
    private final Set<String> previews = new HashSet<>();
    private Consumer<Row> recordListener = row -> {};
    private boolean fillsOutputWithEachRow;
    private boolean acceptsMalformedLines;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s\n%s\n",
                "%s\n%s",
                "%s\r\n%s\r\n",
                "%s\r%s\r",
                "\uFEFF%s\r\n%s",
                "\uFEFF\n\n %s \t\n \r\n%s\n\n"
            })
    void readsOrdinaryFilesLikeCleanOnes(String template) throws Exception {
        assertThat(readRows(writeFile("rows.jsonl", template.formatted(FIRST_LINE, SECOND_LINE))))
                .isEqualTo(ROWS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16LE", "UTF-16BE"})
    void readsUtf16WithAByteOrderMark(String charset) throws Exception {
        Path file = Files.writeString(
                directory.resolve("rows.jsonl"),
                "\uFEFF" + FIRST_LINE + "\r\n" + SECOND_LINE,
                Charset.forName(charset));

        assertThat(readRows(file)).isEqualTo(ROWS);
        assertThat(offsets).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\r\n", "\uFEFF", "\uFEFF\n"})
    void endsAFileWithoutRecords(String content) throws Exception {
        assertThat(readRows(writeFile("rows.jsonl", content))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"name":"a","amount":"x"}                | field 'amount': the value is not a valid long
            {"name":"a"}                             | field 'amount': the value is missing or null
            {"name":"a","amount":1                   | the JSON value is incomplete
            {"name":"a","amount":                    | the JSON value is incomplete
            {"name":"a                               | the JSON value is incomplete
            name,amount                              | invalid JSON: Unrecognized token
            {"name":"a","amount":1},                 | invalid JSON: Unexpected character (','
            {"amount":1}{"amount":2}                 | another JSON value follows the first
            [{"name":"a","amount":1}]                | the value is not a valid Row
            null                                     | the JSON value is null
            """)
    void reportsTheFileLineAndCauseOfAMalformedLine(String line, String cause) throws Exception {
        Path file = writeFile("rows.jsonl", "\uFEFF" + FIRST_LINE + "\r\n\r\n" + line + "\r\n" + SECOND_LINE + "\r\n");

        assertThatThrownBy(() -> readRows(file))
                .isInstanceOf(ConnectorException.class)
                .hasMessageStartingWith(file + ", line 3: " + cause);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-32BE"})
    void continuesAfterMalformedLinesThatTheJobAccepts(String charset) throws Exception {
        String content = String.join("\r\n", "{\"name\":[", FIRST_LINE, "name,amount", SECOND_LINE, "}");
        acceptsMalformedLines = true;

        assertThat(readRows(Files.writeString(directory.resolve("rows.jsonl"), content, Charset.forName(charset))))
                .isEqualTo(ROWS);
        assertThat(malformedLines).containsExactly("1 {\"name\":[", "3 name,amount", "5 }");
    }

    @Test
    void readsGzipAndRefusesItIfTruncated() throws Exception {
        Path file = directory.resolve("rows.jsonl.gz");
        try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write((FIRST_LINE + "\n" + SECOND_LINE).getBytes(StandardCharsets.UTF_8));
        }
        assertThat(readRows(file)).isEqualTo(ROWS);

        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 12));
        assertThatThrownBy(() -> readRows(file)).hasMessageContaining("Unexpected end of ZLIB");
    }

    @Test
    void readsAllGzipMembersBeforeZeroPadding() throws Exception {
        byte[] members = joinBytes(
                compressText((FIRST_LINE + "\n").repeat(50_000)),
                compressText(""),
                compressText(SECOND_LINE),
                new byte[512]);

        assertThat(readRows(Files.write(directory.resolve("rows.gz"), members)))
                .hasSize(50_001)
                .endsWith(ROWS.get(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\u001f", "\0\0{}", "{\"amount\":2}\n"})
    void refusesOtherDataAfterAGzipMember(String suffix) throws Exception {
        Path file = Files.write(
                directory.resolve("rows.gz"),
                joinBytes(compressText(FIRST_LINE), suffix.getBytes(StandardCharsets.UTF_8)));

        assertThatThrownBy(() -> readRows(file)).hasMessageContaining("after 1 gzip members has no valid gzip header");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "x-UTF-16LE-BOM", "UTF-16LE", "UTF-32BE", "X-UTF-32BE-BOM"})
    void namesAJsonArrayInEachEncoding(String charset) throws Exception {
        acceptsMalformedLines = true;
        Path file = Files.writeString(
                directory.resolve("rows.json"), "[" + FIRST_LINE + ",\n" + SECOND_LINE + "]", Charset.forName(charset));

        assertThatThrownBy(() -> readRows(file)).hasMessageContaining("rows.json is a JSON array");
    }

    @Test
    void namesTheKindOfCompressedContent() throws Exception {
        acceptsMalformedLines = true;
        Path array = Files.write(directory.resolve("array.gz"), compressText("[\n" + FIRST_LINE + "\n]"));
        Path archive = Files.write(
                directory.resolve("rows.tgz"),
                compressText("a" + "\0".repeat(256) + "ustar\0" + "\0".repeat(249) + FIRST_LINE));

        assertThatThrownBy(() -> readRows(array)).hasMessageContaining("array.gz is a JSON array");
        assertThatThrownBy(() -> readRows(archive)).hasMessageContaining("rows.tgz is a tar archive");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 100_000})
    void losesOnlyTheFirstLineToAPrefixOfZeroBytes(int zeroCount) throws Exception {
        acceptsMalformedLines = true;

        assertThat(readRows(writeFile("rows.jsonl", "\0".repeat(zeroCount) + "{}\n" + FIRST_LINE + "\n" + SECOND_LINE)))
                .isEqualTo(ROWS);
        assertThat(malformedLines).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"UTF-8, c0af", "UTF-8, eda080", "UTF-16LE, 00d84100"})
    void rejectsOnlyTheLineWithMalformedText(String charset, String malformedHex) throws Exception {
        acceptsMalformedLines = true;
        byte[] content = joinBytes(
                (FIRST_LINE + "\n{\"amount\":1,\"name\":\"").getBytes(charset),
                HexFormat.of().parseHex(malformedHex),
                ("\"}\n" + SECOND_LINE).getBytes(charset));

        assertThat(readRows(Files.write(directory.resolve("rows.jsonl"), content)))
                .isEqualTo(ROWS);
        assertThat(malformedLines).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"a.jsonl, modified", "c.jsonl, added"})
    void refusesChangeOfAnotherFileBeforeTheLastRecord(String name, String change) throws Exception {
        writeFile("a.jsonl", FIRST_LINE);
        writeFile("b.jsonl", SECOND_LINE);
        recordListener = row -> {
            if (row.equals(ROWS.get(1))) {
                assertThatCode(() -> writeFile(name, FIRST_LINE + "\n" + FIRST_LINE))
                        .doesNotThrowAnyException();
            }
        };

        assertThatThrownBy(() -> readRows(directory)).hasMessageEndingWith(name + " was " + change);
    }

    @Test
    void readsOnlyOneLargeLineAheadOfTheTask() throws Exception {
        String line = "{\"amount\":1,\"name\":\"" + "a".repeat(5 << 20) + "\"}\n";
        Path file = writeFile("rows.jsonl", line.repeat(2));
        // Only a reader that has not yet read the second line notices this.
        recordListener = row -> assertThatCode(() -> Files.setLastModifiedTime(file, FileTime.fromMillis(0)))
                .doesNotThrowAnyException();

        assertThatThrownBy(() -> readRows(file)).hasMessageContaining("was modified while the job read it");
        assertThat(offsets).containsExactly(1L);
    }

    @Test
    void namesTheLineWhoseDeserializerThrowsAnError() throws Exception {
        Path file = writeFile("rows.jsonl", FIRST_LINE + "\n{\"name\":\"overflow\",\"amount\":1}\n" + SECOND_LINE);

        assertThatThrownBy(() -> readRows(file))
                .hasMessage(file + ", line 2: java.lang.StackOverflowError")
                .hasCauseInstanceOf(UnattributedException.class);
        assertThat(offsets).containsExactly(1L);
    }

    @Test
    void namesTheLineWhoseDeserializerReportsAnOutage() throws Exception {
        Path file = writeFile("rows.jsonl", FIRST_LINE + "\n{\"name\":\"outage\",\"amount\":1}\n" + SECOND_LINE);

        assertThatThrownBy(() -> readRows(file))
                .isInstanceOf(CodecException.class)
                .hasMessageStartingWith(file + ", line 2: ");
        assertThat(offsets).containsExactly(1L);
    }

    @Test
    void namesAJsonArray() {
        assertThatThrownBy(() -> readRows(writeFile("rows.json", "[\n  " + FIRST_LINE + "\n]")))
                .hasMessageContaining("rows.json is a JSON array");
    }

    @Test
    void reportsAnotherEncodingInsteadOfMisreadingIt() throws Exception {
        Path file = Files.writeString(directory.resolve("rows.jsonl"), "\n" + FIRST_LINE, StandardCharsets.ISO_8859_1);

        assertThatThrownBy(() -> readRows(file)).hasMessageContainingAll("line 2", "Invalid UTF-8");
    }

    @Test
    void resumesAtALineNumberAcrossBatches() throws Exception {
        Path file = writeFile("rows.jsonl", (FIRST_LINE + "\n\n").repeat(30_000));
        var source = JsonLinesSource.create(file, FORMAT);

        readRows(
                source,
                List.of(new PartitionOffset(
                        0, source.discoverPartitions().get(0).identity(), 2_001)));

        assertThat(offsets)
                .isEqualTo(LongStream.range(1_000, 30_000)
                        .mapToObj(index -> 2 * index + 1)
                        .toList());
    }

    @Test
    void readsEachVisibleFileOfADirectoryAsAPartition() throws Exception {
        writeFile("b/second", SECOND_LINE);
        writeFile("a.jsonl", FIRST_LINE);
        writeFile("_SUCCESS", "not JSON");
        writeFile(".keylane/commit", "not JSON");

        assertThat(readRows(directory)).isEqualTo(ROWS);
    }

    @Test
    void readsFilesInOrderOfNamesWithNumbersByValue() throws Exception {
        List<String> names = List.of(
                "2025/9/30",
                "2025/10/1",
                "2025-a",
                "day-0",
                "day-02",
                "day-2",
                "day-9",
                "day-10",
                "day-99999999999999999999",
                "day-100000000000000000000",
                "day-a");
        for (String name : names) {
            writeFile(name, "{\"name\":\"%s\",\"amount\":1}".formatted(name));
        }

        assertThat(readRows(directory)).extracting(Row::name).isEqualTo(names);
    }

    @Test
    void isSequentialUnlessFilesAreDeclaredIndependent() {
        var source = JsonLinesSource.create(directory, FORMAT);

        assertThat(source.isSequential()).isTrue();
        assertThat(source.withIndependentFiles().isSequential()).isFalse();
    }

    /** Earlier releases stored these partition numbers and identities, and read the files in parallel. */
    @Test
    void continuesEachFileAtItsStoredOffset() throws Exception {
        writeFile("day-10", formatRows(3, 4));
        writeFile("day-9", formatRows(1, 2));
        var source = JsonLinesSource.create(directory, FORMAT);
        List<PartitionOffset> partitions = source.discoverPartitions().stream()
                .map(start -> new PartitionOffset(start.partition(), start.identity(), 2))
                .toList();

        assertThat(partitions.get(0).identity()).matches("day-10 \\(bytes=48, crc32c=\\w{8}, fileCount=2\\)");
        assertThat(readRows(source, partitions)).extracting(Row::amount).containsExactly(2L, 4L);
        assertThat(previews).containsExactly("0: 4");
    }

    @Test
    void previewsEachLaterFileUpToItsFirstEventTime() throws Exception {
        acceptsMalformedLines = true;
        writeFile("0", formatRows(1));
        writeFile("1", formatRows(2, 3));
        writeFile("2", "");
        writeFile("3", "malformed\n" + formatRows(0).repeat(30_000) + formatRows(4, 5));
        writeFile("4", formatRows(0, 0));
        writeFile("5", "{\"name\":\"outage\",\"amount\":6}\n" + formatRows(7));

        assertThat(readRows(directory)).hasSize(30_008);
        assertThat(previews).containsExactlyInAnyOrder("1: 2", "2: end", "3: 4", "4: end");
    }

    private static String formatRows(long... amounts) {
        return LongStream.of(amounts)
                .mapToObj(amount -> "{\"name\":\"a\",\"amount\":" + amount + "}\n")
                .collect(Collectors.joining());
    }

    @Test
    void refusesInputThatHasChanged() throws Exception {
        writeFile("a.jsonl", FIRST_LINE);
        var source = JsonLinesSource.create(directory, FORMAT);
        List<PartitionOffset> partitions = source.discoverPartitions();

        writeFile("a.jsonl", FIRST_LINE.replace('1', '2'));
        assertThatThrownBy(() -> readRows(source, partitions)).hasMessageContainingAll("has changed", "a.jsonl");
        writeFile("a.jsonl", FIRST_LINE);
        assertThat(readRows(source, partitions)).hasSize(1);
        writeFile("b.jsonl", SECOND_LINE);
        assertThatThrownBy(() -> readRows(source, partitions))
                .hasMessageContainingAll("has changed", "b.jsonl was added");
    }

    @Test
    void readsNoLineOfFileThatIsRenamedOverTheInput() throws Exception {
        Path file = writeFile("rows.jsonl", FIRST_LINE + " ".repeat(1 << 18));
        Path original = Files.createLink(directory.resolve("original"), file);
        Path replacement = writeFile("replacement", SECOND_LINE);
        Files.setLastModifiedTime(replacement, Files.getLastModifiedTime(original));
        var source = JsonLinesSource.create(file, FORMAT);
        List<PartitionOffset> partitions = source.discoverPartitions();
        List<Row> rows = new ArrayList<>();
        recordListener = rows::add;

        runDuringFileChanges(
                () -> {
                    for (Path target : List.of(replacement, original)) {
                        Files.move(Files.createLink(directory.resolve("link"), target), file, ATOMIC_MOVE);
                    }
                },
                () -> assertThat(catchThrowable(() -> readRows(source, partitions)))
                        .matches(failure ->
                                failure == null || failure.getMessage().contains("has changed")));

        readRows(source, partitions);
        assertThat(rows).containsOnly(ROWS.get(0));
    }

    @Test
    void ignoresHiddenFilesThatVanish() throws Exception {
        Path file = writeFile("a.jsonl", FIRST_LINE);

        runDuringFileChanges(
                () -> {
                    Files.delete(writeFile(".part", ""));
                    Files.delete(writeFile("_temporary/part", ""));
                    Files.delete(directory.resolve("_temporary"));
                },
                () -> assertThat(InputFiles.listFiles(directory, new JsonLinesFormat<>(JsonFormat.forClass(Long.class)))
                                .getFiles())
                        .containsExactly(new DataFile(file)));
    }

    @Test
    void entersNoHiddenDirectory() throws Exception {
        writeFile("_input/a.jsonl", FIRST_LINE);
        Files.createSymbolicLink(directory.resolve("_input/.latest"), directory.resolve("_input"));
        Files.createDirectory(directory.resolve("_input/_temporary"));
        Files.createSymbolicLink(directory.resolve("_input/_temporary/loop"), directory.resolve("_input"));

        assertThat(readRows(directory.resolve("_input"))).containsExactly(ROWS.get(0));
    }

    private interface FileChange {
        void changeFiles() throws IOException;
    }

    /** Repeats {@code action} while another thread repeats {@code change}. */
    private static void runDuringFileChanges(FileChange change, Runnable action) throws Exception {
        AtomicBoolean isFinished = new AtomicBoolean();
        FutureTask<Void> changes = new FutureTask<>(() -> {
            while (!isFinished.get()) {
                change.changeFiles();
            }
            return null;
        });
        new Thread(changes).start();
        try {
            IntStream.range(0, 300).forEach(index -> action.run());
        } finally {
            isFinished.set(true);
            changes.get();
        }
    }

    @ParameterizedTest
    @CsvSource({"s3://bucket/x, s3", "file:///data, file", "hdfs:/data, hdfs", "GS://, GS", "jdbc:h2://host, jdbc"})
    void refusesUriInSourceAndSink(String uri, String scheme) {
        assertThatThrownBy(() -> JsonLinesSource.create(Path.of(uri), FORMAT)).hasMessageEndingWith("scheme " + scheme);
        assertThatThrownBy(() -> JsonLinesSink.create(Path.of(uri), FORMAT)).hasMessageEndingWith("scheme " + scheme);
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup-12:30", "a:b/c", "./s3:/bucket", "/s3:/bucket", "12:/x"})
    void acceptsLocalPathWithColon(String path) {
        assertThatCode(() -> JsonLinesSource.create(Path.of(path), FORMAT)).doesNotThrowAnyException();
    }

    @Test
    void refusesMissingInput() {
        assertThatThrownBy(() -> readRows(directory)).hasMessageContaining("has no file");
        assertThatThrownBy(() -> readRows(directory.resolve("missing")))
                .hasMessageEndingWith("missing: it does not exist");
    }

    private static byte[] compressText(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }

    private static byte[] joinBytes(byte[]... parts) {
        var bytes = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(bytes::writeBytes);
        return bytes.toByteArray();
    }

    private Path writeFile(String name, String content) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.writeString(directory.resolve(name), content);
    }

    @Test
    void endsPollWhenOutputIsFull() throws Exception {
        fillsOutputWithEachRow = true;

        assertThat(readRows(writeFile("rows.jsonl", FIRST_LINE + "\n" + SECOND_LINE)))
                .hasSize(2);
    }

    private List<Row> readRows(Path path) throws InterruptedException {
        var source = JsonLinesSource.create(path, FORMAT);
        return readRows(source, source.discoverPartitions());
    }

    /** Polls as a task does: after an empty poll, only a wake-up makes it poll again. */
    private List<Row> readRows(Source<Row> source, List<PartitionOffset> partitions) throws InterruptedException {
        RowCollector collector = new RowCollector();
        Semaphore wakeUps = new Semaphore(0);
        try (SourceReader<Row> reader = source.openReader(partitions, wakeUps::release)) {
            while (collector.endedPartitions.size() < partitions.size()) {
                collector.pollStartCount = collector.rows.size();
                if (reader.pollRecords(collector, 100) == 0 && collector.endedPartitions.size() < partitions.size()) {
                    wakeUps.acquire();
                }
            }
        }
        return collector.rows;
    }

    private final class RowCollector implements SourceOutput<Row> {
        final List<Row> rows = new ArrayList<>();
        final Set<Integer> endedPartitions = new HashSet<>();
        int currentPartition = -1;
        int pollStartCount;

        @Override
        public boolean isFull() {
            return fillsOutputWithEachRow && rows.size() > pollStartCount;
        }

        @Override
        public void emitRecord(int partition, long offset, Row row) {
            assertThat(endedPartitions).doesNotContain(partition);
            assertThat(currentPartition).isIn(-1, partition);
            currentPartition = partition;
            assertThat(isFull()).isFalse();
            recordListener.accept(row);
            rows.add(row);
            offsets.add(offset);
        }

        @Override
        public void rejectRecord(int partition, long offset, Object input, RuntimeException failure) {
            if (!acceptsMalformedLines) {
                throw failure;
            }
            malformedLines.add(offset + " " + input);
        }

        @Override
        public void advanceOffset(int partition, long nextOffset) {}

        @Override
        public void advanceWatermark(int partition, long watermarkMillis) {}

        @Override
        public void endPartition(int partition) {
            assertThat(currentPartition).isIn(-1, partition);
            assertThat(endedPartitions.add(partition)).isTrue();
            currentPartition = -1;
        }

        /** A row with amount 0 has no event time. */
        @Override
        public boolean previewRecord(int partition, long offset, Row row) {
            assertThat(rows).isEmpty();
            if (row.amount() != 0) {
                previews.add(partition + ": " + row.amount());
            }
            return row.amount() == 0;
        }

        @Override
        public void endPreview(int partition) {
            previews.add(partition + ": end");
        }
    }
}
