package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
    private static final String FIRST_STEP = "Starting Kafka in ";

    @Test
    void verifiesOutputAndCleansUp() {
        String output = Keylane.runCommand("demo", "--base-port", Keylane.findFreePorts())
                .requireSuccess()
                .output();
        assertThat(output).contains("Killing storage-1", "Killing worker-0", "PASS");
        requireCleanup(output.lines().findFirst().orElseThrow());
    }

    @Test
    void cleansUpAfterSignal(@TempDir Path temporaryDirectory) throws Exception {
        ProcessBuilder command = Keylane.prepareCommand("demo", "--base-port", Keylane.findFreePorts());
        command.environment().put("TMPDIR", temporaryDirectory.toString());
        Process demo = command.redirectErrorStream(true).start();
        try (BufferedReader output = demo.inputReader()) {
            String firstLine = output.readLine();
            assertThat(firstLine).contains(FIRST_STEP + temporaryDirectory);
            assertThat(output.lines().anyMatch(line -> line.contains("Sending payments")))
                    .isTrue();
            demo.toHandle().destroy();
            assertThat(demo.waitFor()).isNotZero();
            requireCleanup(firstLine);
        } finally {
            demo.destroy();
        }
    }

    private static void requireCleanup(String firstLine) {
        assertThat(firstLine).contains(FIRST_STEP);
        Path directory = Path.of(firstLine.substring(firstLine.indexOf(FIRST_STEP) + FIRST_STEP.length()));
        assertThat(Keylane.findProcesses(directory)).isEmpty();
        assertThat(directory).doesNotExist();
    }
}
