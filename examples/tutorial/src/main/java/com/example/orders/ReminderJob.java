package com.example.orders;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.files.JsonLinesSink;
import io.keylane.files.JsonLinesSource;
import io.keylane.json.JsonFormat;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Reads order events from a JSON Lines file or directory, and writes reminders to a directory. */
public final class ReminderJob implements Job {
    private static final JsonFormat<OrderEvent> EVENT_JSON = JsonFormat.forClass(OrderEvent.class);
    private static final JsonFormat<Reminder> REMINDER_JSON = JsonFormat.forClass(Reminder.class);
    private static final Serializer<OrderEvent> EVENT_SERIALIZER = Serializers.forRecord(OrderEvent.class);

    @Override
    public String getName() {
        return "reminders";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        if (arguments.size() != 2) {
            throw new IllegalArgumentException("Expected the arguments INPUT OUTPUT_DIRECTORY, but got " + arguments);
        }
        graph.readFrom("events", JsonLinesSource.create(Path.of(arguments.get(0)), EVENT_JSON))
                .withEventTime(OrderEvent::timeMillis, Duration.ofMinutes(1))
                .keyBy(OrderEvent::orderId, Serializers.STRING, EVENT_SERIALIZER)
                .process("reminder", new ReminderFunction())
                .writeTo(JsonLinesSink.create(Path.of(arguments.get(1)), REMINDER_JSON));
    }
}
