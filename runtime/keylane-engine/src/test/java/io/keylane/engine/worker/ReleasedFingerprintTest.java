package io.keylane.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.engine.model.InputLog;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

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
            (arguments.contains("ordered") ? keyed.orderByEventTime(String::length) : keyed).process("operator", this);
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
        assertThat(computeFingerprint()).isEqualTo("41cdcf29-38db-3c60-98f7-72b419a05840");
    }

    @KnownIssue("replay-2: the fingerprint covers the states of built-in operators, which release 0.5.0 has changed.")
    @Test
    void failsToKeepFingerprintOfUnchangedOrdering() {
        String fingerprint = computeFingerprint("ordered");

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(fingerprint).isEqualTo("b34ac5a6-4bdc-3aa5-9c3b-a6c8a7b419fc"));
    }

    private static String computeFingerprint(String... arguments) {
        return PreparedJob.prepareJob(new StatelessJob(), List.of(arguments), 1).computeFingerprint();
    }
}
