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

/**
 * Adds one entry per record to the map of one key, and clears it at clear_offset. Each later sample compares the map's size and its
 * last entry before the clear. It has the output of ModelJob.
 */
public final class ClearJob implements Job {
    private static final MapState<String, Long> MAP = MapState.declare("map", Serializers.STRING, Serializers.LONG);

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
                .process("checker", new ClearFunction(Long.parseLong(options.get("clear_offset"))))
                .writeTo(JsonLinesSink.create(Path.of(options.get("output_directory")), JsonFormat.forClass(ModelJob.Result.class)));
    }

    record ClearFunction(long clearOffset) implements KeyedFunction<Long, ModelJob.Event, ModelJob.Result> {
        @Override
        public List<State<?>> getStates() {
            return List.of(MAP);
        }

        @Override
        public Callback<ModelJob.Result> processRecord(Long key, ModelJob.Event event, StateReader reader) {
            boolean isSample = event.offset() % 101 == 0;
            boolean isChecked = isSample && event.offset() > clearOffset;
            StateFuture<List<Map.Entry<String, Long>>> entries = isChecked ? reader.readAll(MAP) : null;
            StateFuture<Long> cleared = isChecked ? reader.read(MAP, createMapKey(clearOffset - 1)) : null;
            return context -> {
                if (isChecked && (entries.get().size() != event.offset() - clearOffset || cleared.get() != null)) {
                    context.emit(new ModelJob.Result("mismatch", 0, event.offset(), "size=" + entries.get().size() + " cleared=" + cleared.get()));
                }
                if (event.offset() == clearOffset) {
                    context.clear(MAP);
                }
                context.put(MAP, createMapKey(event.offset()), event.offset());
                if (isSample) {
                    context.emit(new ModelJob.Result("sample", 0, event.offset(), ""));
                }
            };
        }

        private static String createMapKey(long offset) {
            return "x".repeat(2000) + offset;
        }
    }
}
