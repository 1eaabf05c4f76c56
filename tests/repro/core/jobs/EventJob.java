import io.keylane.api.*;
import io.keylane.api.connector.Source;
import io.keylane.api.serialization.*;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.*;
import java.util.*;
import java.util.function.Function;

/** The base of the jobs in this directory. Each output line is OPERATOR ID KEY TIME VALUE. */
public abstract class EventJob implements Job {
    public record Event(long id, String key, long time, long value, int type) {}

    static final Serializer<Event> EVENTS = Serializers.forRecord(Event.class);
    static final JsonFormat<Event> EVENT_FORMAT = JsonFormat.forClass(Event.class);

    public String getName() { return getClass().getName(); }

    public final void defineGraph(JobGraph graph, List<String> arguments) {
        Map<String, String> options = new HashMap<>();
        arguments.forEach(argument -> options.put(argument.split("=", 2)[0], argument.split("=", 2)[1]));
        defineOperators(graph, KafkaCluster.builder(options.get("bootstrap")).build(), options);
    }

    abstract void defineOperators(JobGraph graph, KafkaCluster kafka, Map<String, String> options);

    static Source<Event> createSource(KafkaCluster kafka, String topic) {
        return KafkaSource.builder(kafka, topic).setFormerPartitionCounts().build().decodeValues(EVENT_FORMAT);
    }

    static KeyedStream<String, Event> keyEvents(DataStream<Event> events, Function<Event, String> selector) {
        return events.keyBy(selector, Serializers.STRING, EVENTS);
    }

    static DataStream<Event> writeEvents(KafkaCluster kafka, String name, DataStream<Event> events) {
        events.writeTo(KafkaSink.create(kafka, "output", (event, writer) ->
                writer.writeValue(name + " " + event.id() + " " + event.key() + " " + event.time() + " " + event.value())));
        return events;
    }
}
