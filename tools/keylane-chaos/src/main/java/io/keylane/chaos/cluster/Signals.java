package io.keylane.chaos.cluster;

import io.keylane.admin.Polling;
import io.keylane.launcher.process.ProcessIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** Pauses and resumes processes. Java itself sends only SIGTERM and SIGKILL. */
final class Signals {
    private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

    private Signals() {}

    /** Returns when no thread of the process runs, so that its files no longer change. */
    static void pauseProcess(ProcessIdentity process) throws IOException {
        sendSignal("STOP", process);
        if (!Polling.waitUntil(STOP_TIMEOUT, () -> !process.isAlive() || isStopped(process.pid()))) {
            throw new IOException("pid=%d did not stop within %s".formatted(process.pid(), STOP_TIMEOUT));
        }
    }

    static void resumeProcess(ProcessIdentity process) throws IOException {
        sendSignal("CONT", process);
    }

    private static void sendSignal(String name, ProcessIdentity process) throws IOException {
        if (!process.isAlive()) {
            return;
        }
        // The shell's builtin needs no package.
        runShellCommand("kill -%s %d".formatted(name, process.pid()));
    }

    static void runShellCommand(String command) throws IOException {
        int exitCode =
                new ProcessBuilder("sh", "-c", command).start().onExit().join().exitValue();
        if (exitCode != 0) {
            throw new IOException("'%s' failed with exit code %d".formatted(command, exitCode));
        }
    }

    private static boolean isStopped(long pid) {
        try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
            for (Path thread : threads.toList()) {
                if (!Files.readString(thread.resolve("stat"), StandardCharsets.ISO_8859_1)
                        .contains(") T ")) {
                    return false;
                }
            }
            return true;
        } catch (IOException | UncheckedIOException threadHasEnded) {
            return false;
        }
    }
}
