import io.keylane.api.*;
import io.keylane.api.broadcast.*;
import io.keylane.api.connector.*;
import io.keylane.api.function.*;
import io.keylane.api.rolling.*;
import io.keylane.api.serialization.*;
import io.keylane.api.state.*;
import io.keylane.files.*;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * Numbers the events of each key. An event's time is its sequence number in seconds. Arguments: the bootstrap servers, a directory, the delay of
 * each event in microseconds, and the sources in prefix notation: "files DIRECTORY", "topic NAME END_OFFSETS" ("-" for none), "finished COUNT",
 * "hybrid HISTORY LIVE START_OFFSETS", "wrapped SOURCE", or "pattern NAME REGEX". After them, "table SOURCE" declares a broadcast state, and
 * "backfill START_OFFSETS" a rolling count.
 */
public final class CompositeJob implements Job {
    public record Event(String key, long sequence) {
        long computeTimeMillis() {
            return 1_700_000_000_000L + 1000 * sequence;
        }
    }

    public record Result(String key, long sequence, long count, boolean late) {}

    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);
    private static final Duration YEAR = Duration.ofDays(365);
    private static final RollingState<Event> TOTALS =
            RollingState.builder("totals", Event::computeTimeMillis).setWindows(YEAR).addCount("events", event -> true).build();

    @Override
    public String getName() {
        return "CompositeJob";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        Deque<String> words = new ArrayDeque<>(arguments);
        KafkaCluster kafka = KafkaCluster.builder(words.pop()).build();
        Path directory = Path.of(words.pop());
        long delayNanos = 1000 * Long.parseLong(words.pop());
        DataStream<Event> events = null;
        DataStream<Event> missed = null;
        while (!words.isEmpty()) {
            DataStream<Event> input;
            if (words.peek().equals("table")) {
                words.pop();
                graph.broadcast("table", BroadcastSource.<String, Event>fromBounded(parseSource(kafka, directory, words), Event::key));
                continue;
            } else if (words.peek().equals("backfill")) {
                words.pop();
                missed = Backfill.builder(events, parseOffsets(words.pop())).readRecords(TOTALS);
                continue;
            } else if (words.peek().equals("pattern")) {
                words.pop();
                input = KafkaTopics.readTopics(graph, words.pop(), KafkaTopics.findTopics(kafka, Pattern.compile(words.pop())),
                        topic -> createTopicSource(kafka, topic, "-"));
            } else {
                input = graph.readFrom("input", parseSource(kafka, directory, words));
            }
            events = events == null ? input : events.union(input);
        }
        var keyedEvents = events.map(event -> {
                    LockSupport.parkNanos(delayNanos);
                    return event;
                })
                .withEventTime(Event::computeTimeMillis, Duration.ofSeconds(1), Duration.ofHours(1))
                .keyBy(event -> "state-" + event.key(), Serializers.STRING, Serializers.forRecord(Event.class));
        keyedEvents.process("counter", new Counter())
                .writeTo(JsonLinesSink.create(directory.resolve("output"), JsonFormat.forClass(Result.class)));
        if (missed != null) {
            keyedEvents.aggregateRolling("rolling", TOTALS, missed.keyBy(event -> "state-" + event.key(), Serializers.STRING, Serializers.forRecord(Event.class)),
                            (event, values) -> new Result(event.key(), event.sequence(), values.getCount("events", YEAR), false))
                    .writeTo(JsonLinesSink.create(directory.resolve("output"), "rolling", JsonFormat.forClass(Result.class)));
        }
    }

    private static Source<Event> parseSource(KafkaCluster kafka, Path directory, Deque<String> words) {
        return switch (words.pop()) {
            case "files" -> TableSource.create(directory.resolve(words.pop()), new CsvFormat(), Event.class);
            case "topic" -> createTopicSource(kafka, words.pop(), words.pop());
            case "finished" -> HybridSource.createFinishedHistory(Integer.parseInt(words.pop()));
            case "wrapped" -> new WrappedSource(parseSource(kafka, directory, words));
            default -> HybridSource.create(parseSource(kafka, directory, words), parseSource(kafka, directory, words), parseOffsets(words.pop()));
        };
    }

    private static Source<Event> createTopicSource(KafkaCluster kafka, String topic, String ends) {
        var builder = KafkaSource.builder(kafka, topic);
        if (!ends.equals("-")) {
            Map<Integer, Long> endOffsets = new HashMap<>();
            parseOffsets(ends).forEach(offset -> endOffsets.put(endOffsets.size(), offset));
            builder.endAtOffsets(endOffsets);
        }
        return builder.build().decodeRecords(record -> new Event(
                new String(record.key(), StandardCharsets.UTF_8), Long.parseLong(new String(record.value(), StandardCharsets.UTF_8).split(":")[0])));
    }

    private static List<Long> parseOffsets(String text) {
        return Arrays.stream(text.split(",")).map(Long::valueOf).toList();
    }

    record WrappedSource(Source<Event> source) implements Source<Event> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return source.discoverPartitions();
        }

        @Override
        public boolean isSequential() {
            return source.isSequential();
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
        public SourceReader<Event> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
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
                context.emit(new Result(event.key(), event.sequence(), count, context.getWatermark() >= event.computeTimeMillis()));
            };
        }
    }
}
