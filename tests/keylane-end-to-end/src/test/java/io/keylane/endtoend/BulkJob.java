package io.keylane.endtoend;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import java.util.List;
import java.util.Random;

/** Stores 1 KiB of incompressible bytes under each offset. Its argument is the number of records. */
public final class BulkJob implements Job, KeyedFunction<Long, Long, Long> {
    static final String NAME = "bulk";
    static final String OPERATOR = "values";
    private static final ValueState<byte[]> VALUE = ValueState.declare("value", Serializers.BYTES);

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        graph.readFrom("offsets", new OffsetSource(Long.parseLong(arguments.get(0))))
                .keyBy(offset -> offset, Serializers.LONG, Serializers.LONG)
                .process(OPERATOR, this);
    }

    @Override
    public List<State<?>> getStates() {
        return List.of(VALUE);
    }

    @Override
    public Callback<Long> processRecord(Long key, Long offset, StateReader reader) {
        byte[] value = new byte[1024];
        new Random(offset).nextBytes(value);
        return context -> context.put(VALUE, value);
    }
}
