package io.keylane.endtoend;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.util.List;

/** A user's own job, outside the distribution: counts the numbers below {@link #RECORD_COUNT} by remainder. */
public final class CountingJob implements Job {
    static final long RECORD_COUNT = 10_000;
    static final long KEY_COUNT = 100;
    static final long TIMER_MILLIS = 1_000_000;

    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);

    @Override
    public String getName() {
        return "counting";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        graph.readFrom("numbers", new NumberSource())
                .keyBy(number -> number % KEY_COUNT, Serializers.LONG, Serializers.LONG)
                .process("counter", new Counter());
    }

    private static final class Counter implements KeyedFunction<Long, Long, Long> {
        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT);
        }

        @Override
        public Callback<Long> processRecord(Long key, Long record, StateReader reader) {
            StateFuture<Long> count = reader.read(COUNT);
            return context -> {
                context.put(COUNT, count.getOrDefault(0L) + 1);
                context.setTimer(TIMER_MILLIS, "pending");
            };
        }
    }

    private static final class NumberSource implements Source<Long> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of(new PartitionOffset(0, "numbers", 0));
        }

        @Override
        public SourceReader<Long> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            return new SourceReader<>() {
                private long offset =
                        partitions.isEmpty() ? RECORD_COUNT : partitions.get(0).offset();

                @Override
                public int pollRecords(SourceOutput<Long> output, int maxRecordCount) {
                    int recordCount = 0;
                    for (; recordCount < maxRecordCount && offset < RECORD_COUNT; recordCount++, offset++) {
                        output.emitRecord(0, offset, offset);
                    }
                    return recordCount;
                }

                @Override
                public void close() {}
            };
        }
    }
}
