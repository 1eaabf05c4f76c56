package io.keylane.benchmark.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.benchmark.process.ThreadCpuMeter.CpuTime;
import io.keylane.benchmark.process.ThreadCpuMeter.Group;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadCpuMeterTest {
    @Test
    void sumsNumberedThreadsAndKeepsEndedOnes(@TempDir Path directory) throws IOException {
        Path endedThreadFile = writeStatFile(directory, 8, "GC Thread#0", 3);
        writeStatFile(directory, 9, "GC Thread#11", 4);
        writeStatFile(directory, 10, "C2 (compiler)", 5);
        var meter = new ThreadCpuMeter(directory, Map.of("worker", List.of(7L), "storage", List.of(99L)));
        meter.readTimes();

        Files.delete(endedThreadFile);
        writeStatFile(directory, 9, "GC Thread#11", 6);

        assertThat(meter.readTimes())
                .isEqualTo(Map.of(
                        new Group("worker", "GC Thread"), new CpuTime(90_000, 20_000),
                        new Group("worker", "C2 (compiler)"), new CpuTime(50_000, 10_000)));
    }

    private static Path writeStatFile(Path directory, int threadId, String name, int userTicks) throws IOException {
        return Files.writeString(
                Files.createDirectories(directory.resolve("7/task/" + threadId)).resolve("stat"),
                threadId + " (" + name + ") S 1 7 7 0 -1 4194304 84 0 0 0 " + userTicks + " 1 0 0 20 0\n");
    }
}
