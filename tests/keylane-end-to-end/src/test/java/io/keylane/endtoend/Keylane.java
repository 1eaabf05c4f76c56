package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.admin.Polling;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.LoopbackPorts;
import io.keylane.node.admin.AdminJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Runs the distribution's {@code bin/keylane} as a user does. */
final class Keylane {

    static final Duration TIMEOUT = Duration.ofMinutes(5);
    static final int PORT_COUNT = 100;

    /** A command prints one such line every 2 s, so their count depends on the machine's speed. */
    private static final String PROGRESS_PATTERN = "[A-Z][a-z ]+: (\\d+%|waiting for ).*";

    record Result(int exitCode, String output, String errors) {
        Result requireSuccess() {
            assertThat(exitCode).as("exit code; output:%n%s%s", output, errors).isZero();
            return this;
        }

        /** Requires a failure with a short message that contains {@code expectedTexts}. */
        void requireFailure(String... expectedTexts) {
            assertThat(exitCode).as("exit code; output:%n%s%s", output, errors).isNotZero();
            assertThat(errors).doesNotContain("\tat ");
            List<String> messageLines = errors.lines()
                    .filter(line -> !line.matches(PROGRESS_PATTERN))
                    .toList();
            assertThat(String.join("\n", messageLines))
                    .as("errors:%n%s", errors)
                    .contains(expectedTexts);
            assertThat(messageLines).hasSizeLessThanOrEqualTo(3);
        }

        JsonNode parseJson() {
            return parseJsonLines().get(0);
        }

        List<JsonNode> parseJsonLines() {
            try {
                return AdminJson.MAPPER
                        .readerFor(JsonNode.class)
                        .<JsonNode>readValues(requireSuccess().output)
                        .readAll();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    private Keylane() {}

    static int findFreePorts() {
        int forkOffset = Integer.getInteger("keylane.port-offset", 0);
        return LoopbackPorts.findFreeBlock(Integer.getInteger("keylane.first-port", 17_000) + forkOffset, PORT_COUNT);
    }

    /** An argument that is a list stands for its elements. */
    static ProcessBuilder prepareCommand(Object... arguments) {
        List<String> command = new ArrayList<>();
        command.add(
                Installation.getCurrent().homeDirectory().resolve("bin/keylane").toString());
        addWords(List.of(arguments), command);
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return builder;
    }

    private static void addWords(Object argument, List<String> command) {
        if (argument instanceof List<?> list) {
            list.forEach(element -> addWords(element, command));
        } else {
            command.add(argument.toString());
        }
    }

    static Result runCommand(Object... arguments) {
        return runProcess(prepareCommand(arguments));
    }

    static Result runProcess(ProcessBuilder command) {
        try {
            Path outputFile = Files.createTempFile("keylane-", ".out");
            Path errorFile = Files.createTempFile("keylane-", ".err");
            Process process = command.redirectOutput(outputFile.toFile())
                    .redirectError(errorFile.toFile())
                    .start();
            try {
                assertThat(process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                        .as("ends: %s", command.command())
                        .isTrue();
                return new Result(process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
            } finally {
                process.destroy();
                Files.delete(outputFile);
                Files.delete(errorFile);
            }
        } catch (IOException | InterruptedException exception) {
            throw new AssertionError(exception);
        }
    }

    static void sendSignal(String signal, long pid) {
        runProcess(new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(signal, pid)))
                .requireSuccess();
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        assertThat(Polling.waitUntil(TIMEOUT, condition)).as(description).isTrue();
    }

    /** Returns the input records that the last completed checkpoint covers. {@code target} selects the cluster. */
    static long getCommittedCount(List<?> target) {
        return runCommand("checkpoints", target, "--json")
                .parseJson()
                .path("checkpoints")
                .valueStream()
                .mapToLong(Keylane::sumOffsets)
                .max()
                .orElse(0);
    }

    static long sumOffsets(JsonNode checkpoint) {
        return checkpoint
                .path("source_offsets")
                .valueStream()
                .mapToLong(offset -> offset.path("offset").asLong())
                .sum();
    }

    /** Returns the live processes whose command line names {@code directory}. */
    static List<ProcessHandle> findProcesses(Path directory) {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(directory + "/"))
                .toList();
    }
}
