import io.keylane.api.*;
import io.keylane.api.connector.*;
import io.keylane.api.function.*;
import io.keylane.api.serialization.*;
import io.keylane.api.state.*;
import io.keylane.files.*;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Numbers the events of each card in the order of their arrival. Arguments are NAME=VALUE pairs: input, output, and optionally archive (a rolling
 * sink), delay-micros (per event), chained, drift-millis, table-format (a class name), and servers with live-offsets (the topic "input" follows the files).
 */
public final class FileJob implements Job {
    public record Event(String card, String merchant, long index, long time) {}

    public record Result(String card, String merchant, long index, long count) {}

    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);

    @Override
    public String getName() {
        return "FileJob";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        Map<String, String> options = new HashMap<>();
        arguments.forEach(argument -> options.put(argument.split("=", 2)[0], argument.split("=", 2)[1]));
        JsonFormat<Event> eventFormat = JsonFormat.forClass(Event.class);
        JsonFormat<Result> resultFormat = JsonFormat.forClass(Result.class);
        Source<Event> source = options.containsKey("table-format")
                ? TableSource.create(Path.of(options.get("input")), createTableFormat(options.get("table-format")), Event.class)
                : JsonLinesSource.create(Path.of(options.get("input")), eventFormat);
        if (options.containsKey("live-offsets")) {
            KafkaSource topic = KafkaSource.builder(KafkaCluster.builder(options.get("servers")).build(), "input").setFormerPartitionCounts().build();
            source = HybridSource.create(
                    source, topic.decodeValues(eventFormat), Arrays.stream(options.get("live-offsets").split(",")).map(Long::valueOf).toList());
        }
        if (options.containsKey("drift-millis")) {
            graph.setMaxWatermarkDrift(Duration.ofMillis(Long.parseLong(options.get("drift-millis"))));
        }
        long delayNanos = 1000 * Long.parseLong(options.getOrDefault("delay-micros", "0"));
        DataStream<Event> events = graph.readFrom("events", source)
                .map(event -> {
                    LockSupport.parkNanos(delayNanos);
                    return event;
                })
                .withEventTime(Event::time, Duration.ZERO);
        if (options.containsKey("servers") && !options.containsKey("live-offsets")) {
            KafkaSource topic = KafkaSource.builder(KafkaCluster.builder(options.get("servers")).build(), "input").setFormerPartitionCounts().build();
            events = events.union(graph.readFrom("live", topic.decodeValues(eventFormat)).withEventTime(Event::time, Duration.ZERO));
        }
        DataStream<Result> results = events.map(event -> new Result(event.card(), event.merchant(), event.index(), 0))
                .keyBy(Result::card, Serializers.STRING, Serializers.forRecord(Result.class))
                .process("card", new CountFunction());
        Path output = Path.of(options.get("output"));
        results.writeTo(JsonLinesSink.create(output, "cards", resultFormat));
        if (options.containsKey("archive")) {
            results.writeTo(JsonLinesSink.create(Path.of(options.get("archive")), resultFormat).withRolling(1 << 20, Duration.ofSeconds(7)));
        }
        if (options.containsKey("chained")) {
            results.keyBy(Result::merchant, Serializers.STRING, Serializers.forRecord(Result.class))
                    .process("merchant", new CountFunction())
                    .writeTo(JsonLinesSink.create(output, "merchants", resultFormat));
        }
    }

    /** The distribution lacks ParquetFormat. */
    private static TableFormat createTableFormat(String className) {
        try {
            return (TableFormat) Class.forName(className).getConstructor().newInstance();
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("Cannot create table-format=" + className, exception);
        }
    }

    static final class CountFunction implements KeyedFunction<String, Result, Result> {
        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT);
        }

        @Override
        public Callback<Result> processRecord(String key, Result input, StateReader reader) {
            StateFuture<Long> count = reader.read(COUNT);
            return context -> {
                long newCount = count.getOrDefault(0L) + 1;
                context.put(COUNT, newCount);
                context.emit(new Result(input.card(), input.merchant(), input.index(), newCount));
            };
        }
    }
}
