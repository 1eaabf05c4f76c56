import io.keylane.api.*;
import io.keylane.api.connector.*;
import io.keylane.api.function.*;
import io.keylane.api.function.Timer;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.serialization.*;
import io.keylane.api.state.*;
import io.keylane.api.temporal.*;
import io.keylane.api.window.*;
import io.keylane.files.JsonLinesSource;
import io.keylane.kafka.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.stream.*;

/**
 * Ordering, a join, panes, sessions, a pattern and rolling state. With shape=chained, they form a chain of depth 5; otherwise each reads the sources.
 * Without late records, the output depends only on the input. temporal_model.py computes it. Type 0 only moves the watermark; type 2 has a unique time.
 */
public final class TemporalJob extends EventJob {
    static final long MODULUS = 1_000_003;
    static final Duration ROLLING_WINDOW = Duration.ofSeconds(40);

    void defineOperators(JobGraph graph, KafkaCluster kafka, Map<String, String> options) {
        boolean isChained = options.get("shape").equals("chained");
        String topicPrefix = options.getOrDefault("topic-prefix", "");
        Source<Event> source = createInput(kafka, topicPrefix + "input", options.get("input-ends"));
        if (options.containsKey("history")) {
            source = HybridSource.create(JsonLinesSource.create(Path.of(options.get("history")), EVENT_FORMAT), source, parseLongs(options.get("offsets")));
        }
        if (options.containsKey("drift")) graph.setMaxWatermarkDrift(Duration.ofMillis(Long.parseLong(options.get("drift"))));
        DataStream<Event> topic = graph.readFrom("input", source);
        DataStream<Event> input = addEventTime(topic);
        DataStream<Event> second = addEventTime(graph.readFrom("second", createInput(kafka, topicPrefix + "second", options.get("second-ends"))));
        DataStream<Event> ordered = writeEvents(kafka, "ordered", keyEvents(input, Event::key).orderByEventTime(Event::time).process("ordered", new Digest()));
        DataStream<Event> base = isChained ? ordered : input;
        DataStream<Event> pairs = writeEvents(kafka, "join", groupEvents(base, 211).joinWithin("join", groupEvents(second, 211),
                JoinInterval.create(Event::time, Event::time, Duration.ofMillis(-200), Duration.ofMillis(300)),
                (first, other) -> new Event(first.id() * 7 + other.id(), "pair", Math.max(first.time(), other.time()), (first.value() * 31 + other.value()) % MODULUS, 1)));
        DataStream<Event> panes = writeEvents(kafka, "panes", groupEvents(isChained ? pairs : input, 13)
                .window(Windows.createSliding(Duration.ofMillis(2050), Duration.ofMillis(200)), Event::time)
                .aggregate("panes", new Sum(), Serializers.LONG).map(result -> createResult(result.key(), result.window(), result.value())));
        DataStream<Event> sessions = writeEvents(kafka, "sessions", groupEvents(isChained ? panes.union(second) : second, 37).orderByEventTime(Event::time)
                .window(Windows.createSessions(Duration.ofMillis(150)), Event::time)
                .<Event>process("sessions", (key, window, records, output) -> output.emit(createResult(key, window, records.stream().mapToLong(Event::value).sum()))));
        SequencePattern<Event> pattern = SequencePattern.<Event>builder(Duration.ofMillis(900)).addSteps(2, event -> event.value() % 3 == 0)
                .excludeRecords(event -> event.value() % 7 == 0).addStep(event -> event.value() % 3 == 1).build();
        DataStream<Event> matches = writeEvents(kafka, "pattern", groupEvents(base.filter(event -> event.type() == 2), 17).matchPattern("pattern", pattern, Event::time)
                .map(match -> new Event(match.get(2).id(), "match", match.get(2).time(), match.get(0).id() + match.get(1).id(), 1)));
        if (isChained) writeEvents(kafka, "last", groupEvents(sessions.union(matches), 29).orderByEventTime(Event::time).process("last", new Digest()));
        if (options.containsKey("rolling")) {
            RollingState<Event> state = RollingState.builder("features", Event::time).setWindows(ROLLING_WINDOW).setAllowedLateness(Duration.ofSeconds(1))
                    .addStatistics("value", Event::value).build();
            Backfill<Event> backfill = Backfill.builder(topic, parseLongs(options.get("rolling"))).setMaxRate(Integer.parseInt(options.get("backfill-rate")));
            if (options.containsKey("history")) backfill.setHistory(JsonLinesSource.create(Path.of(options.get("history")), EVENT_FORMAT));
            DataStream<Event> missed = backfill.readRecords(state);
            writeEvents(kafka, "rolling", keyEvents(input, Event::key).aggregateRolling("rolling", state, keyEvents(missed.filter(event -> event.type() > 0), Event::key),
                    (event, values) -> new Event(event.id(), event.key(), event.time(), values.isComplete() ? values.getStatistics("value", ROLLING_WINDOW).sum() : -1, 1)));
        }
    }

