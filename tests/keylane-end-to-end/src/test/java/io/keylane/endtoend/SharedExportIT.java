package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Changes the key group count by an export and an import that several commands share. */
class SharedExportIT extends AccountClusterFixture {
    private static final int RECORD_COUNT = 1000;

    @Test
    void keepsEachKindOfStateThroughRangesAndCorrectedFile() throws IOException {
        Path savepoint = directory.resolveSibling("savepoint");
        Path export = directory.resolveSibling("export");
        startCluster(RECORD_COUNT);
        Keylane.waitUntil(
                "the input is committed", () -> Keylane.getCommittedCount(List.of("--dir", directory)) == RECORD_COUNT);
        runCommand("savepoint create", savepoint).requireSuccess();
        runCommand("state erase", "--no-wait", AccountJob.OPERATOR, AccountJob.selectKey(1))
                .requireSuccess();
        assertThat(savepoint.resolve("manifest.json")).content().contains("pending_erasures");
        List<String> expectedEntries = exportEntries();
        List<?> exportOptions = List.of("--savepoint", savepoint, "--output-directory", export);
        List<?> importOptions = List.of("--work-directory", directory.resolveSibling("work"), export);

        runCommand("state export", "--savepoint", savepoint, "--output-directory", savepoint)
                .requireFailure("must be new or empty");
        assertThat(runCommand("state export", exportOptions, "--key-groups", "0-7")
                        .requireSuccess()
                        .output())
                .contains("8 of 16");
        runCommand("state import", "--convert-only", importOptions).requireFailure("No file starts with a header");
        Path firstFile = export.resolve("key-group-00000.jsonl");
        var firstFileTime = Files.getLastModifiedTime(firstFile);
        var concurrentExport = CompletableFuture.supplyAsync(() -> runCommand("state export", exportOptions));
        assertThat(runCommand("state export", exportOptions).requireSuccess().output())
                .contains("16 of 16");
        concurrentExport.join().requireSuccess();
        assertThat(Files.getLastModifiedTime(firstFile)).isEqualTo(firstFileTime);

        Path header = export.resolve("header.jsonl");
        Files.writeString(header, Files.readString(header).replace("\"key_group_count\":16", "\"key_group_count\":7"));
        String firstLines = Files.readString(firstFile);
        Files.writeString(firstFile, "");
        assertThat(runCommand("state import", "--convert-only", importOptions).errors())
                .contains("truncated or missing");
        Files.writeString(firstFile, firstLines);
        runCommand("state import", "--replace", importOptions).requireSuccess();

        assertThat(cluster.createClient(null).getStatus().keyGroupCount()).isEqualTo(7);
        assertThat(exportEntries()).isEqualTo(expectedEntries);
    }

    private List<String> exportEntries() {
        return runCommand("state export")
                .requireSuccess()
                .output()
                .lines()
                .skip(1)
                .sorted()
                .toList();
    }
}
