package io.keylane.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.LocalPaths;
import io.keylane.api.connector.RollingPolicy;
import io.keylane.api.connector.Sink;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.json.JsonFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Writes records exactly once to JSON Lines files. A file appears complete, after its checkpoint has completed, and
 * never changes. With several machines, the directory must be on a file system that all workers share.
 */
public final class JsonLinesSink<T> implements Sink<T> {
    /** A stored record is this version, the sized name of the subdirectory, and the line. */
    static final byte FORMAT_VERSION = 1;

    private static final Pattern SUBDIRECTORY_PATTERN = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N}._-]{0,63}");

    private final FileDestination destination;
    private final byte[] subdirectory;
    private final JsonFormat<? super T> format;

    private JsonLinesSink(Path directory, String subdirectory, JsonFormat<? super T> format) {
        this(
                new FileDestination(
                        LocalPaths.requireLocalPath(directory).toAbsolutePath().normalize(),
                        Set.of(subdirectory),
                        null),
                subdirectory.getBytes(UTF_8),
                format);
    }

    private JsonLinesSink(FileDestination destination, byte[] subdirectory, JsonFormat<? super T> format) {
        this.destination = destination;
        this.subdirectory = subdirectory;
        this.format = format;
    }

    /** Returns a sink for {@code directory}, which is created if it is missing. */
    public static <T> JsonLinesSink<T> create(Path directory, JsonFormat<T> format) {
        return new JsonLinesSink<>(directory, "", format);
    }

    /** Returns one of several sinks of a job. They share {@code directory}, and each has a subdirectory of it. */
    public static <T> JsonLinesSink<T> create(Path directory, String subdirectory, JsonFormat<T> format) {
        if (!SUBDIRECTORY_PATTERN.matcher(subdirectory).matches()) {
            throw new IllegalArgumentException(("subdirectory='%s' must be up to 64 letters, digits, dots, hyphens or"
                            + " underscores, and start with a letter or digit")
                    .formatted(subdirectory));
        }
        return new JsonLinesSink<>(directory, subdirectory, format);
    }

    /** Returns a sink that writes a file per {@code targetBytes} or {@code maxDelay} instead of per checkpoint; see {@link RollingPolicy}. */
    public JsonLinesSink<T> withRolling(long targetBytes, Duration maxDelay) {
        return new JsonLinesSink<>(
                new FileDestination(
                        destination.directory(),
                        destination.subdirectories(),
                        new RollingPolicy(targetBytes, maxDelay)),
                subdirectory,
                format);
    }

    @Override
    public Destination getDestination() {
        return destination;
    }

    @Override
    public void open() {
        Path directory = destination.directory().resolve(new String(subdirectory, UTF_8));
        try {
            DurableFiles.createDirectories(directory);
        } catch (IOException exception) {
            throw new ConnectorException("Cannot create the output directory %s: %s".formatted(directory, exception));
        }
        if (!Files.isWritable(directory)) {
            throw new ConnectorException("The output directory %s is not writable".formatted(directory));
        }
    }

    @Override
    public void encodeRecord(T record, ByteWriter writer) {
        writer.writeByte(FORMAT_VERSION);
        writer.writeSizedBytes(subdirectory, 0, subdirectory.length);
        format.write(record, writer);
        writer.writeByte('\n');
    }
}
