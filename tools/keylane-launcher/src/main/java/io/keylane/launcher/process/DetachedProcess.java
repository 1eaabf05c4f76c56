package io.keylane.launcher.process;

import io.keylane.node.StartupException;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Starts processes in their own session, so that they outlive this process and ignore its terminal's signals. */
public final class DetachedProcess {
    private static final int MAX_TAIL_BYTES = 8192;
    /** A blank line, a stack frame, or what the Java launcher prints after the cause of its failure. */
    private static final Pattern UNINFORMATIVE_LINE =
            Pattern.compile(" *|\\t.*|Error: (Could not create the Java|A fatal exception).*");

    private DetachedProcess() {}

    /** Starts {@code command} in the working directory of this process. */
    public static Process startProcess(List<String> command, Path logFile) {
        return startProcess(command, Path.of("").toAbsolutePath(), logFile);
    }

    /** Appends both output streams to {@code logFile}. */
    public static Process startProcess(List<String> command, Path workingDirectory, Path logFile) {
        // A child of the JVM leads no process group, so setsid executes the command under the same pid.
        List<String> sessionCommand =
                Stream.concat(Stream.of("setsid"), command.stream()).toList();
        try {
            return new ProcessBuilder(sessionCommand)
                    .directory(workingDirectory.toFile())
                    .redirectInput(new File("/dev/null"))
                    .redirectOutput(Redirect.appendTo(logFile.toFile()))
                    .redirectErrorStream(true)
                    .start();
        } catch (IOException exception) {
            throw new StartupException("Cannot start a process: " + exception.getMessage(), exception);
        }
    }

    /** Returns the last line of {@code logFile} that can name a cause, or an empty string. */
    public static String readLastLine(Path logFile) {
        try (var file = new RandomAccessFile(logFile.toFile(), "r")) {
            long fileBytes = file.length();
            byte[] tail = new byte[(int) Math.min(fileBytes, MAX_TAIL_BYTES)];
            file.seek(fileBytes - tail.length);
            file.readFully(tail);
            return new String(tail, StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !UNINFORMATIVE_LINE.matcher(line).matches())
                    .reduce("", (previous, line) -> line);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
