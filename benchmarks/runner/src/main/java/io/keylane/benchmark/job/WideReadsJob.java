package io.keylane.benchmark.job;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.examples.fraud.FraudJob;
import io.keylane.examples.fraud.card.Score;
import io.keylane.examples.fraud.payment.Payment;
import java.util.List;
import java.util.stream.Stream;

/**
 * The fraud job, except that each payment also waits for entries that do not exist. At a latency of 6 ms, the fraud
 * job's own reads are too few to keep 10,000 of them in flight.
 */
public final class WideReadsJob implements Job {
    public static final String NAME = "wide-reads";

    private static final int EXTRA_READ_COUNT = 24;
    private static final MapState<Integer, Long> FEATURES =
            MapState.declare("features", Serializers.INTEGER, Serializers.LONG);

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        new FraudJob(FeatureLookup::new).defineGraph(graph, arguments);
    }

    private record FeatureLookup(KeyedFunction<String, Payment, Score> delegate)
            implements KeyedFunction<String, Payment, Score> {
        @Override
        public List<State<?>> getStates() {
            return Stream.concat(delegate.getStates().stream(), Stream.<State<?>>of(FEATURES))
                    .toList();
        }

        @Override
        public Callback<Score> processRecord(String cardId, Payment payment, StateReader reader) {
            for (int index = 0; index < EXTRA_READ_COUNT; index++) {
                reader.read(FEATURES, index);
            }
            return delegate.processRecord(cardId, payment, reader);
        }

        @Override
        public Callback<Score> processTimer(String cardId, Timer timer, StateReader reader) {
            return delegate.processTimer(cardId, timer, reader);
        }
    }
}
