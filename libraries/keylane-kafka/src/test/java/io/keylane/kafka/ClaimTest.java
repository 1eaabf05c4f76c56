package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.connector.TargetClaim;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClaimTest extends BrokerFixture {
    private static final String JOB_NAME = "job/é";

    private KafkaSink<String> sink;
    private Destination destination;

    @BeforeEach
    void openSink() {
        sink = TestOutput.openSink(cluster, topic);
        destination = sink.getDestination();
    }

    @Test
    void refusesOnlyOtherInstanceOfSameJobName() {
        assertThat(tryClaim(JOB_NAME, "first")).isTrue();
        assertThat(tryClaim(JOB_NAME, "second")).isFalse();
        assertThat(tryClaim("other", "third")).isTrue();

        assertThat(destination.listClaims(JOB_NAME))
                .containsExactly(new TargetClaim("topic '%s'".formatted(topic), topic + "first"));
    }

    @Test
    void keepsClaimOfInstanceWhoseOutputAnotherRepeats() {
        tryClaim(JOB_NAME, "first");
        destination.claimTargets(JOB_NAME, topic + "second", claims -> {});
        // Other properties give other shared clients, as in a new process.
        destination = TestOutput.openSink(
                        createClusterBuilder(broker.getAddress())
                                .setProperty("client.id", "restarted")
                                .build(),
                        topic)
                .getDestination();

        assertThat(tryClaim(JOB_NAME, "first")).isTrue();
        assertThat(listClaimants()).containsExactly("first", "second");
    }

    @Test
    void checksAddedTopic() {
        tryClaim(JOB_NAME, "first");
        broker.createTopic(topic + "-shadow", Map.of());
        KafkaCluster shadow = createClusterBuilder(broker.getAddress()).build();
        destination = TestOutput.openSink(shadow, topic + "-shadow").getDestination();
        assertThat(tryClaim(JOB_NAME, "shadow")).isTrue();

        TestOutput.openSink(shadow, topic);

        assertThat(tryClaim(JOB_NAME, "shadow")).isFalse();
    }

    @Test
    void releasesRecreatedTopic() throws InterruptedException {
        tryClaim(JOB_NAME, "first");
        publishRecord("first");

        broker.recreateTopic(cluster, topic, 1);

        assertThat(tryClaim(JOB_NAME, "second")).isTrue();
        assertThat(tryClaim(JOB_NAME, "first")).isFalse();
    }

    @Test
    void admitsInstanceThatHasPublishedWithoutClaim() {
        publishRecord("upgraded");
        tryClaim(JOB_NAME, "first");

        assertThat(tryClaim(JOB_NAME, "upgraded")).isTrue();
        assertThat(listClaimants()).containsExactly("first", "upgraded");
    }

    @Test
    void countsOutputOfEarlierReleaseAsClaimUntilTopicHasOne() {
        String instanceId = new UUID(1, 2).toString();
        for (String streamOwner : List.of(new UUID(1, 3).toString(), instanceId, instanceId + "-replaced")) {
            try (StreamWriter writer = destination.openStream(streamOwner, 0)) {
                TestOutput.publishRecords(sink, writer, List.of("a"));
            }
        }

        assertThat(tryClaim(JOB_NAME, "empty")).isFalse();
        assertThat(destination.listClaims(JOB_NAME))
                .map(TargetClaim::jobInstanceId)
                .containsExactly(instanceId);

        destination.claimTargets(
                "other", instanceId, claims -> assertThat(claims).isEmpty());
        assertThat(tryClaim(JOB_NAME, "empty")).isTrue();
    }

    @Test
    void ignoresClaimThatHasLostRace() {
        assertThat(tryClaim(JOB_NAME, "slow", () -> tryClaim(JOB_NAME, "fast"))).isFalse();

        assertThat(tryClaim(JOB_NAME, "slow")).as("the next attempt").isFalse();
        assertThat(listClaimants()).containsExactly("fast");
    }

    @Test
    void givesAllTopicsToWinnerOfRace() {
        List<String> topics = List.of(topic, topic + "-second", topic + "-third");
        topics.subList(1, 3).forEach(name -> broker.createTopic(name, Map.of()));
        topics.forEach(name -> TestOutput.openSink(cluster, name));
        var hasFastStarted = new AtomicBoolean();

        // The fast instance ends after its first claim, as if its next write were delayed.
        boolean hasSlowWon = tryClaim(JOB_NAME, "slow", () -> {
            if (!hasFastStarted.getAndSet(true)) {
                var checkCount = new AtomicInteger();
                tryClaim(JOB_NAME, "fast", () -> {
                    if (checkCount.incrementAndGet() > 1) {
                        throw new ConnectorException("The instance is paused");
                    }
                });
                assertThat(listClaimants()).hasSize(1);
            }
        });

        assertThat(hasSlowWon).isFalse();
        assertThat(tryClaim(JOB_NAME, "fast")).isTrue();
        assertThat(listClaimants()).containsExactly("fast", "fast", "fast");
    }

    @ParameterizedTest(name = "isClaimedByOther={0}")
    @ValueSource(booleans = {false, true})
    void claimsRecreatedTopicBeforeItChangesPublishingMode(boolean isClaimedByOther) throws Exception {
        tryClaim(JOB_NAME, "first");
        try (StreamWriter writer = destination.openStream(topic + "first", 0)) {
            writer.startAttempt(new byte[1]);
            TestOutput.publishRecords(sink, writer, List.of("a"));
            broker.recreateTopic(cluster, new NewTopic(topic, 1, (short) 1).configs(TestOutput.SEQUENCE_CONFIG));
            if (isClaimedByOther) {
                tryClaim(JOB_NAME, "second");
            }

            Throwable refusal = catchThrowable(() -> TestOutput.publishRecords(sink, writer, List.of("b")));

            assertThat(refusal == null ? null : refusal.getClass())
                    .isEqualTo(isClaimedByOther ? ConnectorException.class : null);
            assertThat(listClaimants()).containsExactly(isClaimedByOther ? "second" : "first");
        }
        assertThat(tryClaim(JOB_NAME, "first")).as("the next attempt").isEqualTo(!isClaimedByOther);
    }

    private boolean tryClaim(String jobName, String instanceName) {
        return tryClaim(jobName, instanceName, () -> {});
    }

    /** Instance ids begin with the topic, because the tests share the process's record of claims. */
    private boolean tryClaim(String jobName, String instanceName, Runnable afterCheck) {
        try {
            destination.claimTargets(jobName, topic + instanceName, claims -> {
                if (!claims.isEmpty()) {
                    throw new ConnectorException("The targets have claims=" + claims);
                }
                afterCheck.run();
            });
            return true;
        } catch (ConnectorException refusal) {
            return false;
        }
    }

    private void publishRecord(String instanceName) {
        try (StreamWriter writer = destination.openStream(topic + instanceName, 0)) {
            TestOutput.publishRecords(sink, writer, List.of("a"));
        }
    }

    private List<String> listClaimants() {
        return destination.listClaims(JOB_NAME).stream()
                .map(claim -> claim.jobInstanceId().substring(topic.length()))
                .toList();
    }
}
