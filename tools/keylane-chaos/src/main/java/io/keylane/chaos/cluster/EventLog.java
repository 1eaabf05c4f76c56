package io.keylane.chaos.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;

/** Prints the events of a run with their wall-clock time, as in the nodes' logs, and appends them to a file. */
public final class EventLog {
    private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("HH:mm:ss.SSS");

    private final Path file;

    public EventLog(Path file) {
        this.file = file;
    }

    public synchronized void logEvent(String description) {
        String line = TIME_FORMAT.format(LocalTime.now(ZoneId.systemDefault())) + " " + description;
        System.err.println(line);
        try {
            Files.write(file, List.of(line), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
