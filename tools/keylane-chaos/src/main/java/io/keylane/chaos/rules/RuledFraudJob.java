package io.keylane.chaos.rules;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.examples.fraud.FraudJob;
import io.keylane.examples.fraud.FraudOptions;
import io.keylane.files.JsonLinesSink;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.KafkaBroadcastSource;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSink;
import io.keylane.kafka.KafkaSource;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fraud job, with a second source of requests. It decides on each with the rules of its time, and writes the decision to Kafka and to
 * files. The first argument is their directory, and the others are those of the fraud job.
 */
public final class RuledFraudJob implements Job {
    public static final String NAME = "ruled-fraud";

    static final String RULES = "rules";
    static final String REQUESTS = "requests";
    static final String DECISIONS = "decisions";
    static final JsonFormat<Request> REQUEST_FORMAT = JsonFormat.forClass(Request.class);
    static final JsonFormat<Decision> DECISION_FORMAT = JsonFormat.forClass(Decision.class);

    /** The input of a decision. */
    public record Request(long id, String card, String ruleKey, long timeMillis) {}

    /** {@code rules} is the text of all rules in the order of their keys. */
    public record Decision(Request request, @Nullable Long rule, String rules) {}

    private final FraudJob fraudJob = new FraudJob();

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        List<String> fraudArguments = arguments.subList(1, arguments.size());
        fraudJob.defineGraph(graph, fraudArguments);
        FraudOptions options = FraudOptions.parseArguments(fraudArguments);
        KafkaCluster kafka = options.createKafkaCluster();
        String prefix = options.getTopicPrefix();
        BroadcastState<String, Long> rules = graph.broadcast(
                RULES,
                KafkaBroadcastSource.create(
                        kafka, prefix + RULES, Serializers.STRING, JsonFormat.forClass(Long.class)));
        DataStream<Decision> decisions = graph.readFrom(
                        REQUESTS,
                        KafkaSource.builder(kafka, prefix + REQUESTS).build().decodeValues(REQUEST_FORMAT))
                .keyBy(Request::card, Serializers.STRING, Serializers.forRecord(Request.class))
                .process("decision", new DecisionFunction(rules));
        decisions.writeTo(KafkaSink.create(
                kafka, prefix + DECISIONS, decision -> decision.request().card(), Serializers.STRING, DECISION_FORMAT));
        decisions.writeTo(JsonLinesSink.create(Path.of(arguments.get(0)), DECISION_FORMAT)
                .withRolling(1 << 20, Duration.ofSeconds(2)));
    }

    @Override
    public List<String> selectSharedArguments(List<String> arguments) {
        return fraudJob.selectSharedArguments(arguments.subList(1, arguments.size()));
    }

    private record DecisionFunction(BroadcastState<String, Long> rules)
            implements KeyedFunction<String, Request, Decision> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<Decision> processRecord(String card, Request request, StateReader reader) {
            var rule = reader.read(rules, request.ruleKey(), request.timeMillis());
            var allRules = reader.readAll(rules, request.timeMillis());
            return context -> context.emit(
                    new Decision(request, rule.get(), allRules.get().toString()));
        }
    }
}
