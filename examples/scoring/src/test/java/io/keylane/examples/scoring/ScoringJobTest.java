package io.keylane.examples.scoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.keylane.testing.JobHarness;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ScoringJobTest {
    @Test
    void decidesWithRulesOfEachPaymentsTimeAfterCrash() throws IOException {
        HttpServer model = ModelServer.startServer(0);
        try {
            String modelUrl =
                    "http://127.0.0.1:%d/".formatted(model.getAddress().getPort());
            JobHarness harness = JobHarness.builder(
                            new ScoringJob(), "kafka:9092", modelUrl, "blocklist.jsonl", "archive")
                    .start();
            harness.updateBroadcast("rules", 1000, "high-risk", new Rule(BigDecimal.ZERO, 0.5));
            harness.updateBroadcast("blocklist", 3000, "alice", new BlockedCard("alice", "stolen"));

            harness.addRecords(
                    "payments",
                    createPayment("DE", 1000),
                    createPayment("BR", 1000),
                    createPayment("JP", 999),
                    createPayment("DE", 3000));
            harness.crashAndRestore();

            assertThat(harness.getOutput(0, Decision.class))
                    .isEqualTo(harness.getOutput(1, Decision.class))
                    .extracting(Decision::outcome)
                    .containsExactly("approved", "high-risk", "approved", "stolen");
        } finally {
            model.stop(0);
        }
    }

    private static Payment createPayment(String country, long timeMillis) {
        return new Payment(UUID.randomUUID(), "alice", BigDecimal.TEN, country, Instant.ofEpochMilli(timeMillis));
    }
}
