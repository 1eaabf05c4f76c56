package io.keylane.benchmark.job;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.state.State;
import io.keylane.examples.fraud.FraudJob;
import io.keylane.examples.fraud.card.Score;
import io.keylane.examples.fraud.payment.Payment;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The fraud job, except that each score passes through a model that returns it after 10 ms. The checker therefore detects a
 * response that is lost, repeated, or out of its card's order.
 */
public final class ModelCallsJob implements Job {
    public static final String NAME = "model-calls";

    private static final long MODEL_MILLIS = 10;
    private static final AsyncCall<Score, Score> MODEL = AsyncCall.createBatched(
            "model",
            scores ->
                    new CompletableFuture<List<Score>>().completeOnTimeout(scores, MODEL_MILLIS, TimeUnit.MILLISECONDS),
            Duration.ofSeconds(2),
            32,
            128,
            Duration.ofMillis(2));

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        new FraudJob(ModelScoring::new).defineGraph(graph, arguments);
    }

    private static final class ModelScoring implements KeyedFunction<String, Payment, Score> {
        private final KeyedFunction<String, Payment, Score> delegate;
        private @Nullable KeyContext<Score> engineContext;
        private @Nullable KeyContext<Score> callingContext;

        ModelScoring(KeyedFunction<String, Payment, Score> delegate) {
            this.delegate = delegate;
        }

        @Override
        public List<State<?>> getStates() {
            return delegate.getStates();
        }

        @Override
        public Callback<Score> processRecord(String cardId, Payment payment, StateReader reader) {
            return redirectScores(delegate.processRecord(cardId, payment, reader));
        }

        @Override
        public Callback<Score> processTimer(String cardId, Timer timer, StateReader reader) {
            return delegate.processTimer(cardId, timer, reader);
        }

        @SuppressWarnings("ReferenceEquality") // A task passes the same context to all callbacks.
        private Callback<Score> redirectScores(Callback<Score> callback) {
            return context -> {
                if (context != engineContext) {
                    engineContext = context;
                    callingContext = createCallingContext(context);
                }
                callback.run(Objects.requireNonNull(callingContext));
            };
        }

        @SuppressWarnings("unchecked") // The proxy passes all calls to a context of the same type.
        private KeyContext<Score> createCallingContext(KeyContext<Score> context) {
            return (KeyContext<Score>) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {KeyContext.class}, (proxy, method, arguments) -> {
                        if (method.getName().equals("emit") && arguments.length == 1) {
                            context.emitAsync(
                                    MODEL, (Score) arguments[0], (result, output) -> output.emit(result.get()));
                            return null;
                        } else if (method.getName().equals("continueWith")) {
                            arguments[0] = redirectScores((Callback<Score>) arguments[0]);
                        }
                        try {
                            return method.invoke(context, arguments);
                        } catch (InvocationTargetException exception) {
                            throw Objects.requireNonNull(exception.getCause());
                        }
                    });
        }
    }
}
