import io.keylane.api.*;
import io.keylane.api.connector.*;
import io.keylane.api.function.*;
import io.keylane.api.rolling.*;
import io.keylane.api.serialization.*;
import io.keylane.api.state.*;
import io.keylane.api.window.*;
import io.keylane.files.*;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/**
 * Numbers the events of each key of the topic "input", and writes them to Kafka and to directories. An event's time is its sequence number in seconds.
 * Arguments are NAME=VALUE pairs: servers and directory, and optionally second-servers, history (CSV files before the topic), wrapped, end-offsets,
 * omits-windows and backfill-offsets (adds a rolling count).
 */
public final class DestinationJob implements Job {
    public record Event(String key, long sequence) {
        /** Differs from the Kafka key, so that records move between workers. */
        String createStateKey() {
            return "state-" + key;
        }

        long computeTimeMillis() {
            return 1_700_000_000_000L + 1000 * sequence;
        }
    }

    public record Result(String key, long sequence, long count) {}

    private static final Duration YEAR = Duration.ofDays(365);
    private static final Serializer<Event> EVENTS = Serializers.forRecord(Event.class);
    private static final JsonFormat<Result> RESULTS = JsonFormat.forClass(Result.class);
    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);
    private static final RollingState<Event> TOTALS =
            RollingState.builder("totals", Event::computeTimeMillis).setWindows(YEAR).addCount("events", event -> true).build();

    @Override
    public String getName() {
        return "DestinationJob";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        Map<String, String> options = new HashMap<>();
        arguments.forEach(argument -> options.put(argument.split("=", 2)[0], argument.split("=", 2)[1]));
        KafkaCluster kafka = KafkaCluster.builder(options.get("servers")).build();
        var builder = KafkaSource.builder(kafka, "input").setFormerPartitionCounts();
        if (options.containsKey("end-offsets")) {
            Map<Integer, Long> endOffsets = new HashMap<>();
            parseOffsets(options.get("end-offsets")).forEach(offset -> endOffsets.put(endOffsets.size(), offset));
            builder.endAtOffsets(endOffsets);
        }
        Source<Event> source = builder.build().decodeRecords(record -> new Event(
                new String(record.key(), StandardCharsets.UTF_8), Long.parseLong(new String(record.value(), StandardCharsets.UTF_8).split(":")[0])));
        if (options.containsKey("wrapped")) {
            source = new WrappedSource<>(source);
        }
        if (options.containsKey("history")) {
            source = HybridSource.create(createHistory(options), source, List.of(0L, 0L));
        }
        DataStream<Event> input = graph.readFrom("input", source);
        var events = input.withEventTime(Event::computeTimeMillis, Duration.ofSeconds(1)).keyBy(Event::createStateKey, Serializers.STRING, EVENTS);
        Path directory = Path.of(options.get("directory"));
        DataStream<Result> results = events.process("counter", new Counter());
        results.writeTo(createSink(kafka, "first"));
        results.writeTo(JsonLinesSink.create(directory.resolve("output"), "counts", RESULTS));
        results.writeTo(JsonLinesSink.create(directory.resolve("archive"), RESULTS).withRolling(1 << 20, Duration.ofSeconds(7)));
        if (options.containsKey("second-servers")) {
            KafkaCluster second = KafkaCluster.builder(options.get("second-servers")).setProperty("producer.max.block.ms", "4000")
                    .setProperty("producer.transaction.timeout.ms", "4000").build();
            for (String topic : options.get("second-topics").split(",")) {
                results.writeTo(createSink(second, topic));
            }
        }
        if (!options.containsKey("omits-windows")) {
            events.window(Windows.createTumbling(Duration.ofSeconds(10)), Event::computeTimeMillis).countRecords("windows")
                    .map(result -> new Result(result.key(), (result.window().getMaxTimeMillis() - 1_700_000_000_000L) / 1000, result.value()))
                    .writeTo(JsonLinesSink.create(directory.resolve("output"), "windows", RESULTS));
        }
        if (options.containsKey("backfill-offsets")) {
            var backfill = Backfill.builder(input, parseOffsets(options.get("backfill-offsets"))).setMaxRate(400);
            if (options.containsKey("history")) {
                backfill.setHistory(createHistory(options));
            }
            events.aggregateRolling("rolling", TOTALS, backfill.readRecords(TOTALS).keyBy(Event::createStateKey, Serializers.STRING, EVENTS),
                            (event, values) -> new Result(event.key(), event.sequence(), values.getCount("events", YEAR)))
                    .writeTo(JsonLinesSink.create(directory.resolve("output"), "rolling", RESULTS));
        }
    }

    private static Source<Event> createHistory(Map<String, String> options) {
        return TableSource.create(Path.of(options.get("history")), new CsvFormat(), Event.class);
    }

    private static List<Long> parseOffsets(String text) {
        return Arrays.stream(text.split(",")).map(Long::valueOf).toList();
    }

    private static Sink<Result> createSink(KafkaCluster kafka, String topic) {
        return KafkaSink.create(kafka, topic, (result, writer) -> {
            writer.writeKey(result.key());
            writer.writeValue(result.sequence() + "/" + result.count());
        });
    }

    /** Forwards only the methods that the Kafka source requires of a wrapper. */
    record WrappedSource<T>(Source<T> source) implements Source<T> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return source.discoverPartitions();
        }

        @Override
        public List<PartitionBoundary> discoverBoundaries(String identity, int partitionCount) {
            return source.discoverBoundaries(identity, partitionCount);
        }

        @Override
        public KeyMovement discoverKeyMovement() {
            return source.discoverKeyMovement();
        }

        @Override
        public void setAlignment(ReaderAlignment alignment) {
            source.setAlignment(alignment);
        }

        @Override
        public SourceReader<T> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            return source.openReader(partitions, wakeUp);
        }
    }

    static final class Counter implements KeyedFunction<String, Event, Result> {
        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT);
        }

        @Override
        public Callback<Result> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(COUNT);
            return context -> {
                long count = stored.getOrDefault(0L) + 1;
                context.put(COUNT, count);
                context.emit(new Result(event.key(), event.sequence(), count));
            };
        }
    }
}
