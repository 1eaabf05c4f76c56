package io.keylane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobSelectionTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "state import %s state.jsonl",
                "savepoint restore %s monday",
                "savepoint create %s --portable monday",
                "cluster upgrade %s"
            })
    void refusesArgumentsOfOtherJob(String command, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("keylane.properties"), "worker.job=ledger\nworker.job-arguments=[\"s3cret\"]\n");
        StringWriter errors = new StringWriter();

        int exitCode = Main.createCommandLine()
                .setErr(new PrintWriter(errors))
                .execute(command.formatted("--job audit --config " + file).split(" ", -1));

        assertThat(exitCode).isOne();
        assertThat(errors.toString())
                .contains("arguments of job='audit'", "those of job='ledger'")
                .doesNotContain("s3cret");
    }
}
