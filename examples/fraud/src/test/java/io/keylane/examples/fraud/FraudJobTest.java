package io.keylane.examples.fraud;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.examples.fraud.card.Score;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FraudJobTest {
    private final Job job = ServiceLoader.load(Job.class).findFirst().orElseThrow();

    @Test
    void definesGraphWithoutBroker() {
        JobGraph graph = buildGraph();
        assertThat(job.getName()).isEqualTo("fraud");
        assertThat(graph.getOperations(Operation.Process.class))
                .extracting(Operation.Process::name)
                .containsExactly("card", "merchant");
        assertThat(graph.getOperations(Operation.Write.class)).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({
        "--window-ms, 0, --window-ms=0",
        "--window-ms, 1s, --window-ms",
        "--hold-timeout-ms, 9223372036854775807, --hold-timeout-ms=",
        "--windows-ms, 5, --windows-ms",
        "--kafka-property, acks=0, acks=0",
        "--kafka-properties-file, missing.properties, missing.properties"
    })
    void namesInvalidArgument(String option, String value, String expectedMessage) {
        assertThatThrownBy(() -> buildGraph(option, value))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void readsPropertiesFileWithByteOrderMark(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("kafka.properties"), "\uFEFFclient.rack=é\r\nlinger.ms=1\r\n");
        JobGraph fromFile = buildGraph("--kafka-properties-file=" + file, "--kafka-property=linger.ms=2");
        JobGraph fromOptions = buildGraph("--kafka-property=client.rack=é", "--kafka-property=linger.ms=2");
        assertThat(fromFile.getDestinations()).isEqualTo(fromOptions.getDestinations());
    }

    @Test
    void writesEachScoreAsOneEscapedObject() {
        ResultEncoders encoders = new ResultEncoders();
        for (int repetition = 0; repetition < 2; repetition++) {
            ByteWriter writer = new ByteWriter();
            encoders.writeScore(new Score("\"é", "c", 1, Score.Status.NO_HOLD, -2, 3, 4, 5, 4_294_967_295L))
                    .copyTo(writer);
            assertThat(Serializers.STRING.fromBytes(writer.toByteArray())).isEqualTo("""
                    {"event_id":"\\"é","card_id":"c","sequence":1,"status":"NO_HOLD","balance":-2,\
                    "count_1h":3,"amount_24h":4,"score":5,"digest":4294967295}""");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "--topic-prefix=other, false",
        "--max-out-of-orderness-ms=1, false",
        "--hold-timeout-ms=1, false",
        "--window-ms=1, false",
        "--retention-ms=1, false",
        "--window-ms=60000, true",
        "--kafka-property=ssl.key.password=example, true"
    })
    void sharesOnlyArgumentsThatDetermineResults(String argument, boolean isCompatible) {
        List<String> defaults = job.selectSharedArguments(List.of("--bootstrap-servers=127.0.0.1:9092"));
        List<String> others = job.selectSharedArguments(List.of(argument, "--bootstrap-servers=localhost:9092"));

        assertThat(others.equals(defaults)).isEqualTo(isCompatible);
    }

    private JobGraph buildGraph(String... extraArguments) {
        List<String> arguments = new ArrayList<>(List.of("--bootstrap-servers", "127.0.0.1:9092"));
        arguments.addAll(List.of(extraArguments));
        return JobGraph.buildGraph(job, arguments);
    }
}
