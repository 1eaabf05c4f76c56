package io.keylane.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.temporal.JoinInterval;
import io.keylane.api.temporal.SequencePattern;
import io.keylane.api.window.Windows;
import io.keylane.engine.model.InputLog;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command continues a crashed job only with the fingerprint of its last workers. The expected values are from release 0.4.0. */
class ReleasedFingerprintTest {
    private static final class StatelessJob implements Job, KeyedFunction<String, String, String> {
        @Override
        public String getName() {
            return "job";
        }

        @Override
        public void defineGraph(JobGraph graph, List<String> arguments) {
            KeyedStream<String, String> keyed = graph.readFrom("input", new InputLog<String>(1))
                    .map(String::strip)
                    .withEventTime(String::length, Duration.ZERO)
                    .keyBy(text -> text, Serializers.STRING, Serializers.STRING);
            Duration second = Duration.ofSeconds(1);
            switch (String.join("", arguments)) {
                case "ordered" -> keyed.orderByEventTime(String::length).process("operator", this);
                case "join" ->
                    keyed.joinWithin(
                            "operator",
                            keyed,
                            JoinInterval.create(String::length, String::length, Duration.ZERO, second),
                            String::concat);
                case "pattern" ->
                    keyed.matchPattern(
                            "operator",
                            SequencePattern.<String>builder(second)
                                    .addSteps(2, String::isEmpty)
                                    .build(),
                            String::length);
                case "panes" ->
                    keyed.window(Windows.createSliding(second.multipliedBy(100), second), String::length)
                            .countRecords("operator");
                case "sessions" ->
                    keyed.window(Windows.createSessions(second.multipliedBy(100)), String::length)
                            .countRecords("operator");
                case "table" -> {
                    graph.broadcast(
                            "rules",
                            BroadcastSource.<String, String>fromBounded(new InputLog<String>(2), text -> text));
                    keyed.process("operator", this);
                }
                default -> keyed.process("operator", this);
            }
        }

        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<String> processRecord(String key, String record, StateReader reader) {
            return context -> context.emit(record);
        }
    }

    @Test
    void keepsFingerprintOfUnchangedJob() {
        assertThat(prepareJob().computeFingerprint()).isEqualTo("41cdcf29-38db-3c60-98f7-72b419a05840");
    }

    @ParameterizedTest
    @CsvSource({
        "ordered, b34ac5a6-4bdc-3aa5-9c3b-a6c8a7b419fc",
        "join, b97bc5dc-cb77-3284-a015-ab203c545e50",
        "pattern, 5944e4fa-1157-376c-9c6f-eb6e7b8ba16a",
        "panes, f4a4fb5d-c25b-345b-9f78-b0ef1ca57488",
        "table, de539574-6072-3b35-a2c1-458ac13fe148",
        "sessions, 18db53a1-1279-3304-8ba9-17f7df252829"
    })
    void computesReleasedFingerprintOfBuiltInOperators(String operator, String expectedFingerprint) {
        assertThat(prepareJob(operator).computeReleasedFingerprint()).isEqualTo(expectedFingerprint);
    }

    private static PreparedJob prepareJob(String... arguments) {
        return PreparedJob.prepareJob(new StatelessJob(), List.of(arguments), 1);
    }
}
