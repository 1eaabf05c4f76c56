package io.keylane.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.ProcessIdentity;
import io.keylane.launcher.process.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessMonitorTest {
    private final Violations violations = new Violations(example -> {});

    @TempDir
    Path directory;

    @Test
    void reportsOnlyUnplannedExit() throws IOException {
        ProcessMonitor monitor = new ProcessMonitor(1024, violations);
        Process killed = new ProcessBuilder("sleep", "600").start();
        Process crashed = new ProcessBuilder("sleep", "600").start();
        monitor.addNode(describeNode("killed", killed.pid()));
        monitor.addNode(describeNode("crashed", crashed.pid()));

        monitor.removeNode("killed");
        killed.destroyForcibly().onExit().join();
        crashed.destroyForcibly().onExit().join();
        monitor.sampleNodes();

        assertThat(violations.getExamples()).containsExactly("P5 violated: crashed ended by itself: OutOfMemoryError");
    }

    @Test
    void reportsMemoryAboveLimit() throws IOException {
        ProcessMonitor monitor = new ProcessMonitor(1, violations);
        monitor.addNode(describeNode("worker-0", ProcessHandle.current().pid()));

        monitor.sampleNodes();

        assertThat(violations.getExamples())
                .singleElement()
                .asString()
                .startsWith("P5")
                .contains("above the limit of 1 MiB");
    }

    private LocalNode describeNode(String name, long pid) throws IOException {
        Path logFile = Files.writeString(directory.resolve(name), "OutOfMemoryError\n");
        return new LocalNode(
                name,
                Role.WORKER,
                pid,
                ProcessIdentity.identifyProcess(pid).startTime(),
                List.of(),
                "",
                logFile.toString(),
                List.of());
    }
}
