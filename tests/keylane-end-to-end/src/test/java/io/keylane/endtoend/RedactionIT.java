package io.keylane.endtoend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants a card number in an exception of each kind of user code, and searches all output and files for it. */
class RedactionIT {
    /** Each of these ends a run. */
    private static final List<String> FINAL_FAULTS = List.of("setter", "key", "call", "encoder", "error");

    private static final List<String> OTHER_FAULTS =
            List.of("poll", "close-reader", "close-writer", "publish", "commit-offsets", "discover");

    @TempDir
    Path directory;

    private final int basePort = Keylane.findFreePorts();

    @Test
    void keepsMessagesOfUserCodeOutOfOutputAndFiles() throws Exception {
        Path faultDirectory = Files.createDirectory(directory.resolve("faults"));
        for (String fault : FINAL_FAULTS) {
            Path file = Files.writeString(faultDirectory.resolve(fault), "always");
            assertThat(runJob(faultDirectory).exitCode())
                    .as("exit code of fault=%s", fault)
                    .isOne();
            Files.delete(file);
        }
        for (String fault : OTHER_FAULTS) {
            Files.createFile(faultDirectory.resolve(fault));
        }
        runJob(faultDirectory).requireSuccess();

        assertThat(faultDirectory).isEmptyDirectory();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                assertThat(Files.readString(file, ISO_8859_1).contains(ThrowingJob.MARKER))
                        .as("file=%s has the marker", file)
                        .isFalse();
            }
        }
    }

    private Keylane.Result runJob(Path faultDirectory) throws Exception {
        Keylane.Result result = Keylane.runCommand(
                "run",
                Path.of(ThrowingJob.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toURI()),
                List.of("--job", "throwing", "--dir", directory.resolve("state"), "--tasks", 1),
                List.of("--base-port", basePort),
                "--",
                faultDirectory);
        assertThat(result.output() + result.errors()).doesNotContain(ThrowingJob.MARKER);
        return result;
    }
}
