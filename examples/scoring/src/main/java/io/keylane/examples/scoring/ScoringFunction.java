package io.keylane.examples.scoring;

import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.Callback;
import io.keylane.api.function.Counter;
import io.keylane.api.function.FunctionContext;
import io.keylane.api.function.Histogram;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.examples.scoring.ModelClient.Features;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Updates a card's profile, asks the model for the payment's risk, and applies the rules of the payment's time. */
final class ScoringFunction implements KeyedFunction<String, Payment, Decision> {
    private static final String APPROVED = "approved";
    private static final ValueState<CardProfile> PROFILE =
            ValueState.declare("profile", Serializers.forRecord(CardProfile.class));

    private record Resources(
            ModelClient client, AsyncCall<Features, Double> model, Counter declines, Histogram risks) {}

    private final BroadcastState<String, Rule> rules;
    private final BroadcastState<String, BlockedCard> blocklist;
    private final URI modelUri;
    private @Nullable Resources resources;

    ScoringFunction(BroadcastState<String, Rule> rules, BroadcastState<String, BlockedCard> blocklist, URI modelUri) {
        this.rules = rules;
        this.blocklist = blocklist;
        this.modelUri = modelUri;
    }

    @Override
    public List<State<?>> getStates() {
        return List.of(PROFILE);
    }

    @Override
    public void open(FunctionContext context) {
        var client = new ModelClient(modelUri);
        resources = new Resources(
                client,
                AsyncCall.createBatched(
                        "model", client::predictRisks, Duration.ofSeconds(4), 4, 256, Duration.ofMillis(2)),
                context.getCounter("declined_payments"),
                context.getHistogram("risk", 0.25, 0.5, 0.75));
    }

    @Override
    public void close() {
        if (resources != null) {
            resources.client().close();
        }
    }

    @Override
    public Callback<Decision> processRecord(String cardId, Payment payment, StateReader reader) {
        long timeMillis = payment.time().toEpochMilli();
        var storedProfile = reader.read(PROFILE);
        var blockedCard = reader.read(blocklist, cardId, timeMillis);
        var allRules = reader.readAll(rules, timeMillis);
        return context -> {
            Resources opened = Objects.requireNonNull(resources);
            CardProfile profile = storedProfile.getOrDefault(CardProfile.EMPTY);
            context.put(PROFILE, profile.addPayment(payment));
            // The handler runs after the card's next payment may have started, so it cannot use the futures.
            BlockedCard blocked = blockedCard.get();
            Map<String, Rule> activeRules = allRules.get();
            boolean isNewCountry =
                    profile.paymentCount() > 0 && !profile.countries().contains(payment.country());
            context.emitAsync(
                    opened.model(), new Features(payment.amount().doubleValue(), isNewCountry), (result, output) -> {
                        double risk = result.get();
                        String outcome = blocked == null ? applyRules(activeRules, payment, risk) : blocked.reason();
                        opened.risks().recordValue(risk);
                        opened.declines().add(outcome.equals(APPROVED) ? 0 : 1);
                        output.emit(new Decision(payment, risk, outcome));
                    });
        };
    }

    private static String applyRules(Map<String, Rule> activeRules, Payment payment, double risk) {
        return activeRules.entrySet().stream()
                .filter(rule -> rule.getValue().declinesPayment(payment, risk))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(APPROVED);
    }
}
