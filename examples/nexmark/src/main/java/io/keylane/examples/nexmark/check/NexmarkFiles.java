package io.keylane.examples.nexmark.check;

import io.keylane.examples.nexmark.NexmarkJob;
import io.keylane.examples.nexmark.model.Row;
import io.keylane.json.JsonFormat;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Writes an input file, or verifies an output directory. */
public final class NexmarkFiles {
    private static final int EVENTS_PER_SECOND = 10_000;
    private static final Map<String, Class<? extends Row>> ROW_CLASSES = Map.of(
            "q3",
            Row.LocalItem.class,
            "q4",
            Row.CategoryAverage.class,
            "q5",
            Row.HotItem.class,
            "q8",
            Row.NewSeller.class,
            "q11",
            Row.BidSession.class);

    private NexmarkFiles() {}

    public static void main(String[] arguments) throws IOException {
        if (arguments.length == 4 && arguments[0].equals("generate")) {
            writeEvents(Long.parseLong(arguments[1]), Long.parseLong(arguments[2]), Path.of(arguments[3]));
        } else if (arguments.length == 4 && arguments[0].equals("verify") && ROW_CLASSES.containsKey(arguments[1])) {
            System.out.println(verifyOutput(arguments[1], Path.of(arguments[2]), Path.of(arguments[3])));
        } else {
            System.err.println("Usage: generate SEED EVENT_COUNT FILE | verify q3|q4|q5|q8|q11 FILE OUTPUT_DIRECTORY");
            System.exit(2);
        }
    }

    public static void writeEvents(long seed, long eventCount, Path file) throws IOException {
        EventGenerator generator = new EventGenerator(seed, EVENTS_PER_SECOND);
        try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
            for (long index = 0; index < eventCount; index++) {
                output.write(NexmarkJob.EVENT_FORMAT.toBytes(generator.createEvent()));
                output.write('\n');
            }
        }
    }

    /**
     * Returns the number of rows in the output of one worker.
     *
     * @throws IllegalStateException if they are not the result of {@code query}
     */
    public static int verifyOutput(String query, Path inputFile, Path outputDirectory) throws IOException {
        SequentialQueries reference = new SequentialQueries();
        readLines(inputFile, NexmarkJob.EVENT_FORMAT, reference::addEvent);
        List<Row> rows = new ArrayList<>();
        JsonFormat<? extends Row> rowFormat =
                JsonFormat.forClass(Objects.requireNonNull(ROW_CLASSES.get(query), query));
        try (Stream<Path> files = Files.list(outputDirectory)) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                readLines(file, rowFormat, rows::add);
            }
        }
        String difference = RowComparison.findDifference(reference.computeRows(query), rows);
        if (difference != null) {
            throw new IllegalStateException("The output of query=%s is wrong: %s".formatted(query, difference));
        }
        return rows.size();
    }

    private static <T> void readLines(Path file, JsonFormat<T> format, Consumer<? super T> consumer)
            throws IOException {
        try (Stream<String> lines = Files.lines(file)) {
            lines.map(format::fromJson).forEach(consumer);
        }
    }
}
