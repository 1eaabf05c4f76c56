package io.keylane.transfer.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.JsonMapping;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.ListState;
import io.keylane.api.state.MapState;
import io.keylane.api.state.ReducingState;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.api.window.Windows;
import io.keylane.json.JsonFormat;
import io.keylane.node.StartupException;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.load.ExportFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports files, renders the stored entries again, and compares the lines. */
class ExportRoundTripTest {
    private static final String HEADER =
            "{'source_offsets':[{'source':'input','partition':0,'offset':7}],'min_watermark':100}";
    private static final List<String> LINES = List.of(
            "{'operator':'op','key':{'id':1,'region':'é😀'},'state':'profile','value':{'is_open':true,'ratio':7.038531E-26,'mean':'NaN','digest':'AQI=','totals':{'{\\'id\\':2,\\'region\\':null}':9223372036854775807}}}",
            "{'operator':'op','key':{'id':1,'region':'a'},'state':'seen','map_key':'x','value':5,'expiry':1004}",
            "{'operator':'op','key':{'id':1,'region':'a'},'state':'history','index':3,'value':'line\\nbreak'}",
            "{'operator':'op','key':{'id':1,'region':'a'},'state':'total','value':12}",
            "{'operator':'op','key':{'id':1,'region':'a'},'state':'opaque','value':'AQ=='}",
            "{'operator':'op','key':{'id':1,'region':'a'},'state':'mapped','value':[true]}",
            "{'operator':'op','key':{'id':1,'region':'a'},'timer':101,'tag':'t'}",
            "{'operator':'op','key':{'id':1,'region':'a'},'processing_timer':5,'tag':''}");

    private record Key(int id, String region) {}

    private record Profile(boolean isOpen, float ratio, double mean, byte[] digest, Map<Key, Long> totals) {}

    private record Purchase(Long amount, List<Key> keys) {}

    private static class OpaqueSerializer implements Serializer<Boolean> {
        @Override
        public void write(Boolean value, ByteWriter writer) {
            Serializers.BOOLEAN.write(value, writer);
        }

        @Override
        public Boolean read(ByteReader reader) {
            return Serializers.BOOLEAN.read(reader);
        }

        @Override
        public String getFormat() {
            return "opaque";
        }
    }

    private static final class MappedSerializer extends OpaqueSerializer implements JsonMapping<Boolean> {
        @Override
        public String toJson(Boolean value) {
            return "[" + value + "]";
        }

        @Override
        public Boolean fromJson(String json) {
            return json.equals("[true]");
        }
    }

    /** Only declares states. */
    private static class Declarations implements Job, Source<Key>, KeyedFunction<Key, Key, Key> {
        @Override
        public String getName() {
            return "job";
        }

        @Override
        public void defineGraph(JobGraph graph, List<String> arguments) {
            graph.readFrom("input", this)
                    .keyBy(key -> key, Serializers.forRecord(Key.class), Serializers.forRecord(Key.class))
                    .process("op", this);
        }

        @Override
        public List<State<?>> getStates() {
            return List.of(
                    ValueState.declare("profile", Serializers.forRecord(Profile.class)),
                    MapState.declare("seen", Serializers.STRING, Serializers.LONG)
                            .withTtl(Duration.ofSeconds(1), time -> time),
                    ListState.declare("history", Serializers.STRING),
                    ReducingState.declare("total", Long::sum, Serializers.LONG),
                    ValueState.declare("opaque", new OpaqueSerializer()),
                    ValueState.declare("mapped", new MappedSerializer()),
                    ValueState.declare("json", JsonFormat.forClass(Purchase.class)));
        }

        @Override
        public Callback<Key> processRecord(Key key, Key record, StateReader reader) {
            return context -> {};
        }

        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of();
        }

