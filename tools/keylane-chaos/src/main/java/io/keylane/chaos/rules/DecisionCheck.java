package io.keylane.chaos.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import fraudchecker.kafka.Topics;
import fraudchecker.rules.RuleHistory;
import fraudchecker.rules.RuleTopics;
import io.keylane.chaos.check.Promise;
import io.keylane.chaos.check.Violations;
import io.keylane.chaos.rules.RuledFraudJob.Decision;
import io.keylane.chaos.rules.RuledFraudJob.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/** Compares the decisions in Kafka and in the files with a replay of the topics of rules and requests. */
public record DecisionCheck(Topics topics, Path archiveDirectory, Violations violations) {
    private static final Duration OUTPUT_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_PAUSE = Duration.ofSeconds(1);

    /** Returns the number of compared decisions of each destination. The load must have ended. */
    public int checkDecisions() throws Exception {
        List<Decision> expected = replayRequests();
        compareDecisions("Kafka", expected, waitForDecisions(expected.size(), this::readTopic), violations);
        compareDecisions("the files", expected, waitForDecisions(expected.size(), this::readFiles), violations);
        return expected.size();
    }

    /** Each card's decisions must be equal, and in the same order. */
    static void compareDecisions(
            String destination, List<Decision> expected, List<Decision> actual, Violations violations) {
        Comparator<Decision> byCard =
                Comparator.comparing(decision -> decision.request().card());
        List<Decision> sortedExpected = expected.stream().sorted(byCard).toList();
        List<Decision> sortedActual = actual.stream().sorted(byCard).toList();
        for (int index = 0; index < Math.max(expected.size(), actual.size()); index++) {
            Decision expectedDecision = index < expected.size() ? sortedExpected.get(index) : null;
            Decision actualDecision = index < actual.size() ? sortedActual.get(index) : null;
            if (!Objects.equals(expectedDecision, actualDecision)) {
                violations.addViolation(
                        Promise.P1,
                        "the %d decisions in %s differ from the %d of a replay, first in %s, expected %s"
                                .formatted(
                                        actual.size(), destination, expected.size(), actualDecision, expectedDecision));
                return;
            }
        }
    }

    private List<Decision> replayRequests() throws ExecutionException, InterruptedException {
        var history = new RuleHistory();
        new RuleTopics(topics).scanTopic(RuledFraudJob.RULES, history::addRecord);
        List<Decision> decisions = new ArrayList<>();
        new RuleTopics(topics).scanTopic(RuledFraudJob.REQUESTS, record -> {
            Request request = RuledFraudJob.REQUEST_FORMAT.fromBytes(
                    Objects.requireNonNull(record.value()).getBytes(UTF_8));
            decisions.add(new Decision(
                    request,
                    history.findValue(request.ruleKey(), request.timeMillis()),
                    history.listValues(request.timeMillis()).toString()));
        });
        return decisions;
    }

    private static List<Decision> waitForDecisions(int expectedCount, Callable<List<Decision>> reader)
            throws Exception {
        long deadlineNanos = System.nanoTime() + OUTPUT_TIMEOUT.toNanos();
        List<Decision> decisions = reader.call();
        while (decisions.size() < expectedCount && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_PAUSE.toMillis());
            decisions = reader.call();
        }
        return decisions;
    }

    private List<Decision> readTopic() throws ExecutionException, InterruptedException {
        List<Decision> decisions = new ArrayList<>();
        new RuleTopics(topics)
                .scanTopic(
                        RuledFraudJob.DECISIONS,
                        record -> decisions.add(parseDecision(Objects.requireNonNull(record.value()))));
        return decisions;
    }

    private List<Decision> readFiles() throws IOException {
        List<Decision> decisions = new ArrayList<>();
        try (Stream<Path> files = Files.list(archiveDirectory)) {
            for (Path file : files.filter(path -> path.toString().endsWith(".jsonl"))
                    .sorted()
                    .toList()) {
                Files.readAllLines(file).forEach(line -> decisions.add(parseDecision(line)));
            }
        }
        return decisions;
    }

    private static Decision parseDecision(String json) {
        return RuledFraudJob.DECISION_FORMAT.fromBytes(json.getBytes(UTF_8));
    }
}
