import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.*;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.*;
import io.keylane.api.window.Windows;
import io.keylane.files.JsonLinesSink;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSink;
import io.keylane.kafka.KafkaSource;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Counts the events of each account, and stores its last padding. Arguments: BOOTSTRAP_SERVERS INPUT_TOPIC OUTPUT [FEATURE...]. OUTPUT is
 * a topic, or a directory if it starts with a slash. An input value is "account,timeMillis,sequence,padding". The feature
 * "sliding=NAME:SIZE:SLIDE:LATENESS" adds a window that counts, "ttl=MILLIS" a state with that TTL, and "secrets=OPERATOR"
 * the {@link SecretOperators}. The class compiles against each release.
 */
public class LedgerJob implements Job {
    public record Event(String account, long timeMillis, long sequence, String padding) {}

    public record Line(String key, String text) {}

    private static final Serializer<Event> EVENTS = Serializers.forRecord(Event.class);
    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);
    private static final ValueState<String> NOTE = ValueState.declare("note", Serializers.STRING);

    @Override
    public String getName() {
        return "ledger";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        KafkaCluster kafka = KafkaCluster.builder(arguments.get(0)).build();
        DataStream<Event> events = graph.readFrom(
                        "events",
                        KafkaSource.builder(kafka, arguments.get(1))
                                .build()
                                .decodeRecords(record -> parseEvent(new String(record.value(), StandardCharsets.UTF_8))))
                .withEventTime(Event::timeMillis, Duration.ZERO);
        DataStream<Line> lines =
                events.keyBy(Event::account, Serializers.STRING, EVENTS).process("account", new AccountFunction());
        for (String feature : arguments.subList(3, arguments.size())) {
            if (feature.startsWith("secrets=")) {
                lines = lines.union(SecretOperators.addOperators(events, EVENTS, feature.substring("secrets=".length())));
                continue;
            }
            if (feature.startsWith("ttl=")) {
                ValueState<Long> lastSeen = ValueState.declare("last-seen", Serializers.LONG)
                        .withTtl(parseMillis(feature.substring("ttl=".length())), time -> time);
                lines = lines.union(events.keyBy(Event::account, Serializers.STRING, EVENTS)
                        .process("visit", new VisitFunction(lastSeen)));
                continue;
            }
            String[] fields = feature.substring("sliding=".length()).split(":");
            lines = lines.union(events.keyBy(Event::account, Serializers.STRING, EVENTS)
                    .window(Windows.createSliding(parseMillis(fields[1]), parseMillis(fields[2])), Event::timeMillis)
                    .withAllowedLateness(parseMillis(fields[3]))
                    .countRecords(fields[0])
                    .map(result -> new Line(
                            result.key(),
                            "%s,%s,%d,%d".formatted(fields[0], result.key(), result.window().startMillis(), result.value()))));
        }
        String output = arguments.get(2);
        if (output.startsWith("/")) {
            lines.writeTo(JsonLinesSink.create(Path.of(output), JsonFormat.forClass(Line.class)));
        } else {
            lines.writeTo(KafkaSink.create(kafka, output, (line, writer) -> {
                writer.writeKey(line.key());
                writer.writeValue(line.text());
            }));
        }
    }

    private static Duration parseMillis(String text) {
        return Duration.ofMillis(Long.parseLong(text));
    }

    private static Event parseEvent(String text) {
        String[] fields = text.split(",", -1);
        return new Event(fields[0], Long.parseLong(fields[1]), Long.parseLong(fields[2]), fields[3]);
    }

    record VisitFunction(ValueState<Long> lastSeen) implements KeyedFunction<String, Event, Line> {
        @Override
        public List<State<?>> getStates() {
            return List.of(lastSeen);
        }

        @Override
        public Callback<Line> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(lastSeen);
            return context -> {
                context.emit(new Line(key, "visit,%s,%s".formatted(key, stored.get() == null ? "new" : "known")));
                context.put(lastSeen, event.timeMillis());
            };
        }
    }

    static final class AccountFunction implements KeyedFunction<String, Event, Line> {
        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT, NOTE);
        }

        @Override
        public Callback<Line> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(COUNT);
            return context -> {
                long count = stored.getOrDefault(0L) + 1;
                context.put(COUNT, count);
                if (!event.padding().isEmpty()) {
                    context.put(NOTE, event.padding());
                }
                context.emit(new Line(key, "count,%s,%d,%d".formatted(key, event.sequence(), count)));
            };
        }
    }
}