        @Override
        public SourceReader<Key> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new UnsupportedOperationException();
        }
    }

    private final JobGraph graph = JobGraph.buildGraph(new Declarations(), List.of());
    private ImportOptions options = ImportOptions.DEFAULT;

    @TempDir
    Path directory;

    private Path writeFile(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text.replace('\'', '"'));
    }

    private ExportFiles openDirectory(JobGraph importingGraph) throws IOException {
        return new ExportFiles(List.of(directory), importingGraph, options);
    }

    private List<String> importAndRender() throws IOException {
        return importAndRender(graph);
    }

    private List<String> importAndRender(JobGraph graph) throws IOException {
        List<String> lines = new ArrayList<>();
        try (var source = openDirectory(graph)) {
            source.seekProgress("", 1);
            List<StateFormat> formats = StateFormat.listFormats(graph, source.getCatalog());
            for (var batch = source.readBatch(); batch != null; batch = source.readBatch()) {
                CheckpointScanner.visitEntries(batch.entries().takeEntries().getOrDefault(0, new byte[0]), entry -> {
                    var output = new ByteArrayOutputStream();
                    try (JsonGenerator generator = ValueJson.MAPPER.createGenerator(output)) {
                        EntryRenderer.writeEntry(
                                entry, formats.get(entry.key().stateId()), source.getCatalog(), generator);
                    }
                    lines.add(output.toString(UTF_8).replace('"', '\'').replace("\\uD83D\\uDE00", "😀"));
                });
            }
        }
        return lines;
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r", " \n\n\t\n"})
    void keepsEachKindOfEntryWithAnyLineEndingAndByteOrderMark(String separator) throws IOException {
        writeFile("a", "\uFEFF" + String.join(separator, LINES.subList(0, 3)));
        writeFile(
                "b",
                "\uFEFF" + separator + HEADER + separator + String.join(separator, LINES.subList(3, LINES.size()))
                        + separator);
        writeFile("empty", "");
        writeFile("_SUCCESS", "not JSON");
        assertThat(importAndRender()).isEqualTo(LINES);
    }

    @ParameterizedTest
    @CsvSource({"true, 1004", "false, 104"})
    void replacesExpiryOnlyInAnExport(boolean isExported, String expectedExpiry) throws IOException {
        writeFile(
                "a",
                (isExported ? "{'format_version':3,'checkpoint':'1-1'," + HEADER.substring(1) : HEADER) + "\n"
                        + LINES.get(1).replace("1004", "104"));
        assertThat(importAndRender()).containsExactly(LINES.get(1).replace("1004", expectedExpiry));
    }

    @ParameterizedTest(name = "sourceWatermark={0} isRemoved={1}")
    @CsvSource({"10,true,true", "100,true,false", "10,false,false"})
    void restartsWatermarkOnlyForAddedOperatorWithSourceThatIsBehind(
            long sourceWatermark, boolean isRemoved, boolean isExtended) {
        String fields =
                "'source_offsets':[{'source':'input','partition':0,'offset':7,'watermark':%d}],'operators':[{'name':'op','is_removed':%b}]";

        assertThat(isExtendedByJob(fields.formatted(sourceWatermark, isRemoved)))
                .isEqualTo(isExtended);
    }

    @Test
    void refusesAddedSourceUntilHeaderOfFirstReleaseListsOperators() {
        String fields = "'checkpoint':'1-5','source_offsets':[{'source':'%s','partition':0,'offset':7}]";

        assertThatExceptionOfType(StartupException.class)
                .isThrownBy(() -> isExtendedByJob(fields.formatted("other")))
                .withMessageContaining("no offset for source='input'");
        assertThat(isExtendedByJob(fields.formatted("other") + ",'operators':[{'name':'former','is_removed':true}]"))
                .isTrue();
        assertThat(isExtendedByJob(fields.formatted("input"))).isFalse();
    }

    @Test
    void keepsWatermarkOfRenamedOperatorWithIdlePartition() {
        assertThat(
                        isExtendedByJob(
                                "'source_offsets':[{'source':'input','partition':0,'offset':7,'watermark':10}],'operators':[{'name':'former'}]"))
                .isFalse();
    }

    @Test
    void refusesAddedSourceIfOperatorMayBeRenamed() {
        assertThatExceptionOfType(StartupException.class)
                .isThrownBy(() -> isExtendedByJob("'source_offsets':[],'operators':[{'name':'former'}]"))
                .withMessageContaining("lists operator='former', which the job lacks, but not operator='op'");
    }

    @ParameterizedTest(name = "outputDelayMillis={0} operator={1}")
    @CsvSource({"1000,,true", "0,,false", "1000,next,false"})
    void restartsWatermarkForOperatorThatIsAddedAfterOutputDelay(
            long outputDelayMillis, String listedOperator, boolean isExtended) {
        String fields =
                "'checkpoint':'1-5','source_offsets':[{'source':'input','partition':0,'offset':7}],'operators':[{'name':'op'}%s]"
                        .formatted(listedOperator == null ? "" : ",{'name':'" + listedOperator + "'}");

        assertThat(isExtendedByJob(fields, createChainedJob(outputDelayMillis))).isEqualTo(isExtended);
    }

    private static Job createChainedJob(long outputDelayMillis) {
        return new Declarations() {
            @Override
            public void defineGraph(JobGraph graph, List<String> arguments) {
                var serializer = Serializers.forRecord(Key.class);
                graph.readFrom("input", this)
                        .keyBy(key -> key, serializer, serializer)
                        .process("op", this)
                        .keyBy(key -> key, serializer, serializer)
                        .process("next", new Declarations());
            }

            @Override
            public long getOutputDelayMillis() {
                return outputDelayMillis;
            }
        };
    }

    private static boolean isExtendedByJob(String headerFields) {
        return isExtendedByJob(headerFields, new Declarations());
    }

    private static boolean isExtendedByJob(String headerFields, Job job) {
        byte[] json = ("{'key_group_count':2,'min_watermark':100," + headerFields + "}")
                .replace('\'', '"')
                .getBytes(UTF_8);
        ExportHeader header = ExportHeader.parseHeader(json, 0, json.length);
        return new OperatorChanges(header, JobGraph.buildGraph(job, List.of())).needsCatchUp(header.toPositions(), 100);
    }

    @Test
    void refusesExportWithClassesThatLackStoredStateOrField() {
        List<StateSchema> declared = StateSchema.describeGraph(graph);
        StateSchema profile = declared.get(1);
        var holds = new StateSchema("op", "holds", StateSchema.Kind.VALUE, profile.keyFormat(), "", "long");
        var widerProfile = new StateSchema(
                "op",
                "profile",
                StateSchema.Kind.VALUE,
                profile.keyFormat(),
                "",
                profile.valueFormat().replaceFirst("\\(", "(limit:int,"));
        var withState = new StateCatalog(List.of(holds));
        var withField = new StateCatalog(List.of(widerProfile));

        assertThatThrownBy(() -> requireAllFields(withState)).hasMessageContaining("lack 'op/holds'");
        assertThatThrownBy(() -> requireAllFields(withField)).hasMessageContaining("field='limit' of 'op/profile'");
        requireAllFields(withState.withSchemas(declared));
        requireAllFields(withField.withSchemas(declared));
    }

    private void requireAllFields(StateCatalog stored) {
        StateFormat.requireAllFields(StateFormat.listFormats(graph, stored), stored);
    }

    @Test
    void refusesBase64OfAnotherFormat() throws IOException {
        writeFile("a", "{'base64_formats':{'op/opaque':'long'}," + HEADER.substring(1));
        assertThatThrownBy(this::importAndRender).hasMessageContainingAll("op/opaque", "stored with format='long'");
    }

    @Test
    void refusesBase64AsValuesOfStrings() throws IOException {
        writeFile("a", "{'base64_formats':{'op/history':'opaque'}," + HEADER.substring(1));
        assertThatThrownBy(this::importAndRender).hasMessageContainingAll("op/history", "stored with format='opaque'");
    }

    @Test
    void namesFileThatIsNotJsonLinesInUtf8() throws IOException {
        Path file = writeFile("a", "[\n" + HEADER + "]");
        assertThatThrownBy(this::importAndRender).hasMessageContaining("is a JSON array");
        Files.writeString(file, HEADER, StandardCharsets.UTF_16);
        assertThatThrownBy(this::importAndRender).hasMessageContaining("is UTF-16");
        try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(HEADER.getBytes(UTF_8));
        }
        assertThatThrownBy(this::importAndRender).hasMessageContaining("compressed with gzip");
    }

    @Test
    void acceptsAnyFieldOrderAndDerivesExpiry() throws IOException {
        writeFile(
                "a",
                HEADER
                        + "\n{ 'value' : 5 , 'map_key':'x','state':'seen','key':{'region':'a','id':1},'operator':'op'}\n{'operator':'gone','is_removed':true}");
        assertThat(importAndRender()).containsExactly(LINES.get(1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'operator':'op','key':{'id':1},'state':'total','value':secret}          | not complete, valid JSON
            {'operator':'op','key':{'id':1},'state':'total','value':1                | not complete, valid JSON
            ['secret']                                                               | must be one JSON object
            {'operator':'op','key':{'id':'secret'},'state':'total','value':1}        | key.id is not JSON of the type
            {'operator':'op','key':{'idd':1},'state':'total','value':1}              | key.idd is not a field
            {'operator':'op','key':{'id':1},'state':'total','value':1.5}             | value is not JSON of the type
            {'operator':'op','key':{'id':1},'state':'total','value':null}            | value must not be null
            {'operator':'op','key':{'id':1},'state':'total','value':1,'value':2}     | the same field twice
            {'operator':'op','key':{'id':1},'state':'total','map_key':1,'value':1}   | has no field 'map_key'
            {'operator':'op','key':{'id':1},'state':'seen','value':1}                | 'map_key' is missing
            {'operator':'op','key':{'id':1},'state':'history','index':-1,'value':''} | index=-1
            {'operator':'op','key':{'id':1},'state':'totals','value':1}              | must be one of [profile,
            {'operator':'op','key':{'id':1},'timer':100}                             | would never fire
            {'operator':'op','key':{'id':1},'state':'json','value':{'amout':5}}      | unknown field 'amout'
            {'operator':'op','key':{'id':1},'state':'json','value':{'total':5}}      | value.total is not a field
            {'operator':'op','key':{'id':1},'state':'json','value':{'keys':[{'id':1,'x':0}]}} | value.keys[].x is not a field
            {'operator':'op','key':{'id':1},'state':'total','value':'12'}            | value is a JSON string
            {'operator':'op','key':{'id':1},'state':'history','index':0,'value':1.10} | value is a JSON number
            {'operator':'op','key':{'id':null},'state':'total','value':1}            | key.id must not be null
            {'operator':'op','key':{'id':1},'state':'profile','value':{'is_open':1}} | value.is_open is a JSON number
            {'operator':'op','key':{'id':1},'state':'profile','value':{'ratio':16777217}} | its type cannot hold
            {'format_version':6,'source_offsets':[],'new_field':1}                   | format_version=6
            {'source_offsets':[]}                                                    | differs from the first
            """)
    void reportsFileLineAndCauseWithoutData(String line, String expectedCause) throws IOException {
        Path file = writeFile(
                "a", HEADER + "\r\n" + (LINES.get(3) + "\r\n").repeat(20_000) + "\r\n" + line + "\r\n" + LINES.get(3));
        assertThatThrownBy(this::importAndRender)
                .hasMessageStartingWith(file + ":20003: ")
                .hasMessageContaining(expectedCause)
                .hasMessageNotContaining("secret");
    }

    @Test
    void refusesTimerAtWatermarkOfOperatorThatIsAhead() throws IOException {
        writeFile(
                "a",
                HEADER.replace(":100}", ":100,'key_group_count':1,'operators':[{'name':'op','watermarks':[200]}]}")
                        + "\n{'operator':'op','key':{'id':1},'timer':200}");
        assertThatThrownBy(this::importAndRender).hasMessageContaining("timer=200 would never fire");
    }

    @Test
    void continuesAfterCorrectionOfLaterLineButNotOfEarlierOne() throws IOException {
        String largeLine = LINES.get(2).replace("line", "x".repeat(3 << 20)) + "\n";
        writeFile("a", HEADER + "\n" + largeLine.repeat(7) + "malformed");
        String progress;
        try (var source = openDirectory(graph)) {
            source.seekProgress("", 1);
            progress = source.readBatch().progress();
            assertThatThrownBy(source::readBatch).hasMessageContaining(":9: ");
        }

        writeFile("a", HEADER + "\n" + largeLine.repeat(7) + LINES.get(3));
        try (var source = openDirectory(graph)) {
            assertThat(source.seekProgress(progress, 1)).isTrue();
            assertThat(source.readBatch().inputBytes())
                    .isEqualTo(largeLine.length() + LINES.get(3).length());
            assertThat(source.describeCounts()).isEqualTo("8 entries");
            writeFile("a", HEADER + "\n" + largeLine.replace('x', 'y').repeat(7));
            assertThat(source.seekProgress(progress, 1)).isFalse();
        }
    }

    @Test
    void keepsNoWorkOfOtherFileWithSameNameSizeAndTime() throws IOException {
        Path header = writeFile("header", HEADER);
        List<List<Path>> inputs = new ArrayList<>();
        for (String value : List.of("left", "gone")) {
            Files.createDirectory(directory.resolve(value));
            Path file = writeFile(value + "/part-0", LINES.get(2).replace("line", value));
            inputs.add(List.of(Files.setLastModifiedTime(file, FileTime.fromMillis(0)), header));
        }
        try (var first = new ExportFiles(inputs.get(0), graph, options);
                var second = new ExportFiles(inputs.get(1), graph, options)) {
            first.seekProgress("", 1);
            String progress = first.readBatch().progress();

            assertThat(first.seekProgress(progress, 1)).isTrue();
            assertThat(second.seekProgress(progress, 1)).isFalse();
            assertThat(second.listFileIds().get(0))
                    .isNotEqualTo(first.listFileIds().get(0));
        }
    }

    private static JobGraph createWindowGraph(Windows windows) {
        Job job = new Declarations() {
            @Override
            public void defineGraph(JobGraph graph, List<String> arguments) {
                graph.readFrom("input", this)
                        .keyBy(Key::region, Serializers.STRING, Serializers.forRecord(Key.class))
                        .window(windows, Key::id)
                        .countRecords("counts");
            }
        };
        return JobGraph.buildGraph(job, List.of());
    }

    @ParameterizedTest(name = "timerTime={0} maxWatermark={1}")
    @CsvSource({"101,,1", "999,,1", "101,100,0", "101,50,0"})
    void omitsTimerTimeOfWindowsOnlyIfWatermarkIsLowered(long timerTime, Long maxWatermark, int expectedCount)
            throws IOException {
        options = new ImportOptions(maxWatermark, false);
        writeFile(
                "a", HEADER + "\n{'operator':'counts','key':'a','state':'timer-time','value':%d}".formatted(timerTime));

        assertThat(importAndRender(createWindowGraph(Windows.createTumbling(Duration.ofSeconds(1)))))
                .hasSize(expectedCount);
        assertThat(importAndRender(createWindowGraph(Windows.createSessions(Duration.ofSeconds(1)))))
                .hasSize(expectedCount);
    }

    @Test
    void omitsStatesThatDeriveFromPanes() throws IOException {
        String pane = "{'operator':'counts','key':'a','state':'panes','map_key':'f/////////8=','value':1}";
        writeFile("a", String.join("\n", HEADER, pane, pane.replace("'panes'", "'pane-suffixes'")));

        assertThat(importAndRender(
                        createWindowGraph(Windows.createSliding(Duration.ofSeconds(10), Duration.ofSeconds(1)))))
                .containsExactly(pane);
    }

    @Test
    void keepsStateNamedTimerTimeOfOtherOperator() throws IOException {
        Job job = new Declarations() {
            @Override
            public List<State<?>> getStates() {
                return List.of(ValueState.declare("timer-time", Serializers.LONG));
            }
        };
        String line = "{'operator':'op','key':{'id':1,'region':'a'},'state':'timer-time','value':999}";
        options = new ImportOptions(50L, false);
        writeFile("a", HEADER + "\n" + line);

        assertThat(importAndRender(JobGraph.buildGraph(job, List.of()))).containsExactly(line);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", " \r\n"})
    void acceptsFilteredExportWithAnyEndOfTheHeader(String lineEnd) throws IOException {
        writeFile("a", "{'format_version':3,'checkpoint':'1-1'," + HEADER.substring(1) + lineEnd + LINES.get(0) + "\n");

        assertThat(importAndRender()).containsExactly(LINES.get(0));
    }

    @Test
    void refusesExportThatIsTruncatedWithinLine() throws IOException {
        String export = HEADER + "\n" + LINES.get(1) + "\n" + LINES.get(3);
        for (int length = 1; length < export.length(); length++) {
            if (export.charAt(length) != '\n' && export.charAt(length - 1) != '\n') {
                writeFile("a", export.substring(0, length));
                assertThatThrownBy(this::importAndRender).hasMessageContaining("not complete");
            }
        }
    }

    @Test
    void acceptsReorderedSplitAndEmptyExport() throws IOException {
        writeFile("a", HEADER + "\n" + LINES.get(7) + "\n" + String.join("\n", LINES.subList(0, 7)) + "\n");
        assertThat(importAndRender()).containsExactlyInAnyOrderElementsOf(LINES);

        writeFile("a", HEADER + "\n" + LINES.get(0) + "\n");
        writeFile("b", LINES.get(7) + "\n");
        assertThat(importAndRender()).containsExactlyInAnyOrder(LINES.get(0), LINES.get(7));

        writeFile("a", HEADER + "\r\n");
        Files.delete(directory.resolve("b"));
        assertThat(importAndRender()).isEmpty();
    }

    private static ExportHeader parseHeaderWithTimes(String minTime, String maxTime) {
        byte[] json = """
                {"source_offsets":[{"source":"input","partition":0,"offset":7,"watermark":%2$s,"final_watermark":%1$s}],
                "key_group_count":2,"min_watermark":%1$s,"max_watermark":%2$s,"key_group_watermarks":[%1$s,%2$s],
                "expiry_limit":%2$s,"operators":[{"name":"op","watermarks":[%2$s],"cleanup_watermarks":[%1$s,5]}]}
                """.formatted(minTime, maxTime).getBytes(UTF_8);
        return ExportHeader.parseHeader(json, 0, json.length);
    }

    @ParameterizedTest
    @ValueSource(strings = {"9223372036854776000", "9223372036854775808", "9.223372036854776e+18"})
    void readsTimeLimitsThatWereRoundedToDoubles(String limit) {
        ExportHeader header = parseHeaderWithTimes("-" + limit, limit);

        assertThat(header)
                .isEqualTo(
                        parseHeaderWithTimes(Long.toString(Long.MIN_VALUE), Long.toString(Timer.END_OF_INPUT_MILLIS)));
        assertThat(header.toPositions().get(0).hasEnded()).isTrue();
        assertThatThrownBy(() -> parseHeaderWithTimes("0", "9223372036854780000"))
                .hasMessageContaining("header is malformed");
        assertThatThrownBy(() -> parseHeaderWithTimes("0.5", limit)).hasMessageContaining("header is malformed");
    }

    private static JobGraph createJsonGraph(Class<?> mapKeyClass, Class<?> valueClass) {
        Job job = new Declarations() {
            @Override
            public List<State<?>> getStates() {
                return List.of(
                        MapState.declare("days", JsonFormat.forClass(mapKeyClass), JsonFormat.forClass(valueClass)));
            }
        };
        return JobGraph.buildGraph(job, List.of());
    }

    @Test
    void refusesJsonWithAnotherMeaningButNotWithAWiderType() throws IOException {
        record DayFirst(
                @com.fasterxml.jackson.annotation.JsonFormat(pattern = "dd/MM/yyyy")
                LocalDate day,

                int count) {}
        record Widened(
                @com.fasterxml.jackson.annotation.JsonFormat(pattern = "dd/MM/yyyy")
                LocalDate day,

                long count) {}
        record MonthFirst(
                @com.fasterxml.jackson.annotation.JsonFormat(pattern = "MM/dd/yyyy")
                LocalDate day,

                int count) {}
        JobGraph exported = createJsonGraph(DayFirst.class, DayFirst.class);
        Map<String, String> jsonFormats = ExportedJsonFormats.listFormats(
                StateFormat.listFormats(exported, new StateCatalog(StateSchema.describeGraph(exported))));
        writeFile(
                "a", "{'json_formats':" + ValueJson.MAPPER.writeValueAsString(jsonFormats) + "," + HEADER.substring(1));

        openDirectory(createJsonGraph(Widened.class, Widened.class)).close();
        assertThatThrownBy(() -> openDirectory(createJsonGraph(DayFirst.class, MonthFirst.class)))
                .hasMessageContainingAll("'op/days'", "field='day'", "dd/MM/yyyy");
        assertThatThrownBy(() -> openDirectory(createJsonGraph(MonthFirst.class, DayFirst.class)))
                .hasMessageContaining("'op/days/map_key'");
    }

    @Test
    void importsFinalWatermarkOfEndedPartition() throws IOException {
        writeFile(
                "a",
                HEADER.replace(
                        "'offset':7",
                        "'offset':7,'watermark':" + Timer.END_OF_INPUT_MILLIS + ",'final_watermark':499"));

        try (var source = openDirectory(graph)) {
            assertThat(source.getPositions().get(0).finalWatermark()).isEqualTo(499);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'source':'input','partition':0,'offset':7,'watermark':END}  | counts | true  | false
            {'source':'input','partition':0,'offset':7,'watermark':END},{'source':'former','partition':0,'offset':7,'watermark':5} | counts | true | false
            {'source':'former','partition':0,'offset':7,'watermark':END} | former | true  | false
            {'source':'former','partition':0,'offset':7,'watermark':END} | op     | false | false
            {'source':'former','partition':0,'offset':7,'watermark':END} | counts | true  | true
            {'source':'input','partition':0,'offset':0,'watermark':5}    | op     | false | true
            ""                                                           | counts | true  | true
            """)
    void refusesUnreadInputForOperatorOfFinishedJob(
            String offsets, String operator, boolean hasWindows, boolean isRefused) throws IOException {
        JobGraph importingGraph = hasWindows ? createWindowGraph(Windows.createTumbling(Duration.ofSeconds(1))) : graph;
        writeFile(
                "a",
                "{'source_offsets':[%s],'key_group_count':1,'min_watermark':END,'operators':[{'name':'%s','is_removed':%b}]}"
                        .formatted(offsets, operator, operator.equals("former"))
                        .replace("END", Long.toString(Timer.END_OF_INPUT_MILLIS)));

        if (isRefused) {
            assertThatThrownBy(() -> importAndRender(importingGraph))
                    .hasMessageContainingAll("source='input'", "operator='" + operator + "'", "finished job");
        } else {
            assertThat(importAndRender(importingGraph)).isEmpty();
        }
    }

    @Test
    void refusesWindowsWithOtherParameters() throws IOException {
        Duration second = Duration.ofSeconds(1);
        Duration minute = Duration.ofMinutes(1);
        for (List<Windows> change : List.<List<Windows>>of(
                List.of(Windows.createTumbling(second), Windows.createTumbling(minute)),
                List.of(Windows.createTumbling(minute), Windows.createSliding(minute, second)),
                List.of(
                        Windows.createTumbling(minute),
                        Windows.createTumbling(minute).withOffset(second)),
                List.of(Windows.createSessions(second), Windows.createSessions(minute)))) {
            JobGraph exported = createWindowGraph(change.get(0));
            Map<String, String> keyFormats = ExportedKeyFormats.listFormats(
                    StateFormat.listFormats(exported, new StateCatalog(StateSchema.describeGraph(exported))));
            writeFile(
                    "a",
                    "{'key_formats':" + ValueJson.MAPPER.writeValueAsString(keyFormats) + "," + HEADER.substring(1));

            openDirectory(exported).close();
            assertThatThrownBy(() -> openDirectory(createWindowGraph(change.get(1))))
                    .hasMessageContainingAll("'counts/", "have changed incompatibly");
        }
    }
}
