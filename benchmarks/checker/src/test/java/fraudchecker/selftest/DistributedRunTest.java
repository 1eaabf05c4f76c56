package fraudchecker.selftest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import fraudchecker.distributed.load.ShareGenerator;
import fraudchecker.distributed.load.ShareModel;
import fraudchecker.distributed.load.ShareWatcher;
import fraudchecker.distributed.load.StageTopic;
import fraudchecker.distributed.log.Share;
import fraudchecker.distributed.report.DigestComparison;
import fraudchecker.distributed.report.RunLogs;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.model.Hold;
import fraudchecker.model.KeySample;
import fraudchecker.model.MerchantWindow;
import fraudchecker.model.Payment;
import fraudchecker.model.Rejection;
import fraudchecker.model.Score;
import fraudchecker.verify.InputSnapshot;
import fraudchecker.watch.WatchReport;
import fraudchecker.workload.Identifiers;
import fraudchecker.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The output comes from the model of {@code verify}, which reads the input that the generators have sent to Kafka. */
@Timeout(300)
class DistributedRunTest {
    private static final Workload WORKLOAD = Workload.parseProperties(Map.of(
            "partitions",
            3,
            "events",
            12_000,
            "cards",
            500,
            "merchants",
            20,
            "preload",
            1,
            "hot_card_share",
            0.05,
            "invalid_share",
            0.01,
            "event_time_rate",
            100,
            "hold-timeout-ms",
            20_000,
            "window-ms",
            10_000));
    private static final KeySample SAMPLE = SampleScenarios.SAMPLE;
    private static final List<Share> SHARES = List.of(new Share(0, 2), new Share(1, 2));
    private static final LoopbackBrokers BROKERS = new LoopbackBrokers();
    private static final AtomicInteger RUN_COUNT = new AtomicInteger();

    @TempDir
    Path directory;

    private final Topics topics = new Topics(BROKERS.getAddresses(), "run" + RUN_COUNT.incrementAndGet() + "-");

    @BeforeAll
    static void startBrokers(@TempDir Path brokerDirectory) throws IOException {
        BROKERS.startBrokers(brokerDirectory);
    }

    @AfterAll
    static void stopBrokers() {
        BROKERS.close();
    }

