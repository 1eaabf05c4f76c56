package io.keylane.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import fraudchecker.kafka.Topics;
import fraudchecker.lookup.CheckpointOffsets;
import fraudchecker.lookup.ProfileAnswer;
import fraudchecker.lookup.ProfileCheck;
import fraudchecker.util.Clocks;
import fraudchecker.workload.EventGenerator;
import fraudchecker.workload.Identifiers;
import fraudchecker.workload.Workload;
import io.keylane.admin.Polling;
import io.keylane.chaos.check.Promise;
import io.keylane.chaos.check.Violations;
import io.keylane.chaos.cluster.CommandRunner;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.gatewayclient.GatewayClient;
import io.keylane.gatewayclient.GatewayException;
import io.keylane.gatewayclient.KeyValues;
import io.keylane.gatewayclient.LookupQuery;
import io.keylane.launcher.process.DetachedProcess;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.protocol.HistoryPosition;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks up cards through {@code keylane gateway} as an application does, and checks the answers. One thread samples. */
final class LookupSampler {
    private static final int CARDS_PER_LOOKUP = 10;
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(5);

    private final Workload workload;
    private final EventGenerator generator;
    private final Violations violations;
    private final SplittableRandom random;
    private final List<ProfileAnswer> answers = new ArrayList<>();
    private @Nullable KeyValues previousResult;
    private @Nullable IOException lastFailure;
    private int failedLookupCount;

    LookupSampler(Workload workload, Violations violations) {
        this.workload = workload;
        this.generator = new EventGenerator(workload);
        this.violations = violations;
        this.random = new SplittableRandom(workload.seed());
    }

    /** Returns when the gateway is ready. It ends with {@code commands}. */
    static GatewayClient startGateway(CommandRunner commands) throws IOException {
        CommandRunner.Execution gateway = commands.startCommand("gateway", commands.getDirectoryOption());
        if (!Polling.waitUntil(START_TIMEOUT, () -> DetachedProcess.readLastLine(gateway.outputFile())
                .endsWith("}"))) {
            throw new StartupException("The gateway did not start: " + gateway.readError());
        }
        JsonNode line = AdminJson.MAPPER.readTree(gateway.outputFile().toFile());
        URI url = URI.create(line.path("url").asText());
        Path tokenFile = Path.of(line.path("token_file").asText());
        HttpClient httpClient = url.getScheme().equals("https")
                ? GatewayClient.createHttpsClient(
                        tokenFile.resolveSibling(ClusterCredentials.AUTHORITY_CERTIFICATE_FILE))
                : HttpClient.newHttpClient();
        return new GatewayClient(url, Files.readString(tokenFile), httpClient, LOOKUP_TIMEOUT);
    }

    /** Returns false if the state is unavailable, as it may be during a fault. Half of the lookups pass a checkpoint back. */
    boolean sampleCards(GatewayClient client) throws InterruptedException {
        List<String> cardIds = Stream.concat(
                        Stream.of(Identifiers.HOT_CARD_ID),
                        random.longs(CARDS_PER_LOOKUP - 1, 0, workload.getPreloadEventCount() + workload.eventCount())
                                .mapToObj(generator::getCardId))
                .toList();
        // The checker needs the identifier of a listed checkpoint.
        LookupQuery query =
                LookupQuery.forKeys("card", cardIds).withStates("profile").withAppliedOffsets();
        KeyValues minimum = random.nextBoolean() ? previousResult : null;
        List<KeyValues> results;
        try {
            results = client.lookUpKeys(minimum == null ? query : query.withMinCheckpoint(minimum));
        } catch (IOException failure) {
            failedLookupCount++;
            lastFailure = failure;
            if (failure instanceof GatewayException refusal
                    && !refusal.getCode().equals("unavailable")) {
                violations.addViolation(Promise.P5, String.valueOf(refusal.getMessage()));
            }
            return false;
        }
        for (int index = 0; index < cardIds.size(); index++) {
            KeyValues result = results.get(index);
            answers.add(ProfileAnswer.fromValues(
                    cardIds.get(index).intern(),
                    result.checkpoint().intern(),
                    result.values(),
                    Clocks.getEpochMicros()));
            if (minimum != null
                    && HistoryPosition.parseIdentifier(minimum.checkpoint())
                            .isAfter(HistoryPosition.parseIdentifier(result.checkpoint()))) {
                violations.addViolation(
                        Promise.P2,
                        "a lookup with min_checkpoint=%s returned checkpoint %s"
                                .formatted(minimum.checkpoint(), result.checkpoint()));
            }
        }
        previousResult = results.get(random.nextInt(results.size()));
        return true;
    }

    /** Compares all answers with the model. The sampling must have ended. */
    void checkAnswers(Topics topics, List<CheckpointSummary> completed)
            throws ExecutionException, InterruptedException {
        ProfileCheck.checkAnswers(
                topics,
                workload,
                answers,
                new CheckpointOffsets(AdminJson.MAPPER.valueToTree(completed)),
                defect -> violations.addViolation(Promise.P2, "the lookup " + defect));
    }

    int getAnswerCount() {
        return answers.size();
    }

    @Nullable
    IOException getLastFailure() {
        return lastFailure;
    }

    int getFailedLookupCount() {
        return failedLookupCount;
    }
}
