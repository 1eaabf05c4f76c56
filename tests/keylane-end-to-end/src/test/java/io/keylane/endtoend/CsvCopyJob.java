package io.keylane.endtoend;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.SideOutput;
import io.keylane.files.CsvFormat;
import io.keylane.files.JsonLinesSink;
import io.keylane.files.TableSource;
import io.keylane.json.JsonFormat;
import java.nio.file.Path;
import java.util.List;

/** Copies the notes of a CSV file. The arguments are INPUT OUTPUT_DIRECTORY HAS_DEAD_LETTERS. */
public final class CsvCopyJob implements Job {
    static final String NAME = "csv-copy";

    record Row(long id, String note) {}

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        DataStream<String> notes = graph.readFrom(
                        "rows", TableSource.create(Path.of(arguments.get(0)), new CsvFormat(), Row.class))
                .map(Row::note);
        if (Boolean.parseBoolean(arguments.get(2))) {
            SideOutput<DeadLetter> letters = new SideOutput<>("letters");
            notes = notes.withDeadLetters(letters);
            notes = notes.union(notes.getSideOutput(letters).map(letter -> "letter " + letter.input()));
        }
        notes.writeTo(JsonLinesSink.create(Path.of(arguments.get(1)), JsonFormat.forClass(String.class)));
    }
}
