package io.keylane.chaos.cluster;

import io.keylane.admin.ExitAction;
import io.keylane.admin.Polling;
import io.keylane.launcher.process.ProcessIdentity;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** Takes CPU time from processes. Each method returns when its fault has ended. */
public final class CpuFaults {
    private static final String BUSY_LOOP = "while :; do :; done";

    private CpuFaults() {}

    /** Lets {@code processes} run for {@code runMillis} of every 100 ms. */
    public static void throttleProcesses(List<ProcessIdentity> processes, int runMillis, Duration duration)
            throws IOException {
        String pids =
                processes.stream().map(process -> Long.toString(process.pid())).collect(Collectors.joining(" "));
        // One shell sends all signals, because starting a process takes about as long as runMillis.
        Process shell = new ProcessBuilder("sh")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        try (var commands = new PrintStream(shell.getOutputStream(), true, StandardCharsets.US_ASCII)) {
            while (System.nanoTime() - deadlineNanos < 0) {
                commands.println("kill -STOP " + pids);
                Polling.sleepFor(Duration.ofMillis(100L - runMillis));
                commands.println("kill -CONT " + pids);
                Polling.sleepFor(Duration.ofMillis(runMillis));
            }
        }
        shell.onExit().join();
    }

    /** Confines {@code process} to one core, which {@code busyLoopCount} busy loops share. */
    public static void starveProcess(ProcessIdentity process, int busyLoopCount, Duration duration) throws IOException {
        String allowedCores = Files.readString(Path.of("/proc/self/status"))
                .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
        String core = allowedCores.replaceFirst("\\D.*", "");
        Signals.runShellCommand("taskset -a -p -c %s %d >/dev/null".formatted(core, process.pid()));
        // With autogrouping, Linux divides a core among sessions, so loops in one session would get only half of it.
        runProcesses(List.of("setsid", "taskset", "-c", core, "sh", "-c", BUSY_LOOP), busyLoopCount, duration);
        Signals.runShellCommand("taskset -a -p -c %s %d >/dev/null".formatted(allowedCores, process.pid()));
    }

    /** Runs one busy loop for each core. */
    public static void saturateCores(Duration duration) throws IOException {
        runProcesses(List.of("sh", "-c", BUSY_LOOP), Runtime.getRuntime().availableProcessors(), duration);
    }

    private static void runProcesses(List<String> command, int processCount, Duration duration) throws IOException {
        List<Process> processes = new CopyOnWriteArrayList<>();
        try (var cleanup = new ExitAction(() -> processes.forEach(Process::destroyForcibly))) {
            while (processes.size() < processCount) {
                processes.add(new ProcessBuilder(command).start());
            }
            Polling.sleepFor(duration);
        }
    }
}
