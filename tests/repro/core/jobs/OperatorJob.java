import io.keylane.api.*;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.temporal.*;
import io.keylane.api.window.*;
import io.keylane.kafka.*;
import java.time.Duration;
import java.util.*;

/**
 * Copies the topic "input" as "input", and applies the operator that the option "operator" names, if there is one, to the topic of the option "topic".
 * Records of type 0 only move the watermark. The join takes type 1 as its first input, and the pattern is type 1, then type 2.
 */
public final class OperatorJob extends EventJob {
    void defineOperators(JobGraph graph, KafkaCluster kafka, Map<String, String> options) {
        DataStream<Event> events = writeEvents(kafka, "input", readEvents(graph, kafka, "input"));
        keyEvents(events, Event::key).window(Windows.createTumbling(Duration.ofDays(1000)), Event::time).countRecords("total");
        if (!options.containsKey("operator")) return;
        if (options.containsKey("topic")) events = writeEvents(kafka, "other", readEvents(graph, kafka, options.get("topic")));
        events = events.filter(event -> event.type() > 0);
        KeyedStream<String, Event> keyed = keyEvents(events, Event::key);
        writeEvents(kafka, "result", switch (options.get("operator")) {
            case "window" -> countEvents(keyed, "operator");
            case "ordered-window" -> countEvents(keyed.orderByEventTime(Event::time), "operator");
            case "ordered" -> keyed.orderByEventTime(Event::time).process("operator", new TemporalJob.Digest());
            case "rolling" -> keyed.aggregateRolling("operator", RollingState.builder("features", Event::time).setWindows(Duration.ofHours(1)).addCount("count").build(),
                    (event, values) -> new Event(event.id(), values.isComplete() ? "complete" : "incomplete", event.time(), values.getCount("count", Duration.ofHours(1)), 1));
            case "join" -> keyEvents(events.filter(event -> event.type() == 1), Event::key).joinWithin("operator",
                    keyEvents(events.filter(event -> event.type() == 2), Event::key), JoinInterval.create(Event::time, Event::time, Duration.ZERO, Duration.ofHours(1)),
                    (first, second) -> new Event(first.id(), first.key(), second.time(), second.id(), 1));
            default -> keyed.matchPattern("operator", SequencePattern.<Event>builder(Duration.ofMinutes(10)).addStep(event -> event.type() == 1)
                    .addStep(event -> event.type() == 2).build(), Event::time).map(match -> match.get(1));
        });
    }

    static DataStream<Event> readEvents(JobGraph graph, KafkaCluster kafka, String topic) {
        return graph.readFrom(topic, createSource(kafka, topic)).withEventTime(Event::time, Duration.ofMinutes(5));
    }

    static DataStream<Event> countEvents(KeyedStream<String, Event> keyed, String name) {
        return keyed.window(Windows.createTumbling(Duration.ofSeconds(1)), Event::time).countRecords(name)
                .map(result -> new Event(0, result.key(), result.window().startMillis(), result.value(), 1));
    }
}
