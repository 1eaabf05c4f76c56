import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.files.JsonLinesSink;
import io.keylane.json.JsonFormat;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Adds each offset to two maps of one key, and clears both at each multiple of clear_interval. Map keys recur after 1.5 intervals.
 * Each record verifies an earlier offset, and those that closely follow a clear also the map's size. It has the output of ModelJob.
 */
public final class RepeatedClearJob implements Job {
    private static final MapState<String, Long> LARGE = MapState.declare("large", Serializers.STRING, Serializers.LONG);
    private static final MapState<Long, Long> SMALL = MapState.declare("small", Serializers.LONG, Serializers.LONG);

    @Override
    public String getName() {
        return "model";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        Map<String, String> options = new HashMap<>();
        arguments.forEach(argument -> options.put(argument.split("=", 2)[0], argument.split("=", 2)[1]));
        graph.readFrom("events", new ModelJob.GeneratedSource(Path.of(options.get("control_file")), 1))
                .keyBy(event -> 0L, Serializers.LONG, Serializers.forRecord(ModelJob.Event.class))
                .process("checker", new ClearFunction(Long.parseLong(options.get("clear_interval"))))
                .writeTo(JsonLinesSink.create(Path.of(options.get("output_directory")), JsonFormat.forClass(ModelJob.Result.class)));
    }

    record ClearFunction(long clearInterval) implements KeyedFunction<Long, ModelJob.Event, ModelJob.Result> {
        @Override
        public List<State<?>> getStates() {
            return List.of(LARGE, SMALL);
        }

        @Override
        public Callback<ModelJob.Result> processRecord(Long key, ModelJob.Event event, StateReader reader) {
            long offset = event.offset();
            long clearOffset = (offset - 1) / clearInterval * clearInterval;
            long readOffset = Math.max(0, offset - 1 - offset * 7919 % (clearInterval * 3 / 2));
            Long expectedValue = readOffset >= clearOffset && offset > 0 ? Long.valueOf(readOffset) : null;
            StateFuture<Long> large = reader.read(LARGE, createMapKey(readOffset));
            StateFuture<Long> small = reader.read(SMALL, readOffset);
            boolean readsAll = offset - clearOffset < 200 && offset % 20 == 1;
            StateFuture<List<Map.Entry<String, Long>>> entries = readsAll ? reader.readAll(LARGE) : null;
            return context -> {
                if (!Objects.equals(large.get(), expectedValue) || !Objects.equals(small.get(), expectedValue)
                        || (readsAll && entries.get().size() != offset - clearOffset)) {
                    context.emit(new ModelJob.Result("mismatch", 0, offset, "readOffset=%d large=%s small=%s size=%s"
                            .formatted(readOffset, large.get(), small.get(), readsAll ? entries.get().size() : null)));
                }
                if (offset % clearInterval == 0) {
                    context.put(LARGE, "written before the clear", -1L);
                    context.clear(SMALL);
                    context.clear(LARGE);
                }
                context.put(LARGE, createMapKey(offset), offset);
                context.put(SMALL, offset, offset);
                if (offset % 101 == 0) {
                    context.emit(new ModelJob.Result("sample", 0, offset, ""));
                }
            };
        }

        private String createMapKey(long offset) {
            return offset % (clearInterval * 3 / 2) + "x".repeat(8000);
        }
    }
}
