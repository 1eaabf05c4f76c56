import io.keylane.api.*;
import io.keylane.api.temporal.SequencePattern;
import io.keylane.kafka.*;
import java.time.Duration;
import java.util.*;

/**
 * Applies a window, or with operator=pattern a pattern, to the topic "input", which ends at the option "end" if that is set.
 * The option live=source adds the topic "other" to the operator's input; live=connection adds it through a further keyed operator.
 */
public final class ContinuedJob extends EventJob {
    void defineOperators(JobGraph graph, KafkaCluster kafka, Map<String, String> options) {
        DataStream<Event> events = writeEvents(kafka, "input",
                graph.readFrom("input", TemporalJob.createInput(kafka, "input", options.get("end"))).withEventTime(Event::time, Duration.ofMinutes(5)));
        if (options.containsKey("live")) {
            DataStream<Event> live = writeEvents(kafka, "other", OperatorJob.readEvents(graph, kafka, "other"));
            events = events.union(options.get("live").equals("source") ? live : OperatorJob.countEvents(keyEvents(live.filter(event -> event.type() > 0), Event::key), "producer")
                    .map(count -> new Event(0, count.key(), count.time() + 999, 1, 1)));
        }
        KeyedStream<String, Event> keyed = keyEvents(events.filter(event -> event.type() > 0), Event::key);
        writeEvents(kafka, "result", options.get("operator").equals("window") ? OperatorJob.countEvents(keyed, "operator")
                : keyed.matchPattern("operator", SequencePattern.<Event>builder(Duration.ofMinutes(10)).addStep(event -> true).build(), Event::time).map(match -> match.get(0)));
    }
}