    @Test
    void passesCorrectOutputAndMergesTheWatchersHistograms() throws Exception {
        JobOutput output = generateInput();
        try (OutputPublisher publisher = new OutputPublisher(topics)) {
            publisher.abortOutput(output);
        }
        RunLogs logs = publishAndWatch(output);

        DigestComparison.Result result = logs.verifyOutput(WORKLOAD);
        assertThat(result.messages()).isEmpty();
        assertThat(result.passed()).isTrue();
        assertThat(result.inputRecordCount()).isEqualTo(10_500);
        assertThat(result.topics().values()).allMatch(topic -> topic.expectedCount() > 50);
        WatchReport.Latencies latencies = logs.summarizeInterval("first:0-1000").latencyMs();
        assertThat(latencies.hotCard().count() + latencies.otherCards().count()).isEqualTo(output.scores.size());
        assertThat(latencies.hotCard().count())
                .isEqualTo(output.scores.stream()
                        .filter(score -> Identifiers.isHotKey(score.cardId()))
                        .count());

        assertThat(logs.verifyModelledStages(WORKLOAD)).isEmpty();
        RunLogs shortenedLogs = shortenModelLog();
        assertThat(shortenedLogs.verifyOutput(WORKLOAD).passed()).isFalse();
        DigestComparison.Result firstStage =
                shortenedLogs.verifyModelledStages(WORKLOAD).get("first");
        assertThat(firstStage.messages()).isEmpty();
        assertThat(firstStage.topics().get("scores").actualCount()).isBetween(5000L, 5500L);

        Files.delete(directory.resolve("model-1.jsonl"));
        Files.delete(directory.resolve("watch-1.jsonl"));
        assertThat(new RunLogs(List.of(directory)).verifyOutput(WORKLOAD).messages())
                .filteredOn(message -> message.startsWith("incomplete"))
                .hasSize(2);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listCorruptions")
    void reportsEachDefect(String name, Consumer<JobOutput> corruption, List<String> expectedDefects) throws Exception {
        JobOutput output = generateInput();
        corruption.accept(output);

        DigestComparison.Result result = publishAndWatch(output).verifyOutput(WORKLOAD);

        assertThat(result.passed()).isFalse();
        assertThat(result.topics().entrySet().stream().flatMap(topic -> topic.getValue().defects().keySet().stream()
                        .map(defect -> topic.getKey() + " " + defect)))
                .containsExactlyInAnyOrderElementsOf(expectedDefects);
    }

    @Test
    void findsDefectInStagesBeforeEndOfModel() throws Exception {
        JobOutput output = generateInput();
        output.scores.removeIf(score -> score.eventId().equals("e10"));
        publishAndWatch(output);

        assertThat(shortenModelLog()
                        .verifyModelledStages(WORKLOAD)
                        .get("first")
                        .topics()
                        .get("scores")
                        .defects())
                .containsKey("missing");
    }

    @Test
    void refusesStagesThatCannotBeVerified() throws Exception {
        generateInput();
        try (StageTopic stages = new StageTopic(topics)) {
            assertThatThrownBy(() -> stages.announceStage(WORKLOAD, "first", 100, 1, Duration.ZERO))
                    .hasMessageContaining("already been sent");
            assertThatThrownBy(() -> stages.announceStage(WORKLOAD, "third", 150, 1, Duration.ZERO))
                    .hasMessageContaining("event_time_rate=100");
            assertThatThrownBy(() -> stages.announceStage(WORKLOAD, "third", 2100, 1, Duration.ZERO))
                    .hasMessageContaining("events=12000");
        }
    }

    static Stream<Arguments> listCorruptions() {
        return Stream.of(
                createCase(
                        "lost records",
                        output -> {
                            output.scores.remove(findScore(output, false));
                            output.expiredHolds.remove(0);
                            output.windows.remove(0);
                            output.rejections.remove(0);
                        },
                        "scores missing",
                        "expired-holds missing",
                        "merchant-windows missing",
                        "rejected-payments missing"),
                createCase(
                        "duplicated records",
                        output -> {
                            output.scores.add(output.scores.get(findScore(output, false)));
                            output.expiredHolds.add(output.expiredHolds.get(0));
                            output.windows.add(output.windows.get(0));
                            output.rejections.add(output.rejections.get(0));
                        },
                        "scores unexpected",
                        "expired-holds unexpected",
                        "merchant-windows unexpected",
                        "merchant-windows out_of_order",
                        "rejected-payments unexpected"),
                createCase(
                        "wrong values",
                        output -> {
                            CorruptionScenarios.corruptBalance(output, findScore(output, true));
                            Hold hold = output.expiredHolds.get(0);
                            output.expiredHolds.set(
                                    0, new Hold(hold.cardId(), hold.eventId(), hold.amount() + 1, hold.expiresAt()));
                            output.windows.set(
                                    0, output.windows.get(0).addAggregates(new MerchantWindow("", 0, 0, 1, 0, 0)));
                            Rejection rejection = output.rejections.get(0);
                            output.rejections.set(
                                    0,
                                    new Rejection(
                                            rejection.sourcePartition(),
                                            rejection.sourceOffset() + 1,
                                            rejection.key(),
                                            rejection.value(),
                                            rejection.reason()));
                        },
                        "scores wrong_value",
                        "expired-holds wrong_value",
                        "merchant-windows wrong_value",
                        "rejected-payments wrong_value"),
                createCase(
                        "a lost score that a duplicate conceals, and a timer that is not due",
                        output -> {
                            List<Score> preloaded = output.scores.stream()
                                    .filter(score ->
                                            score.eventId().matches("e1\\d") && !SAMPLE.containsKey(score.cardId()))
                                    .toList();
                            output.scores.set(output.scores.indexOf(preloaded.get(0)), preloaded.get(1));
                            output.expiredHolds.add(new Hold("card-hot", "e1", 1, Payment.MAX_EVENT_TIME));
                        },
                        "scores wrong_value",
                        "expired-holds unexpected"),
                createCase(
                        "swapped scores",
                        output -> {
                            int index = findScore(output, true);
                            Collections.swap(output.scores, index, index + 1);
                        },
                        "scores out_of_order"));
    }

    /** Ends one model within the second stage. */
    private RunLogs shortenModelLog() throws IOException {
        Path file = directory.resolve("model-1.jsonl");
        Files.write(file, Files.readAllLines(file).subList(0, 70));
        return new RunLogs(List.of(directory));
    }

    private static Arguments createCase(String name, Consumer<JobOutput> corruption, String... expectedDefects) {
        return arguments(name, corruption, List.of(expectedDefects));
    }

    private static int findScore(JobOutput output, boolean isInSample) {
        return SampleScenarios.findIndex(output.scores, Score::cardId, isInSample);
    }

    /** Sends two stages, which end before the models do, and returns the correct output in the order of a real job. */
    private JobOutput generateInput() throws Exception {
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            admin.createTopics(WORKLOAD.partitionCount());
            for (String name : List.of("first", "second")) {
                try (StageTopic stages = new StageTopic(topics)) {
                    stages.announceStage(WORKLOAD, name, 5000, 1_000_000, Duration.ZERO);
                    SHARES.forEach(share ->
                            new ShareGenerator(topics, WORKLOAD, share, 0).sendStage(stages.waitForStage(name)));
                }
            }
            JobOutput output = JobOutput.computeOutput(new InputSnapshot(
                    topics,
                    WORKLOAD.job(),
                    KeySample.ALL,
                    admin.getEndOffsets(topics.getPayments(), IsolationLevel.READ_UNCOMMITTED)));
            output.windows.sort(Comparator.comparingLong(MerchantWindow::windowStart));
            output.expiredHolds.sort(Comparator.comparingLong(Hold::expiresAt));
            return output;
        }
    }

    private RunLogs publishAndWatch(JobOutput output) throws Exception {
        try (OutputPublisher publisher = new OutputPublisher(topics)) {
            publisher.commitOutput(output);
            // Returns only when the markers of the committed transaction have been written.
            new OutputPublisher(topics).close();
        }
        for (Share share : SHARES) {
            new ShareModel(WORKLOAD, share, SAMPLE.share()).writeLog(directory);
            new ShareWatcher(topics, WORKLOAD, share, SAMPLE.share()).writeLog(directory, () -> true);
        }
        return new RunLogs(List.of(directory));
    }
}
