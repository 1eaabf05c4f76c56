import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.files.JsonLinesSink;
import io.keylane.json.JsonFormat;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs cheap records, and bursts of records with seeded sequences of expensive steps. It compares each read with the key's head, and
 * has the output of ModelJob. Further arguments: seed, steps (letters of {@code runStep}), burst_interval and burst_length (offsets),
 * entry_count, read_count and call_millis.
 */
public final class BurstJob implements Job {
    public record Head(long offset, int entryCount, int valueBytes) {}

    private static final ValueState<Head> HEAD = ValueState.declare("head", Serializers.forRecord(Head.class));
    private static final ValueState<byte[]> VALUE = ValueState.declare("value", Serializers.BYTES);
    private static final MapState<Integer, Integer> MAP = MapState.declare("map", Serializers.INTEGER, Serializers.INTEGER);
    private static final AsyncCall<Long, Long> CALL = new AsyncCall<>(
            "call", millis -> new CompletableFuture<Long>().completeOnTimeout(millis, millis, TimeUnit.MILLISECONDS), Duration.ofMinutes(5), 64);

    @Override
    public String getName() {
        return "model";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        Map<String, String> options = new HashMap<>();
        arguments.forEach(argument -> options.put(argument.split("=", 2)[0], argument.split("=", 2)[1]));
        BurstFunction function = new BurstFunction(options);
        graph.readFrom("events", new ModelJob.GeneratedSource(Path.of(options.get("control_file")), function.getOption("partition_count")))
                .keyBy(event -> event.offset() % function.getOption("key_count") * 64 + event.partition(), Serializers.LONG, Serializers.forRecord(ModelJob.Event.class))
                .process("checker", function)
                .writeTo(JsonLinesSink.create(Path.of(options.get("output_directory")), JsonFormat.forClass(ModelJob.Result.class)));
    }

    record BurstFunction(Map<String, String> options) implements KeyedFunction<Long, ModelJob.Event, ModelJob.Result> {
        int getOption(String name) {
            return Integer.parseInt(options.get(name));
        }

        @Override
        public List<State<?>> getStates() {
            return List.of(HEAD, VALUE, MAP);
        }

        @Override
        public Callback<ModelJob.Result> processRecord(Long key, ModelJob.Event event, StateReader reader) {
            StateFuture<Head> future = reader.read(HEAD);
            return context -> {
                long previousOffset = event.offset() - getOption("key_count");
                Head head = future.getOrDefault(new Head(Math.min(-1, previousOffset), 0, 0));
                checkValue(context, event, "offset", previousOffset, head.offset());
                SplittableRandom random = new SplittableRandom(ModelJob.computeHash(key, event.offset(), getOption("seed")));
                boolean isBurst = event.offset() % getOption("burst_interval") >= getOption("burst_interval") - getOption("burst_length");
                runStep(context, event, head, random, isBurst ? 1 + random.nextInt(3) : 0);
            };
        }

        private void runStep(KeyContext<ModelJob.Result> context, ModelJob.Event event, Head head, SplittableRandom random, int stepCount) {
            if (stepCount == 0) {
                context.put(HEAD, new Head(event.offset(), head.entryCount(), head.valueBytes()));
                if (event.offset() % 101 == 0) {
                    context.emit(new ModelJob.Result("sample", event.partition(), event.offset(), ""));
                }
                return;
            }
            Head nextHead = head;
            Callback<ModelJob.Result> check = unused -> {};
            switch (options.get("steps").charAt(random.nextInt(options.get("steps").length()))) {
                case 'f' -> { // Fills the map.
                    nextHead = new Head(head.offset(), Math.max(head.entryCount(), random.nextInt(getOption("entry_count"))), head.valueBytes());
                    for (int index = head.entryCount(); index < nextHead.entryCount(); index++) {
                        context.put(MAP, index, index);
                    }
                }
                case 'x' -> { // Clears the map.
                    nextHead = new Head(head.offset(), 0, head.valueBytes());
                    context.clear(MAP);
                }
                case 'p' -> { // Reads many single entries.
                    List<StateFuture<Integer>> reads = new ArrayList<>();
                    int readCount = random.nextInt(getOption("read_count"));
                    for (int index = 0; index < readCount; index++) {
                        reads.add(context.read(MAP, index));
                    }
                    check = next -> checkValue(next, event, "present entries", Math.min(readCount, head.entryCount()),
                            reads.stream().filter(read -> read.get() != null).count());
                }
                case 's' -> { // Scans the map.
                    StateFuture<List<Map.Entry<Integer, Integer>>> entries = context.readAll(MAP);
                    check = next -> checkValue(next, event, "scanned entries", head.entryCount(), entries.get().size());
                }
                case 'w' -> { // Writes a large value.
                    nextHead = new Head(head.offset(), head.entryCount(), random.nextInt(getOption("value_bytes")));
                    context.put(VALUE, new byte[nextHead.valueBytes()]);
                }
                case 'r' -> { // Reads the large value.
                    StateFuture<byte[]> value = context.read(VALUE);
                    check = next -> checkValue(next, event, "value bytes", head.valueBytes(), value.getOrDefault(new byte[0]).length);
                }
                default -> context.callAsync(CALL, (long) random.nextInt(getOption("call_millis")));
            }
            Head finalHead = nextHead;
            Callback<ModelJob.Result> finalCheck = check;
            context.continueWith(next -> {
                finalCheck.run(next);
                runStep(next, event, finalHead, random, stepCount - 1);
            });
        }

        private static void checkValue(KeyContext<ModelJob.Result> context, ModelJob.Event event, String name, long expected, long actual) {
            if (expected != actual) {
                context.emit(new ModelJob.Result("mismatch", event.partition(), event.offset(), name + "=" + actual + ", expected " + expected));
            }
        }
    }
}
