import io.keylane.api.*;
import io.keylane.api.function.*;
import io.keylane.api.rolling.*;
import io.keylane.api.serialization.*;
import io.keylane.api.state.*;
import io.keylane.api.temporal.*;
import io.keylane.api.window.*;
import io.keylane.files.*;
import io.keylane.json.JsonFormat;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs each event through several branches. It fails in the step that its field "step" names. Each branch has an output subdirectory, and "letters" gets
 * the dead letters of all. Arguments: the input and the output directory.
 */
public final class DeadLetterJob implements Job {
    public record Event(String key, long index, String step) {
        Event passStep(String name) {
            if (step.equals(name)) {
                throw new InvalidRecordException(name + "/" + index);
            }
            return this;
        }

        long computeTimeMillis() {
            return 1_700_000_000_000L + 10 * index;
        }
    }

    public record Result(String key, long index, String step, long count) {
        Result(Event event, long count) {
            this(event.key(), event.index(), event.step(), count);
        }

        Result passStep(String name) {
            new Event(key, index, step).passStep(name);
            return this;
        }
    }

    public record Letter(String branch, String message, int partition, long offset) {}

    private static final Duration DAY = Duration.ofDays(1);
    private static final Serializer<Event> EVENTS = Serializers.forRecord(Event.class);
    private static final JsonFormat<Result> RESULTS = JsonFormat.forClass(Result.class);
    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);
    private static final RollingState<Event> TOTALS = RollingState.builder("totals", Event::computeTimeMillis).setWindows(DAY)
            .addCount("events", event -> true).addCount("checked", event -> event.passStep("feature") != null).build();

    @Override
    public String getName() {
        return "DeadLetterJob";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        Path output = Path.of(arguments.get(1));
        SideOutput<DeadLetter> tag = new SideOutput<>("failed");
        DataStream<Event> events = graph.readFrom("events", JsonLinesSource.create(Path.of(arguments.get(0)), JsonFormat.forClass(Event.class)).withIndependentFiles())
                .map(event -> {
                    LockSupport.parkNanos(5_000_000);
                    return event.passStep("map");
                })
                .filter(event -> event.passStep("filter") != null)
                .withEventTime(event -> event.passStep("time").computeTimeMillis(), Duration.ZERO)
                .withDeadLetters(tag);
        writeLetters("source", events.getSideOutput(tag), output);

        Map<String, DataStream<Result>> branches = new TreeMap<>();
        branches.put("plain", events.keyBy(event -> event.step().equals("null-key") ? null : event.step().equals("long-key") ? "k".repeat(20_000) : event.passStep("key").key(),
                Serializers.STRING, EVENTS).withDeadLetters(tag).process("plain", new Counter("plain")));
        branches.put("ordered", events.keyBy(Event::key, Serializers.STRING, EVENTS).withDeadLetters(tag)
                .orderByEventTime(event -> event.passStep("order-time").computeTimeMillis()).process("ordered", new Counter("ordered")));
        branches.put("rolling", events.keyBy(Event::key, Serializers.STRING, EVENTS).withDeadLetters(tag)
                .aggregateRolling("rolling", TOTALS, (event, values) -> new Result(event.passStep("mapper"), values.getCount("events", DAY))));
        branches.forEach((name, results) -> {
            results.map(result -> result.passStep(name + "-map")).writeTo(JsonLinesSink.create(output, name, RESULTS));
            writeLetters(name, results.getSideOutput(tag), output);
        });
        for (String kind : List.of("tumbling", "sliding", "sessions")) {
            var windows = events.keyBy(Event::key, Serializers.STRING, EVENTS).withDeadLetters(tag)
                    .window(kind.equals("tumbling") ? Windows.createTumbling(Duration.ofSeconds(10)) : kind.equals("sliding")
                                    ? Windows.createSliding(Duration.ofSeconds(10), Duration.ofSeconds(5)) : Windows.createSessions(Duration.ofSeconds(1)),
                            event -> event.passStep("window-time").computeTimeMillis())
                    .countRecords(kind);
            windows.map(result -> new Result(result.key(), result.window().getMaxTimeMillis(), "", result.value())).writeTo(JsonLinesSink.create(output, kind, RESULTS));
            writeLetters(kind, windows.getSideOutput(tag), output);
        }
        var pairs = events.filter(event -> event.index() % 2 == 0).keyBy(event -> event.index() / 2, Serializers.LONG, EVENTS).withDeadLetters(tag)
                .joinWithin("join", events.filter(event -> event.index() % 2 == 1).keyBy(event -> event.index() / 2, Serializers.LONG, EVENTS).withDeadLetters(tag),
                        JoinInterval.create((Event event) -> event.passStep("join-time").computeTimeMillis(), (Event event) -> event.passStep("join-time").computeTimeMillis(),
                                Duration.ZERO, Duration.ofSeconds(1)),
                        (first, second) -> new Result(first, second.index()));
        pairs.writeTo(JsonLinesSink.create(output, "join", RESULTS));
        writeLetters("join", pairs.getSideOutput(tag), output);
        var matches = events.keyBy(Event::key, Serializers.STRING, EVENTS).withDeadLetters(tag).matchPattern("pattern",
                SequencePattern.<Event>builder(DAY).addSteps(3, event -> event.passStep("predicate") != null).build(), Event::computeTimeMillis);
        matches.map(match -> new Result(match.get(0), match.get(2).index())).writeTo(JsonLinesSink.create(output, "pattern", RESULTS));
        writeLetters("pattern", matches.getSideOutput(tag), output);
    }

    private static void writeLetters(String branch, DataStream<DeadLetter> letters, Path output) {
        letters.map(letter -> new Letter(branch, String.valueOf(letter.exception().getMessage()), letter.partition(), letter.offset()))
                .writeTo(JsonLinesSink.create(output, "letters", JsonFormat.forClass(Letter.class)));
    }

    record Counter(String name) implements KeyedFunction<String, Event, Result> {
        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT);
        }

        @Override
        public Callback<Result> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(COUNT);
            event.passStep(name + "-body");
            return context -> {
                long count = stored.getOrDefault(0L) + 1;
                context.put(COUNT, count);
                context.emit(new Result(event, count));
                event.passStep(name + "-callback");
                context.continueWith(next -> event.passStep(name + "-continuation"));
            };
        }
    }
}
