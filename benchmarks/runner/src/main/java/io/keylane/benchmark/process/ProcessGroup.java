package io.keylane.benchmark.process;

import io.keylane.admin.ExitAction;
import io.keylane.launcher.process.DetachedProcess;
import io.keylane.node.StartupException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The child processes and other resources of one run, which {@link #close} or a signal releases. Thread-safe. */
public final class ProcessGroup implements AutoCloseable {
    private final Path logDirectory;
    private final List<Process> processes = new ArrayList<>();
    private final List<Runnable> cleanups = new ArrayList<>();
    private final ExitAction exitAction = new ExitAction(this::releaseResources);
    private boolean isClosed;

    public ProcessGroup(Path logDirectory) {
        this.logDirectory = logDirectory;
    }

    /** The process and all that it starts run on {@code cores}. */
    public synchronized ChildProcess startProcess(String logName, CoreSet cores, List<String> command) {
        if (isClosed) {
            throw new StartupException("The benchmark was interrupted");
        }
        Path logFile = logDirectory.resolve("%02d-%s.log".formatted(processes.size(), logName));
        List<String> pinnedCommand = new ArrayList<>(List.of("taskset", "--cpu-list", cores.toString()));
        pinnedCommand.addAll(command);
        Process process = DetachedProcess.startProcess(pinnedCommand, logFile);
        processes.add(process);
        return new ChildProcess(process, logFile);
    }

    /** The cleanups run in the order of addition, after the child processes have ended. */
    public synchronized void addCleanup(Runnable cleanup) {
        cleanups.add(cleanup);
    }

    @Override
    public void close() {
        exitAction.close();
    }

    private synchronized void releaseResources() {
        isClosed = true;
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
        cleanups.forEach(Runnable::run);
    }
}
