package io.keylane.benchmark.job;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.examples.fraud.FraudJob;
import io.keylane.examples.fraud.card.Score;
import io.keylane.examples.fraud.payment.Payment;
import java.util.ArrayList;
import java.util.List;

/**
 * The fraud job, except that the card operator requests its state only after the card's account has been read. The
 * engine therefore cannot prefetch that state, while the output stays the one that the checker verifies.
 */
public final class DependentReadsJob implements Job {
    public static final String NAME = "dependent-reads";

    private static final ValueState<String> ACCOUNT_ID = ValueState.declare("account-id", Serializers.STRING);

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        new FraudJob(AccountLookup::new).defineGraph(graph, arguments);
    }

    private record AccountLookup(KeyedFunction<String, Payment, Score> delegate)
            implements KeyedFunction<String, Payment, Score> {
        @Override
        public List<State<?>> getStates() {
            List<State<?>> states = new ArrayList<>(delegate.getStates());
            states.add(ACCOUNT_ID);
            return states;
        }

        @Override
        public Callback<Score> processRecord(String cardId, Payment payment, StateReader reader) {
            StateFuture<String> accountId = reader.read(ACCOUNT_ID);
            return context -> {
                if (accountId.get() == null) {
                    context.put(ACCOUNT_ID, payment.eventId());
                }
                context.continueWith(delegate.processRecord(cardId, payment, context));
            };
        }

        @Override
        public Callback<Score> processTimer(String cardId, Timer timer, StateReader reader) {
            return delegate.processTimer(cardId, timer, reader);
        }
    }
}
