package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.node.admin.AdminJson;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChaosIT {
    @TempDir
    Path directory;

    /** The run with TLS is short, because it adds only the handshakes. */
    @ParameterizedTest
    @CsvSource({"60, false", "10, true"})
    void keepsAllPromisesUnderRandomFaults(int seconds, boolean usesTls) {
        JsonNode report = Keylane.runCommand(
                        "chaos",
                        "--seed=1",
                        "--seconds=" + seconds,
                        "--rate=1000",
                        "--max-fault-seconds=5",
                        "--tls=" + usesTls,
                        "--json",
                        "--dir",
                        directory,
                        "--base-port",
                        Keylane.findFreePorts())
                .parseJson();

        assertThat(report.path("passed").asBoolean()).isTrue();
        assertThat(report.path("fault_counts")).isNotEmpty();
        assertThat(report.path("verified_record_count").asLong()).isGreaterThan(seconds * 1000L);
        assertThat(report.path("timed_score_count").asLong()).isGreaterThan((seconds - 1) * 1000L);
        assertThat(report.path("lookup_answer_count").asLong()).isPositive();
        assertThat(report.path("compared_entry_count").asLong()).isPositive();
        assertThat(directory.resolve("cluster/logs/worker-0.log")).content().contains("without transactions");
        assertThat(Keylane.findProcesses(directory)).isEmpty();
    }

    @Test
    void keepsCheckpointsElasticDuringLookups() throws IOException {
        JsonNode report = Keylane.runCommand(
                        "chaos",
                        "--seed=1",
                        "--seconds=10",
                        "--rate=500",
                        "--faults=pause",
                        "--max-fault-seconds=1",
                        "--set=checkpoint.mode=elastic",
                        "--json",
                        "--dir",
                        directory,
                        "--base-port",
                        Keylane.findFreePorts())
                .parseJson();

        assertThat(report.path("passed").asBoolean()).isTrue();
        assertThat(report.path("lookup_answer_count").asLong()).isPositive();
        JsonNode checkpoints =
                AdminJson.MAPPER.readTree(directory.resolve("checkpoints.json").toFile());
        assertThat(checkpoints)
                .as("the unaligned checkpoints with input, which starts after the lookups")
                .filteredOn(checkpoint -> checkpoint.path("is_unaligned").asBoolean())
                .anyMatch(
                        checkpoint -> checkpoint.at("/source_offsets/0/offset").asLong() > 0);
    }

    @Test
    void passesInvalidRecordsInTransactions() {
        JsonNode report = Keylane.runCommand(
                        "chaos",
                        "--cases=invalid_records",
                        "--transactions",
                        "--seed=1",
                        "--rate=200",
                        "--workers=3",
                        "--storage-nodes=3",
                        "--json",
                        "--dir",
                        directory,
                        "--base-port",
                        Keylane.findFreePorts())
                .parseJson();

        assertThat(report.path("passed").asBoolean()).isTrue();
        assertThat(report.at("/cases/0/requirements")).hasSize(2);
        assertThat(directory.resolve("cluster/logs/worker-0.log"))
                .content()
                .contains("published in transactions")
                .doesNotContain("without transactions");
    }

    @Test
    void refusesInvalidOptionsBeforeStartingProcesses() {
        Keylane.runCommand("chaos", "--storage-nodes=2").requireFailure("--storage-nodes=2");
        Keylane.runCommand("chaos", "--set", "checkpoint.intervall=1s").requireFailure("checkpoint.interval");
    }
}
