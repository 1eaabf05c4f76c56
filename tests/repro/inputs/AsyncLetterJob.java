import io.keylane.api.*;
import io.keylane.api.function.*;
import io.keylane.api.serialization.*;
import io.keylane.api.state.*;
import io.keylane.files.*;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.*;

/**
 * Each record "INDEX/STEP" of the topic "input" has three results: of itself, of a call and of a timer. It fails in the step that it names.
 * The results go to a directory and to the topic "output", and the dead letters to "letters". Arguments: the bootstrap servers and that directory.
 */
public final class AsyncLetterJob implements Job {
    public record Event(String key, long index, String step) {
        void passStep(String name) {
            if (step.equals(name)) {
                throw new InvalidRecordException(name + "/" + index);
            }
        }
    }

    public record Result(String kind, Event event, long count) {}

    private static final ValueState<Long> RECORDS = ValueState.declare("records", Serializers.LONG);
    private static final ValueState<Long> TIMERS = ValueState.declare("timers", Serializers.LONG);

    @Override
    public String getName() {
        return "AsyncLetterJob";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        KafkaCluster kafka = KafkaCluster.builder(arguments.get(0)).build();
        SideOutput<DeadLetter> tag = new SideOutput<>("failed");
        DataStream<Result> results = graph.readFrom("input", KafkaSource.builder(kafka, "input").setFormerPartitionCounts().build().decodeRecords(record -> {
                    String[] words = new String(record.value(), StandardCharsets.UTF_8).split("/");
                    return new Event(new String(record.key(), StandardCharsets.UTF_8), Long.parseLong(words[0]), words[1]);
                }))
                .keyBy(event -> "state-" + event.key(), Serializers.STRING, Serializers.forRecord(Event.class))
                .withDeadLetters(tag)
                .process("counter", new Counter());
        results.writeTo(JsonLinesSink.create(Path.of(arguments.get(1)), JsonFormat.forClass(Result.class)));
        results.writeTo(KafkaSink.create(kafka, "output", (result, writer) -> {
            writer.writeKey(result.event().key());
            writer.addHeader("kind", result.kind());
            result.event().passStep(result.kind() + "-encoder");
            String padding = result.event().step().equals(result.kind() + "-size") ? ":" + "x".repeat(20_000) : "";
            writer.writeValue(result.kind() + "/" + result.event().index() + "/" + result.count() + padding);
        }));
        results.getSideOutput(tag).writeTo(KafkaSink.create(kafka, "letters", (letter, writer) -> writer.writeValue(letter.partition() + "/" + letter.offset())));
    }

    static final class Counter implements KeyedFunction<String, Event, Result> {
        private final AsyncCall<Long, Long> call = new AsyncCall<>("service",
                index -> CompletableFuture.supplyAsync(() -> index, CompletableFuture.delayedExecutor(index % 7, TimeUnit.MILLISECONDS)), Duration.ofSeconds(30), 64);

        @Override
        public List<State<?>> getStates() {
            return List.of(RECORDS, TIMERS);
        }

        @Override
        public Callback<Result> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(RECORDS);
            return context -> {
                long count = stored.getOrDefault(0L) + 1;
                context.put(RECORDS, count);
                context.emit(new Result("record", event, count));
                context.emitAsync(call, event.index(), (response, output) -> {
                    output.emit(new Result("call", event, response.get()));
                    event.passStep("handler");
                });
                context.setProcessingTimer(context.getProcessingTime() + 300, event.index() + "/" + event.step());
                CallFuture<Long> response = context.callAsync(call, event.index());
                context.continueWith(next -> {
                    response.get();
                    event.passStep("continuation");
                });
            };
        }

        @Override
        public Callback<Result> processTimer(String key, Timer timer, StateReader reader) {
            Event event = new Event(key.substring("state-".length()), Long.parseLong(timer.tag().split("/")[0]), timer.tag().split("/")[1]);
            StateFuture<Long> stored = reader.read(TIMERS);
            return context -> {
                long count = stored.getOrDefault(0L) + 1;
                context.put(TIMERS, count);
                context.emit(new Result("timer", event, count));
                event.passStep("timer");
            };
        }
    }
}
