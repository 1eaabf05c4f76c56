package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.Source;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.window.Windows;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.load.ExportFiles;
import io.keylane.transfer.state.ImportOptions;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavepointExporterTest {
    record Totals(long amount, long eventCount) {}

    record ReorderedTotals(long eventCount, long amount) {}

    @Test
    void continuesExportOnlyWithSameFormats(@TempDir Path directory, @TempDir Path output) throws IOException {
        JobGraph original = createJob(new Totals(1, 1), Serializers.forRecord(Totals.class));
        JobGraph upgraded = createJob(new ReorderedTotals(1, 1), Serializers.forRecord(ReorderedTotals.class));
        var storage = new SavepointDirectory(directory, SavepointAccess.LOCAL);
        var runs = new SavepointRuns(1, List.of(List.of(), List.of()), null);
        new SavepointManifest(
                        "job",
                        "instance",
                        new CheckpointId(1, 1),
                        0,
                        1,
                        List.of(),
                        new StateCatalog(StateSchema.describeGraph(original)),
                        new long[2],
                        runs.sumShardBytes(),
                        null,
                        runs,
                        null,
                        null,
                        null,
                        null)
                .writeManifest(storage);
        new SavepointExporter(storage, original, output).exportKeyGroups("0-0");

        assertThatThrownBy(() -> new SavepointExporter(storage, upgraded, output).exportKeyGroups(null))
                .hasMessageContaining("same formats");
        assertThat(new SavepointExporter(storage, original, output).exportKeyGroups("1-1"))
                .isEqualTo(new SavepointExporter.Progress(2, 2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void encryptsWorkDirectoryOfImportIfSavepointIsEncrypted(boolean isEncrypted, @TempDir Path directory)
            throws IOException {
        var storage = new SavepointDirectory(
                directory.resolve("savepoint"),
                isEncrypted ? TestSavepoints.createEncryptedAccess(directory, 1) : SavepointAccess.LOCAL);
        TestSavepoints.createSavepoint(storage, null, TestSavepoints.createRun("key"));
        Path export = directory.resolve("export");
        Path workDirectory = directory.resolve("work");
        new SavepointExporter(storage, TestSavepoints.GRAPH, export).exportKeyGroups(null);

        try (var files = new ExportFiles(List.of(export), TestSavepoints.GRAPH, ImportOptions.DEFAULT);
                var converted = (Savepoint) ConvertedImport.convertFiles(files, workDirectory)) {
            converted.verifyBlocks();
        }

        List<Path> runFiles = RunFile.listFiles(workDirectory, file -> true);
        assertThat(runFiles).hasSize(1);
        assertThat(RunFile.isIntact(runFiles.get(0), RunFile.parseRunId(runFiles.get(0)), DataKey.NONE))
                .isEqualTo(!isEncrypted);
    }

    @SuppressWarnings("unchecked") // No test calls the source.
    private static <T> JobGraph createJob(T totals, Serializer<T> serializer) {
        var source = (Source<Long>) Proxy.newProxyInstance(
                Source.class.getClassLoader(), new Class<?>[] {Source.class}, (proxy, method, arguments) -> null);
        var graph = new JobGraph();
        graph.readFrom("input", source)
                .withEventTime(time -> time, Duration.ZERO)
                .map(time -> totals)
                .keyBy(record -> "key", Serializers.STRING, serializer)
                .window(Windows.createSessions(Duration.ofSeconds(1)), record -> 0)
                .reduce("totals", (first, second) -> first);
        return graph;
    }
}
