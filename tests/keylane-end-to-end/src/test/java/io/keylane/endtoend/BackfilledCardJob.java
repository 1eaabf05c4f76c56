package io.keylane.endtoend;

import io.keylane.api.Backfill;
import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** Has each card as a map key, and as the key of a backfilled operator. Its argument is the backfill's rate; 0 omits that operator. */
public final class BackfilledCardJob implements Job {
    static final String NAME = "backfilled-cards";
    static final String OPERATOR = "cards";
    static final String MAP_NAME = "merchants/seen";
    static final int CARD_COUNT = 20;
    static final int RECORD_COUNT = 200;

    private static final MapState<String, Long> SEEN = MapState.declare("seen", Serializers.STRING, Serializers.LONG);

    /** Cards have no long common prefix, which the store would compress. */
    static String selectCard(long offset) {
        return UUID.nameUUIDFromBytes(new byte[] {(byte) (offset % CARD_COUNT)}).toString();
    }

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        DataStream<Long> source = graph.readFrom("offsets", new OffsetSource(RECORD_COUNT));
        DataStream<Long> offsets = source.withEventTime(offset -> offset, Duration.ZERO);
        offsets.keyBy(offset -> offset % 3, Serializers.LONG, Serializers.LONG)
                .process("merchants", new CardRecorder());
        int backfillRate = Integer.parseInt(arguments.get(0));
        if (backfillRate > 0) {
            RollingState<Long> state = RollingState.<Long>builder("payments", offset -> offset)
                    .setWindows(Duration.ofHours(1))
                    .addCount("all", offset -> true)
                    .build();
            DataStream<Long> missed = Backfill.builder(source, List.of(0L))
                    .setMaxRate(backfillRate)
                    .readRecords(state);
            keyByCard(offsets).aggregateRolling(OPERATOR, state, keyByCard(missed), (offset, values) -> offset);
        }
    }

    private static KeyedStream<String, Long> keyByCard(DataStream<Long> offsets) {
        return offsets.keyBy(BackfilledCardJob::selectCard, Serializers.STRING, Serializers.LONG);
    }

    private record CardRecorder() implements KeyedFunction<Long, Long, Long> {
        @Override
        public List<State<?>> getStates() {
            return List.of(SEEN);
        }

        @Override
        public Callback<Long> processRecord(Long merchant, Long offset, StateReader reader) {
            return context -> context.put(SEEN, selectCard(offset), offset);
        }
    }
}
