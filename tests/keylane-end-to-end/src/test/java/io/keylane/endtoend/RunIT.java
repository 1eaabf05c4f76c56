package io.keylane.endtoend;

import static io.keylane.endtoend.Keylane.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.examples.nexmark.check.NexmarkFiles;
import io.keylane.launcher.process.Installation;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests {@code keylane run} on files, with a Nexmark query. */
class RunIT {
    private static final int EVENT_COUNT = 500_000;

    @TempDir
    Path directory;

    private final int basePort = Keylane.findFreePorts();

    @Test
    void publishesEachRowOnceAcrossKillsAndAStop() throws Exception {
        NexmarkFiles.writeEvents(1, EVENT_COUNT, getInputFile());

        interruptAfterNewOutput(1, Process::destroyForcibly);
        interruptAfterNewOutput(2, Process::destroy);
        interruptAfterNewOutput(3, Process::destroyForcibly);
        assertThat(runCommand(createArguments(2)).requireSuccess().output()).contains("from checkpoint", "finished");

        assertThat(NexmarkFiles.verifyOutput("q11", getInputFile(), getOutputDirectory()))
                .isPositive();
        Files.writeString(getInputFile(), "\n", StandardOpenOption.APPEND);
        runCommand(createArguments(2)).requireFailure("was replaced", "events.jsonl", "To start anew");
    }

    @Test
    void reportsBadInput() throws IOException {
        runCommand("run", directory.resolve("missing.jar")).requireFailure("missing.jar does not exist");
        runCommand("run", directory).requireFailure("has no job", "META-INF/services");
        runCommand("run", findJobJar(), "--", "q0", "in", "out").requireFailure("query='<argument 1>'");
        runCommand("run", findJobJar(), "--set", "worker.show-exception-messages=true", "--", "q0", "in", "out")
                .requireFailure("query='q0'");
        runCommand(createArguments(1)).requireFailure("events.jsonl: it does not exist");

        Files.writeString(getInputFile(), "\uFEFF\r\n{\"bid\":{\"auction\":1,\"bidder\":2,\"price\":\"high\"}}\r\n");
        runCommand(createArguments(1)).requireFailure("events.jsonl, line 2: field 'bid.price'");
        List<Object> target = List.of("--dir", directory.resolve("state"));
        runCommand("skip", target, "events", 0, 2).requireSuccess();
        runCommand("state", "lower-watermark", target, "yesterday").requireFailure("TIME='yesterday'");
        runCommand("state", "lower-watermark", target, "2026-06-30T21:15:00-04:00")
                .requireSuccess();
        assertThat(runCommand(createArguments(1)).requireSuccess().output()).contains("1 skipped record in 'events'");
        runCommand("new", directory).requireFailure("is not empty");
    }

    @Test
    void closesFunctionsBeforeItExits() throws Exception {
        Path marker = Files.createFile(directory.resolve("unclosed"));

        runCommand(
                        "run",
                        Path.of(ThrowingJob.class
                                .getProtectionDomain()
                                .getCodeSource()
                                .getLocation()
                                .toURI()),
                        List.of(
                                "--job",
                                "throwing",
                                "--dir",
                                directory.resolve("state"),
                                "--tasks",
                                1,
                                "--base-port",
                                basePort),
                        "--",
                        Files.createDirectory(directory.resolve("faults")))
                .requireSuccess();

        assertThat(marker).doesNotExist();
    }

    private void interruptAfterNewOutput(int taskCount, Consumer<Process> interruption) throws Exception {
        long fileCount = countOutputFiles();
        Process process = Keylane.prepareCommand(createArguments(taskCount))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("run-" + taskCount + ".log").toFile())
                .start();
        try {
            // The first new file may only complete the output of the previous run.
            Keylane.waitUntil("new output appears", () -> countOutputFiles() > fileCount + 1 || !process.isAlive());
            assertThat(process.isAlive() || process.exitValue() == 0)
                    .as("no failure")
                    .isTrue();
            interruption.accept(process);
            assertThat(process.waitFor(Keylane.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .as("ends")
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
    }

    private long countOutputFiles() {
        File[] files = getOutputDirectory().toFile().listFiles(File::isFile);
        return files == null ? 0 : files.length;
    }

    private List<Object> createArguments(int taskCount) throws IOException {
        return List.of(
                "run",
                findJobJar(),
                "--dir",
                directory.resolve("state"),
                "--base-port",
                basePort,
                "--tasks",
                taskCount,
                "--",
                "q11",
                getInputFile(),
                getOutputDirectory());
    }

    private Path getInputFile() {
        return directory.resolve("events.jsonl");
    }

    private Path getOutputDirectory() {
        return directory.resolve("output");
    }

    private static Path findJobJar() throws IOException {
        try (DirectoryStream<Path> jars = Files.newDirectoryStream(
                Installation.getCurrent().homeDirectory().resolve("jobs"), "*nexmark*")) {
            return jars.iterator().next();
        }
    }
}
