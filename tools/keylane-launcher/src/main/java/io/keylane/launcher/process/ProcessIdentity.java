package io.keylane.launcher.process;

import io.keylane.admin.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * Identifies a process even after its pid has been reused.
 *
 * @param startTime the boot id and the start time in clock ticks. {@link ProcessHandle.Info#startInstant} is not
 *     suitable, because it changes when the wall clock is set.
 */
public record ProcessIdentity(long pid, String startTime) {
    // Indexes into the fields of /proc/PID/stat that follow the command name.
    private static final int STATE_INDEX = 0;
    private static final int THREAD_COUNT_INDEX = 17;
    private static final int START_TICKS_INDEX = 19;

    /** Returns the identity of the process that has {@code pid} now. It is never alive if there is none. */
    public static ProcessIdentity identifyProcess(long pid) {
        return new ProcessIdentity(pid, readStartTime(pid).orElse(""));
    }

    /** A paused process is alive. */
    public boolean isAlive() {
        return readStartTime(pid).filter(startTime::equals).isPresent();
    }

    /** Sends SIGTERM if the process is alive. */
    public void requestExit() {
        findHandle().ifPresent(ProcessHandle::destroy);
    }

    /** Sends SIGKILL if the process is alive. */
    public void killProcess() {
        findHandle().ifPresent(ProcessHandle::destroyForcibly);
    }

    /** Returns whether the process ended within {@code timeout}. */
    public boolean waitForExit(Duration timeout) {
        return Polling.waitUntil(timeout, () -> !isAlive());
    }

    private Optional<ProcessHandle> findHandle() {
        return ProcessHandle.of(pid).filter(handle -> isAlive());
    }

    /** Returns empty if the process has ended, whether or not its parent has collected the exit status. */
    private static Optional<String> readStartTime(long pid) {
        try {
            String status = Files.readString(Path.of("/proc", Long.toString(pid), "stat"), StandardCharsets.ISO_8859_1);
            String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
            // The main thread can be a zombie while other threads still hold the process's ports and file locks.
            if (fields[STATE_INDEX].equals("Z") && Integer.parseInt(fields[THREAD_COUNT_INDEX]) <= 1) {
                return Optional.empty();
            }
            String bootId =
                    Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
            return Optional.of(bootId + "/" + fields[START_TICKS_INDEX]);
        } catch (IOException noSuchProcess) {
            return Optional.empty();
        }
    }
}
