package io.keylane.examples.nexmark;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.examples.nexmark.model.Event;
import io.keylane.examples.nexmark.model.Row;
import io.keylane.examples.nexmark.query.BidSessions;
import io.keylane.examples.nexmark.query.CategoryAverages;
import io.keylane.examples.nexmark.query.EventStreams;
import io.keylane.examples.nexmark.query.HotItems;
import io.keylane.examples.nexmark.query.LocalItems;
import io.keylane.examples.nexmark.query.NewSellers;
import io.keylane.files.JsonLinesSink;
import io.keylane.files.JsonLinesSource;
import io.keylane.json.JsonFormat;
import java.nio.file.Path;
import java.util.List;

/** Runs one query. Its arguments are the query, such as q3, the input file or directory, and the output directory. */
public final class NexmarkJob implements Job {
    public static final JsonFormat<Event> EVENT_FORMAT = JsonFormat.forClass(Event.class);

    private static final JsonFormat<Row> ROW_FORMAT = JsonFormat.forClass(Row.class);

    @Override
    public String getName() {
        return "nexmark";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        if (arguments.size() != 3) {
            throw new IllegalArgumentException(
                    "Expected the arguments QUERY INPUT OUTPUT_DIRECTORY, but got " + arguments);
        }
        DataStream<Event> events = graph.readFrom(
                        "events", JsonLinesSource.create(Path.of(arguments.get(1)), EVENT_FORMAT))
                .withEventTime(Event::toTimeMillis, Event.MAX_OUT_OF_ORDERNESS);
        defineQuery(arguments.get(0), new EventStreams(events))
                .writeTo(JsonLinesSink.create(Path.of(arguments.get(2)), ROW_FORMAT));
    }

    private static DataStream<? extends Row> defineQuery(String query, EventStreams events) {
        return switch (query) {
            case "q3" -> LocalItems.defineQuery(events);
            case "q4" -> CategoryAverages.defineQuery(events);
            case "q5" -> HotItems.defineQuery(events);
            case "q8" -> NewSellers.defineQuery(events);
            case "q11" -> BidSessions.defineQuery(events);
            default -> throw new IllegalArgumentException("query='%s' must be q3, q4, q5, q8 or q11".formatted(query));
        };
    }
}
