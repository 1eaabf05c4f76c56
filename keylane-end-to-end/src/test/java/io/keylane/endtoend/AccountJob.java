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
import io.keylane.api.state.ListState;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * A job without Kafka that has each kind of state. Its arguments are the version of its state's record and the number of
 * records, which arrive at 20,000 per second. Half of them have one key.
 */
public final class AccountJob implements Job {
    static final String NAME = "<img src=x>accounts";
    static final String OPERATOR = "ledger";
    static final String HOT_KEY = "<b>4111111111114242</b>";

    private static final int KEY_COUNT = 50;
    private static final int RECORDS_PER_TICK = 200;
    private static final long TICK_MILLIS = 10;
    private static final long FAR_FUTURE_MILLIS = 4_000_000_000_000L;

    private static final MapState<Long, String> NOTES = MapState.declare("notes", Serializers.LONG, Serializers.STRING);
    private static final ListState<Long> FIRST_OFFSETS = ListState.declare("first-offsets", Serializers.LONG);

    record Original(long count) {}

    record Extended(String owner, long count) {}

    record Retyped(String count) {}

    /** Returns the key of {@code offset}. Keys have no long common prefix, which the store would compress. */
    static String selectKey(long offset) {
        return offset % 2 == 0
                ? HOT_KEY
                : UUID.nameUUIDFromBytes(new byte[] {(byte) (offset % KEY_COUNT)})
                        .toString();
    }

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        Ledger<?> ledger =
                switch (arguments.get(0)) {
                    case "original" ->
                        createLedger(Original.class, stored -> new Original(stored == null ? 1 : stored.count() + 1));
                    case "extended" ->
                        createLedger(
                                Extended.class, stored -> new Extended("new", stored == null ? 1 : stored.count() + 1));
                    default -> createLedger(Retyped.class, stored -> new Retyped(""));
                };
        graph.readFrom("offsets", new OffsetSource(Long.parseLong(arguments.get(1))))
                .withEventTime(offset -> offset / 20, Duration.ZERO)
                .keyBy(AccountJob::selectKey, Serializers.STRING, Serializers.LONG)
                .process(OPERATOR, ledger);
    }

    private static <V extends Record> Ledger<V> createLedger(Class<V> recordClass, UnaryOperator<V> update) {
        return new Ledger<>(ValueState.declare("account", Serializers.forRecord(recordClass)), update);
    }

    private record Ledger<V>(ValueState<V> account, UnaryOperator<V> update)
            implements KeyedFunction<String, Long, Long> {
        @Override
        public List<State<?>> getStates() {
            return List.of(account, NOTES, FIRST_OFFSETS);
        }

        @Override
        public Callback<Long> processRecord(String key, Long offset, StateReader reader) {
            StateFuture<V> stored = reader.read(account);
            return context -> {
                context.put(account, update.apply(stored.get()));
                context.put(NOTES, offset % 3, "é of " + key);
                if (offset < 3 * KEY_COUNT) {
                    context.append(FIRST_OFFSETS, offset);
                    context.setTimer(FAR_FUTURE_MILLIS, "review");
                    context.setProcessingTimer(FAR_FUTURE_MILLIS, "audit");
                }
            };
        }
    }

    private record OffsetSource(long endOffset) implements Source<Long> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of(new PartitionOffset(0, "offsets", 0));
        }

        @Override
        public SourceReader<Long> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
            AtomicLong availableOffset = new AtomicLong(partitions.get(0).offset());
            Runnable tick = () -> {
                availableOffset.updateAndGet(offset -> Math.min(endOffset, offset + RECORDS_PER_TICK));
                wakeUp.run();
            };
            var unused = clock.scheduleAtFixedRate(tick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
            return new SourceReader<>() {
                private long nextOffset = partitions.get(0).offset();

                @Override
                public int pollRecords(SourceOutput<Long> output, int maxRecordCount) {
                    int recordCount = (int) Math.max(0, Math.min(maxRecordCount, availableOffset.get() - nextOffset));
                    LongStream.range(nextOffset, nextOffset + recordCount)
                            .forEach(offset -> output.emitRecord(0, offset, offset));
                    nextOffset += recordCount;
                    return recordCount;
                }

                @Override
                public void close() {
                    clock.shutdownNow();
                }
            };
        }
    }
}
