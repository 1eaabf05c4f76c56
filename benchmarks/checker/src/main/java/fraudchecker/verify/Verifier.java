package fraudchecker.verify;

import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.model.JobParameters;
import fraudchecker.model.JobResult;
import fraudchecker.model.KeySample;
import fraudchecker.util.Clocks;
import fraudchecker.verify.VerifyReport.TopicReport;
import fraudchecker.watch.Observation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Runs the model over the input topic and compares the four output topics with its result. */
public record Verifier(
        Topics topics, JobParameters parameters, KeySample sample, Duration timeout, Duration settleTime) {
    /** {@code observation} may be null. */
    public VerifyReport verifyOutput(@Nullable Observation observation) throws Exception {
        if (observation != null && !observation.topic().equals(topics.getScores())) {
            throw new IllegalArgumentException(
                    "the observation is of topic " + observation.topic() + ", expected " + topics.getScores());
        }
        long startNanos = System.nanoTime();
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            InputSnapshot input = takeInputSnapshot(admin);
            ScoreComparison scores = new ScoreComparison(topics.getScores(), input);
            JobResult result = input.runModel(scores::createListener);
            List<TopicComparison> comparisons = List.of(
                    scores,
                    new HoldComparison(topics.getExpiredHolds(), result),
                    new WindowComparison(topics.getMerchantWindows(), result, sample),
                    new RejectionComparison(topics.getRejectedPayments(), result));
            double modelSeconds = Clocks.getElapsedSeconds(startNanos);

            ObservationCheck observationCheck = new ObservationCheck(
                    observation != null ? observation : new Observation(topics.getScores(), List.of()));
            readOutput(admin, comparisons, observationCheck);
            observationCheck.addDefects(scores.findings);
            if (!takeInputSnapshot(admin).equals(input)) {
                throw new IllegalArgumentException(
                        "topic " + topics.getPayments() + " grew during verify: start verify after produce has exited");
            }

            List<String> messages = collectWarnings(admin, comparisons, result);
            Map<String, TopicReport> topicReports = finishComparisons(comparisons, messages);
            return new VerifyReport(
                    topicReports.values().stream()
                            .allMatch(report -> report.defects().isEmpty()),
                    scores.getExpectedCount() + result.getRejections().size(),
                    scores.getCardCount(),
                    result.getLateEventCount(),
                    scores.getNondeterministicCount(),
                    observation != null,
                    sample.share(),
                    topicReports,
                    modelSeconds,
                    Clocks.getElapsedSeconds(startNanos),
                    messages);
        }
    }

    private InputSnapshot takeInputSnapshot(TopicAdmin admin) throws ExecutionException, InterruptedException {
        List<Long> endOffsets = admin.getEndOffsets(topics.getPayments(), IsolationLevel.READ_COMMITTED);
        if (endOffsets.stream().allMatch(offset -> offset == 0)) {
            throw new IllegalArgumentException("topic " + topics.getPayments() + " is empty");
        }
        return new InputSnapshot(topics, parameters, sample, endOffsets);
    }

    private void readOutput(TopicAdmin admin, List<TopicComparison> comparisons, ObservationCheck observationCheck)
            throws Exception {
        Map<String, TopicComparison> comparisonsByTopic = new LinkedHashMap<>();
        List<TopicPartition> partitions = new ArrayList<>();
        for (TopicComparison comparison : comparisons) {
            comparisonsByTopic.put(comparison.topic, comparison);
            partitions.addAll(admin.getPartitions(comparison.topic));
        }
        new OutputReader(
                        topics,
                        record -> {
                            Objects.requireNonNull(comparisonsByTopic.get(record.topic()))
                                    .acceptRecord(record);
                            observationCheck.acceptRecord(record);
                        },
                        () -> comparisons.stream()
                                .mapToLong(TopicComparison::getPendingCount)
                                .sum())
                .readOutput(partitions, timeout, settleTime);
    }

    private static List<String> collectWarnings(TopicAdmin admin, List<TopicComparison> comparisons, JobResult result)
            throws ExecutionException, InterruptedException {
        List<String> warnings = new ArrayList<>();
        if (result.getLateEventCount() > 0) {
            warnings.add(
                    ("warning: the input has %d late events; %d windows are compared by the sum of their rows, %d windows"
                                    + " without new_card_count, and %d holds may either expire or be captured")
                            .formatted(
                                    result.getLateEventCount(),
                                    result.getReopenedWindows().size(),
                                    result.getWindowsWithUnknownNewCardCount().size(),
                                    result.getOptionalExpiredHolds().size()));
        }
        for (TopicComparison comparison : comparisons) {
            if (!admin.getEndOffsets(comparison.topic, IsolationLevel.READ_COMMITTED)
                    .equals(admin.getEndOffsets(comparison.topic, IsolationLevel.READ_UNCOMMITTED))) {
                warnings.add(
                        "warning: " + comparison.topic + " has an open transaction, which hides the records after it");
            }
        }
        return warnings;
    }

    private Map<String, TopicReport> finishComparisons(List<TopicComparison> comparisons, List<String> messages)
            throws Exception {
        Map<String, TopicReport> reports = new LinkedHashMap<>();
        for (TopicComparison comparison : comparisons) {
            comparison.finishComparison();
            String name = comparison.topic.substring(topics.prefix().length());
            comparison.findings.formatExamples().forEach(example -> messages.add(name + " " + example));
            reports.put(
                    name,
                    new TopicReport(
                            comparison.getExpectedCount(),
                            comparison.getActualCount(),
                            comparison.findings.getCounts()));
        }
        return reports;
    }
}
