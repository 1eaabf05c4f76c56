package io.keylane.benchmark.process;

import io.keylane.admin.Polling;
import io.keylane.launcher.process.DetachedProcess;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A process whose output goes to {@code logFile}. */
public record ChildProcess(Process process, Path logFile) {
    /** Runs a utility such as {@code cp} to its end. */
    public static void runUtility(List<String> command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("%s failed: %s".formatted(command, output.strip()));
        }
    }

    public void waitForSuccess() throws InterruptedException {
        if (process.waitFor() != 0) {
            throw createFailure();
        }
    }

    /** Waits for a checker command, and returns its report, also if that describes a failed check. */
    public <T> T waitForReport(Class<T> type) throws IOException, InterruptedException {
        int exitCode = process.waitFor();
        String report = findReportLine();
        if (exitCode > 1 || report.isEmpty()) {
            throw createFailure();
        }
        return AdminJson.MAPPER.readValue(report, type);
    }

    /** Waits until a server has printed a JSON object, and returns that line. */
    public String waitForReportLine() {
        Polling.waitUntil(
                Duration.ofMinutes(2),
                () -> !process.isAlive() || !findReportLine().isEmpty());
        if (findReportLine().isEmpty()) {
            throw createFailure();
        }
        return findReportLine();
    }

    /** Returns the last line that is a JSON object, or an empty string. */
    public String findReportLine() {
        return readLog().stream()
                .filter(line -> line.startsWith("{") && line.endsWith("}"))
                .reduce("", (previous, line) -> line);
    }

    public List<String> readLog() {
        try {
            return Files.readAllLines(logFile, StandardCharsets.ISO_8859_1);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public StartupException createFailure() {
        return new StartupException("%s: %s".formatted(logFile, DetachedProcess.readLastLine(logFile)));
    }
}
