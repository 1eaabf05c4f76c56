package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.json.JsonFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Applies the runbook's remedies for a malformed row of a file. */
class InvalidRowIT {
    @TempDir
    Path directory;

    private final int basePort = Keylane.findFreePorts();

    @Test
    void continuesAfterSkipAndAfterUpgradeToDeadLetters() throws IOException {
        Files.writeString(
                directory.resolve("rows.csv"),
                "id,note\n2,a\n3,\"open\n4,b\n5,Café\n6,c\n",
                StandardCharsets.ISO_8859_1);

        runJob(false).requireFailure("rows.csv, row 3", "closing quote", "keylane skip rows 0 3");
        Keylane.runCommand("skip", "--dir", directory.resolve("state"), "rows", 0, 3)
                .requireSuccess();
        runJob(false).requireFailure("rows.csv, row 5", "UTF-8", "keylane skip rows 0 5");
        runJob(true).requireSuccess();

        List<String> lines = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory.resolve("output"))) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                lines.addAll(Files.readAllLines(file));
            }
        }
        assertThat(lines.stream().map(JsonFormat.forClass(String.class)::fromJson))
                .containsExactly("a", "b", "letter 5,Caf\uFFFD", "c");
    }

    private Keylane.Result runJob(boolean hasDeadLetters) {
        return Keylane.runCommand(
                "run",
                System.getProperty("keylane.test-classes"),
                List.of("--job", CsvCopyJob.NAME, "--dir", directory.resolve("state"), "--tasks", 1),
                List.of("--base-port", basePort),
                "--",
                directory.resolve("rows.csv"),
                directory.resolve("output"),
                hasDeadLetters);
    }
}
