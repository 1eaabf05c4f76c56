package fraudchecker.distributed.log;

import fraudchecker.util.Json;
import fraudchecker.util.Utf8;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;

/** A log whose entries are readable while it is being written, so that a report needs no process to end. */
public final class LogFile<T> implements AutoCloseable {
    private static final String SUFFIX = ".jsonl";

    private final Writer writer;

    /** Refuses to replace the log of an earlier process, whose entries the report needs. */
    public LogFile(Path directory, Class<T> type, String name) throws IOException {
        Path file = Files.createDirectories(directory).resolve(getPrefix(type) + name + SUFFIX);
        if (Files.exists(file)) {
            throw new IllegalArgumentException(file + " exists: use an empty --output-directory for each run");
        }
        writer = Files.newBufferedWriter(file);
    }

    /** Returns the entries of all logs of {@code type} below {@code directories}, without a partly written last line. */
    public static <T> List<T> readEntries(List<Path> directories, Class<T> type) throws IOException {
        return readLines(directories, getPrefix(type), SUFFIX, line -> Json.parseValue(Utf8.encodeText(line), type));
    }

    static <T> List<T> readLines(List<Path> directories, String prefix, String suffix, Function<String, T> parseLine)
            throws IOException {
        List<T> entries = new ArrayList<>();
        for (Path directory : directories) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path file : paths.filter(path -> hasName(path, prefix, suffix))
                        .sorted()
                        .toList()) {
                    String text = Files.readString(file);
                    text.substring(0, text.lastIndexOf('\n') + 1)
                            .lines()
                            .forEach(line -> entries.add(parseLine.apply(line)));
                }
            }
        }
        return entries;
    }

    public void appendEntry(T entry) throws IOException {
        writer.write(Json.formatValue(entry) + "\n");
        writer.flush();
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }

    private static boolean hasName(Path path, String prefix, String suffix) {
        String name = String.valueOf(path.getFileName());
        return name.startsWith(prefix) && name.endsWith(suffix);
    }

    private static String getPrefix(Class<?> type) {
        return type.getSimpleName().replace("Entry", "-").toLowerCase(Locale.ROOT);
    }
}
