package io.keylane.endtoend;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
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
import java.util.function.UnaryOperator;

/**
 * A job without Kafka that has each kind of state. Its arguments are the version of its state's record and the number of
 * records, which arrive at 20,000 per second. Half of them have one key.
 */
public final class AccountJob implements Job {
    static final String NAME = "<img src=x>accounts";
    static final String OPERATOR = "ledger";
    static final String HOT_KEY = "<b>4111111111114242</b>";

    private static final int KEY_COUNT = 50;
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
}