    static List<Long> parseLongs(String text) { return Stream.of(text.split(",")).map(Long::valueOf).toList(); }

    static Source<Event> createInput(KafkaCluster kafka, String topic, String ends) {
        if (ends == null) return createSource(kafka, topic);
        List<Long> offsets = parseLongs(ends);
        return KafkaSource.builder(kafka, topic).setFormerPartitionCounts()
                .endAtOffsets(IntStream.range(0, offsets.size()).boxed().collect(Collectors.toMap(index -> index, offsets::get))).build().decodeValues(EVENT_FORMAT);
    }

    static DataStream<Event> addEventTime(DataStream<Event> events) {
        return events.withEventTime(Event::time, Duration.ofMillis(500)).filter(event -> event.type() > 0);
    }

    static KeyedStream<String, Event> groupEvents(DataStream<Event> events, int keyCount) {
        return keyEvents(events, event -> "g" + Math.floorMod(event.id(), keyCount));
    }

    static Event createResult(String key, Window window, long sum) {
        return new Event(window.startMillis() / 10 + Long.parseLong(key.substring(1)), key, window.getMaxTimeMillis(), sum % MODULUS, 1);
    }

    static final class Sum implements MergeableFunction<Event, Long, Long> {
        public Long createAccumulator() { return 0L; }
        public Long add(Event event, Long sum) { return sum + event.value(); }
        public Long getResult(Long sum) { return sum; }
        public Long merge(Long first, Long second) { return first + second; }
    }

    /** Emits each record with the sum of its key's values up to an earlier time, and for every fifth, 700 ms later, the sum up to and including that time. */
    static final class Digest implements KeyedFunction<String, Event, Event> {
        record Sums(long time, long earlierSum, long sum) {}

        static final ValueState<Sums> SUMS = ValueState.declare("sums", Serializers.forRecord(Sums.class));

        public List<State<?>> getStates() { return List.of(SUMS); }

        public Callback<Event> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Sums> stored = reader.read(SUMS);
            return context -> {
                Sums sums = stored.getOrDefault(new Sums(Long.MIN_VALUE, 0, 0));
                long earlierSum = event.time() == sums.time() ? sums.earlierSum() : sums.sum();
                context.put(SUMS, new Sums(event.time(), earlierSum, sums.sum() + event.value()));
                context.emit(new Event(event.id(), key, event.time(), (earlierSum + event.value()) % MODULUS, event.type()));
                if (event.id() % 5 == 0) context.setTimer(event.time() + 700, Long.toString(event.id()));
            };
        }

        public Callback<Event> processTimer(String key, Timer timer, StateReader reader) {
            StateFuture<Sums> stored = reader.read(SUMS);
            return context -> context.emit(new Event(Long.parseLong(timer.tag()) + 1_000_000_000, key, timer.timeMillis(), stored.get().sum() % MODULUS, 1));
        }
    }
}
