package io.keylane.transfer.state;

import static io.keylane.transfer.state.TestExports.addFunction;
import static io.keylane.transfer.state.TestExports.addSource;
import static io.keylane.transfer.state.TestExports.createCatalog;
import static io.keylane.transfer.state.TestExports.createCheckpoint;
import static io.keylane.transfer.state.TestExports.createJob;
import static io.keylane.transfer.state.TestExports.openExport;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.JobGraph;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.transfer.load.ExportFiles;
import io.keylane.transfer.savepoint.ConvertedImport;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EntryCountTest {
    private JobGraph graph = createJob(ValueState.declare("text", Serializers.STRING));

    @TempDir
    Path directory;

    @Test
    void refusesExportThatIsTruncatedAtAnyLineEnd() throws IOException {
        List<String> lines = exportEntries(() -> 3, "text");

        for (int lineCount = 1; lineCount < lines.size(); lineCount++) {
            List<String> truncated = lines.subList(0, lineCount);
            assertThatThrownBy(() -> importLines(truncated))
                    .hasMessageContainingAll("has " + (lineCount - 1) + " entries", "entry_count=3");
        }
        assertThat(importLines(lines)).isEqualTo("3 entries");
    }

    @Test
    void acceptsFilteredExportWithoutCount() throws IOException {
        List<String> lines = exportEntries(() -> 3, "text");

        assertThat(importLines(List.of(lines.get(0).replace("\"entry_count\":3,", ""), lines.get(2))))
                .isEqualTo("1 entries");
    }

    @Test
    void countsAddedAndRemovedEntriesButNoHeaderOrBlankLine() throws IOException {
        List<String> lines = exportEntries(() -> 1, "text");
        String header = lines.get(0);

        assertThat(importLines(List.of(header, lines.get(1), lines.get(1)))).isEqualTo("2 entries");
        String uncheckedHeader = header.replaceFirst("\"entry_checksum\":\"[^\"]+\",", "");
        assertThat(importLines(List.of(uncheckedHeader, "{'is_removed':true}"))).contains("1 of removed states");
        assertThatThrownBy(() -> importLines(List.of(header, "", header))).hasMessageContaining("has 0 entries");
    }

    @Test
    void refusesTruncatedExportWithAdditionalFile() throws IOException {
        List<String> lines = exportEntries(() -> 3, "text");
        Path truncated = Files.write(directory.resolve("truncated"), lines.subList(0, 3));
        Path additional = Files.write(directory.resolve("additional"), lines.subList(1, 3));

        for (Path other : List.of(additional, truncated)) {
            assertThatThrownBy(() -> importPaths(truncated, other))
                    .hasMessageContainingAll("has 4 entries", "2 are in " + truncated, "entry_count=3");
        }
    }

    @Test
    void acceptsSplitOrExtendedExportInAnyOrder() throws IOException {
        List<String> lines = exportEntries(() -> 3, "text");
        Path complete = Files.write(directory.resolve("complete"), lines);
        Path first = Files.write(directory.resolve("first"), lines.subList(0, 2));
        Path second = Files.write(directory.resolve("second"), lines.subList(2, 4));

        assertThat(importPaths(first, second)).isEqualTo("3 entries");
        assertThat(importPaths(second, first)).isEqualTo("3 entries");
        assertThat(importPaths(complete, second)).isEqualTo("5 entries");
        assertThat(importPaths(second, complete)).isEqualTo("5 entries");
    }

    @Test
    void refusesSplitExportWithOverwrittenPart() throws IOException {
        List<String> lines = exportEntries(() -> 5, "text");
        Path first = Files.write(directory.resolve("first"), lines.subList(0, 2));
        Path second = Files.write(directory.resolve("second"), lines.subList(2, 4));
        Path copy = Files.copy(second, directory.resolve("third"));

        assertThatThrownBy(() -> importPaths(first, second, copy)).hasMessageContaining("entry_checksum");
        try (var source = new ExportFiles(List.of(first, second, copy), graph, ImportOptions.DEFAULT)) {
            assertThatThrownBy(() -> ConvertedImport.convertFiles(source, directory.resolve("work")))
                    .hasMessageContaining("entry_checksum");
        }
    }

    @ParameterizedTest(name = "lostIndex={0} appendedCount={1}")
    @CsvSource({"1,1", "1,3", "2,1", "2,3", "3,1", "3,3"})
    void refusesLostEntryThatAppendedOnesReplace(int lostIndex, int appendedCount) throws IOException {
        List<String> lines = new ArrayList<>(exportEntries(() -> 3, "text"));
        lines.remove(lostIndex);
        IntStream.range(0, appendedCount).forEach(index -> lines.add(createLine(100 + index)));

        assertThatThrownBy(() -> importLines(lines)).hasMessageContaining("entry_checksum");

        lines.set(0, lines.get(0).replaceFirst("\"entry_checksum\":\"[^\"]+\",", ""));
        assertThat(importLines(lines)).isEqualTo(2 + appendedCount + " entries");
    }

    @ParameterizedTest(name = "lostCount={0} correctedCount={1}")
    @CsvSource({"2,1", "20,1", "20,19", "32,31", "150,40"})
    void refusesTruncationBeforeCorrectedLinesOfLastEntries(int lostCount, int correctedCount) throws IOException {
        List<String> lines = exportEntries(() -> 200, "text");
        List<String> addedLines = concatenateLines(
                IntStream.range(1000, 1200).mapToObj(EntryCountTest::createLine).toList(),
                lines.subList(lines.size() - correctedCount, lines.size()));

        assertThatThrownBy(() -> importLines(concatenateLines(lines.subList(0, lines.size() - lostCount), addedLines)))
                .hasMessageContaining("entry_checksum");
        assertThat(importLines(
                        concatenateLines(concatenateLines(lines.subList(0, 2), addedLines), lines.subList(2, 201))))
                .isEqualTo(400 + correctedCount + " entries");
    }

    @ParameterizedTest(name = "operator={0} state={1}")
    @CsvSource({"op,note", "other,text"})
    void refusesTruncationBeforeLinesOfOtherStateWithSameKeys(String operator, String state) throws IOException {
        List<String> lines = exportEntries(() -> 3, "text");
        List<String> addedLines = lines.stream()
                .skip(1)
                .map(line -> line.replace("\"op\"", "'" + operator + "'")
                        .replace("\"state\":\"text\"", "'state':'" + state + "'"))
                .toList();
        graph = new JobGraph();
        var text = ValueState.declare("text", Serializers.STRING);
        addFunction(addSource(graph, "input"), "op", 0, text, ValueState.declare("note", Serializers.STRING));
        addFunction(addSource(graph, "other-input"), "other", 0, text);

        assertThatThrownBy(() -> importLines(concatenateLines(lines.subList(0, 3), addedLines)))
                .hasMessageContaining("entry_checksum");
        assertThat(importLines(concatenateLines(lines, addedLines))).isEqualTo("6 entries");
        assertThat(importLines(
                        concatenateLines(concatenateLines(lines.subList(0, 1), addedLines), lines.subList(1, 4))))
                .isEqualTo("6 entries");
    }

    @ParameterizedTest(name = "index={0}")
    @ValueSource(ints = {1, 2, 3, 4})
    void acceptsInsertedEntry(int index) throws IOException {
        List<String> lines = new ArrayList<>(exportEntries(() -> 3, "text"));
        lines.add(index, createLine(100));

        assertThat(importLines(lines)).isEqualTo("4 entries");
    }

    @Test
    void acceptsOtherNamesValuesOrderAndLayout() throws IOException {
        List<String> lines = new ArrayList<>(exportEntries(() -> 3, "before"));
        Collections.reverse(lines.subList(1, 4));
        lines.replaceAll(line -> line.replace("\"op\"", "\"renamed\"")
                .replace("\"text\"", "\"note\"")
                .replace("before", "after")
                .replace("\":", "\": "));
        graph = new JobGraph();
        addFunction(addSource(graph, "input"), "renamed", 0, ValueState.declare("note", Serializers.STRING));

        assertThat(importLines(lines)).isEqualTo("3 entries");
    }

    @Test
    void acceptsKeysThatWereConvertedToOtherFormat() throws IOException {
        List<String> lines = new ArrayList<>(exportEntries(() -> 3, "text"));
        graph = new JobGraph();
        addSource(graph, "input")
                .map(Long::intValue)
                .keyBy(number -> number, Serializers.INTEGER, Serializers.INTEGER)
                .process("op", new KeyedFunction<Integer, Integer, Integer>() {
                    @Override
                    public List<State<?>> getStates() {
                        return List.of(ValueState.declare("text", Serializers.STRING));
                    }

                    @Override
                    public Callback<Integer> processRecord(Integer key, Integer record, StateReader reader) {
                        return context -> {};
                    }
                });

        assertThat(importLines(lines)).isEqualTo("3 entries");
    }

    /** The import reports the first malformed line in its order of reading. */
    @Test
    void readsPartsInOrderOfNamesWithNumbersByValue() throws IOException {
        Files.write(directory.resolve("part-0"), exportEntries(() -> 1, "text"));
        Files.writeString(directory.resolve("part-9"), "malformed");
        Files.writeString(directory.resolve("part-10"), "malformed");

        assertThatThrownBy(() -> importPaths(directory)).hasMessageContaining("part-9:1");
    }

    @Test
    void includesEntriesOfInterruptedImport() throws IOException {
        List<String> lines = exportEntries(() -> 8, "x".repeat(3 << 20));
        String progress;
        try (ExportFiles source = openLines(lines.subList(0, 8), "")) {
            progress = source.readBatch().progress();
        }

        try (ExportFiles source = openLines(lines.subList(0, 8), progress)) {
            assertThatThrownBy(source::readBatch).hasMessageContainingAll("has 7 entries", "entry_count=8");
        }
        try (ExportFiles source = openLines(lines, progress)) {
            assertThat(source.readBatch().inputBytes()).isLessThan(7 << 20);
            assertThat(source.readBatch()).isNull();
        }
    }

    @Test
    void failsExportWhoseScansDiffer() {
        assertThatThrownBy(() -> exportEntries(new AtomicInteger()::incrementAndGet, "text"))
                .hasMessageContaining("found 1 and 2 entries");
    }

    /** Each scan of the only shard finds as many entries as {@code entryCount} returns. */
    private List<String> exportEntries(IntSupplier entryCount, String text) throws IOException {
        byte[] value = Serializers.STRING.toBytes(text);
        CheckpointScanner.PageSource shard = (range, callback) -> {
            var page = new ByteWriter();
            for (long number = range.toKey().length == 0 ? entryCount.getAsInt() : 0; number > 0; number--) {
                var key = new ByteWriter();
                StorageKeys.writeStatePrefix(key, 1, Serializers.LONG.toBytes(number));
                Entries.writeKey(page, key.getArray(), 0, key.getSize());
                Entries.writeCell(page, value, 0, value.length, State.NO_EXPIRY);
            }
            callback.handlePage(page.toByteArray(), true);
        };
        var checkpoint = createCheckpoint(
                createCatalog(graph), new JobWatermarks(List.of(), new long[1], EventTimeState.INITIAL));
        var output = new StringWriter();
        try (JsonGenerator generator = ValueJson.MAPPER.createGenerator(output)) {
            new StateQuery(new CheckpointScanner(checkpoint, shard, Duration.ZERO), graph, generator)
                    .writeAllEntries(pin -> List.of());
        }
        return output.toString().lines().toList();
    }

    private static List<String> concatenateLines(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static String createLine(long key) {
        return "{'operator':'op','key':%d,'state':'text','value':'text'}".formatted(key);
    }

    private ExportFiles openLines(List<String> lines, String progress) throws IOException {
        ExportFiles source = openExport(directory, String.join("\n", lines) + "\n", graph, ImportOptions.DEFAULT);
        assertThat(source.seekProgress(progress, 1)).isTrue();
        return source;
    }

    private String importPaths(Path... paths) throws IOException {
        try (var source = new ExportFiles(List.of(paths), graph, ImportOptions.DEFAULT)) {
            assertThat(source.seekProgress("", 1)).isTrue();
            source.readBatch();
            return source.describeCounts();
        }
    }

    private String importLines(List<String> lines) throws IOException {
        try (ExportFiles source = openLines(lines, "")) {
            source.readBatch();
            return source.describeCounts();
        }
    }
}
