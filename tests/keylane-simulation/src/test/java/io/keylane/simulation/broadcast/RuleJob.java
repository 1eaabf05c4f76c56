package io.keylane.simulation.broadcast;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.broadcast.BroadcastReadException;
import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.Source;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.engine.model.EncodingSink;
import java.util.List;

/** Decides on each payment with one rule, which its body reads, and with all rules, which its callback reads. */
record RuleJob(
        Source<Payment> payments, BroadcastSource<?, String, String> rules, Destination destination, boolean isChained)
        implements Job {
    static final String NAME = "rules";
    static final String REFUSED = "refused";

    /** The body reads an earlier time than the callback, so that both may wait. */
    static final long RULE_AGE_MILLIS = 100;

    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);

    /** {@code sequence} counts the payments of {@code card}. */
    public record Payment(String card, long sequence, String ruleKey, long timeMillis, String decision) {
        Payment withDecision(long count, String newDecision) {
            return new Payment(card, count, ruleKey, timeMillis, decision + newDecision);
        }

        String formatLine() {
            return "%s %d %s".formatted(card, sequence, decision);
        }
    }

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        var function = new DecisionFunction(graph.broadcast("rules", rules));
        DataStream<Payment> stream = graph.readFrom("payments", payments);
        for (String name : isChained ? List.of("first", "second") : List.of("first")) {
            stream = stream.keyBy(Payment::card, Serializers.STRING, Serializers.forRecord(Payment.class))
                    .process(name, function);
        }
        stream.writeTo(
                new EncodingSink<Payment>(destination, (payment, writer) -> writer.writeUtf8(payment.formatLine())));
    }

    private record DecisionFunction(BroadcastState<String, String> rules)
            implements KeyedFunction<String, Payment, Payment> {
        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT);
        }

        @Override
        public Callback<Payment> processRecord(String card, Payment payment, StateReader reader) {
            var storedCount = reader.read(COUNT);
            var rule = reader.read(rules, payment.ruleKey(), payment.timeMillis() - RULE_AGE_MILLIS);
            return context -> {
                var allRules = context.readAll(rules, payment.timeMillis());
                var dependentCount = context.read(COUNT);
                context.continueWith(next -> {
                    String decision;
                    try {
                        decision = rule.get() + allRules.get();
                    } catch (BroadcastReadException exception) {
                        decision = REFUSED;
                    }
                    next.put(COUNT, dependentCount.getOrDefault(0L) + 1);
                    next.emit(payment.withDecision(storedCount.getOrDefault(0L), decision));
                });
            };
        }
    }
}
