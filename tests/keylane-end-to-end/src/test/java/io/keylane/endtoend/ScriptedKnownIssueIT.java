package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.testsupport.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the scripts of {@code tests/repro} that show open bugs. Each takes minutes, so CI omits them. */
@EnabledIfSystemProperty(named = "keylane.scripts", matches = "true")
class ScriptedKnownIssueIT {
    private static final int BUG_EXIT_CODE = 1;
    private static final long TIMEOUT_MINUTES = 15;

    @KnownIssue("The README's known issues describe each id.")
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            """)
    void failsToKeepPromise(String bugId, String script, @TempDir Path directory) throws Exception {
        Path root = Path.of(System.getProperty("keylane.root")).normalize();
        Path logFile = directory.resolve("script.log");
        ProcessBuilder builder = new ProcessBuilder(
                        root.resolve("tests/repro").resolve(script).toString())
                .directory(root.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        builder.environment().put("KEYLANE_BASE_PORT", Integer.toString(Keylane.findFreePorts()));
        Process process = builder.start();
        try {
            assertThat(process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES))
                    .as("%s ends", script)
                    .isTrue();
            assertThat(process.exitValue())
                    .as("%s: %s", bugId, Files.readString(logFile))
                    .isEqualTo(BUG_EXIT_CODE);
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
    }
}
