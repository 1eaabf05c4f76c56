import io.keylane.api.*;
import io.keylane.api.function.*;
import io.keylane.api.state.*;
import io.keylane.kafka.*;
import java.time.Duration;
import java.util.*;

/** Copies the topic of the option "topic" as "input", and in the order of event time as "ordered". Type 0 only moves the watermark; type 9 throws. */
public final class OrderedCopyJob extends EventJob {
    void defineOperators(JobGraph graph, KafkaCluster kafka, Map<String, String> options) {
        DataStream<Event> events = graph.readFrom("input", createSource(kafka, options.get("topic"))).withEventTime(Event::time, Duration.ofMinutes(5));
        writeEvents(kafka, "input", events);
        writeEvents(kafka, "ordered", keyEvents(events.filter(event -> event.type() > 0), Event::key).orderByEventTime(Event::time).process("ordered", new Copy()));
    }

    static final class Copy implements KeyedFunction<String, Event, Event> {
        public List<State<?>> getStates() { return List.of(); }

        public Callback<Event> processRecord(String key, Event event, StateReader reader) {
            if (event.type() == 9) throw new IllegalStateException("type=9");
            return context -> context.emit(event);
        }
    }
}
