package fraudchecker.selftest;

import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.model.KeySample;
import fraudchecker.produce.LineReplayer;
import fraudchecker.produce.Phase;
import fraudchecker.produce.PhaseProducer;
import fraudchecker.util.Utf8;
import fraudchecker.verify.InputSnapshot;
import fraudchecker.verify.Verifier;
import fraudchecker.verify.VerifyReport;
import fraudchecker.watch.Observation;
import fraudchecker.watch.WatchSettings;
import fraudchecker.watch.Watcher;
import fraudchecker.workload.Workload;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/** The topics of one scenario. They are deleted on close. */
final class Fixture implements AutoCloseable {
    private static final Workload WORKLOAD = Workload.parseProperties(Map.of(
            "partitions", 2,
            "events", 10_000,
            "cards", 500,
            "merchants", 20,
            "preload", 1,
            "hot_card_share", 0.05,
            "invalid_share", 0.01,
            "event_time_rate", 100,
            "hold-timeout-ms", 20_000,
            "window-ms", 10_000));

    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SETTLE_TIME = Duration.ofSeconds(1);

    private final Topics topics;
    private final TopicAdmin admin;
    private @Nullable OutputPublisher publisher;
    private @Nullable Observation observation;
    private KeySample sample = KeySample.ALL;

    Fixture(Topics topics) {
        this.topics = topics;
        this.admin = new TopicAdmin(topics);
    }

    /** Produces the generated input in two phases and returns the model's output for it. */
    JobOutput generateInput() throws Exception {
        new PhaseProducer(topics, WORKLOAD, Phase.PRELOAD, 0).producePhase();
        new PhaseProducer(topics, WORKLOAD, Phase.MEASURED, 0).producePhase();
        return computeOutput();
    }

    /** Produces KEY-TAB-VALUE lines and returns the model's output for them. */
    JobOutput replayInput(String lines) throws Exception {
        LineReplayer.replayLines(topics, WORKLOAD, new ByteArrayInputStream(Utf8.encodeText(lines)), 0);
        return computeOutput();
    }

    OutputPublisher getPublisher() {
        if (publisher == null) {
            publisher = new OutputPublisher(topics);
        }
        return publisher;
    }

    /** Returns a fixture with separate topics on the same cluster. */
    Fixture createSibling() {
        return new Fixture(new Topics(topics.bootstrapServers(), topics.prefix() + "sibling-"));
    }

    Observation watchScores() throws Exception {
        Watcher.Result result = new Watcher(
                        topics, new WatchSettings(Duration.ofSeconds(30), List.of(), 1, List.of(), false))
                .watchPhase(Phase.MEASURED);
        if (result.report().eventCount() != result.report().expectedEventCount()) {
            throw new IllegalStateException("watch did not count every score: " + result.report());
        }
        return result.observation();
    }

    /** Makes verifyOutput treat {@code source} as an observation of this fixture's scores. */
    void setObservation(Observation source) {
        observation = new Observation(topics.getScores(), source.partitions());
    }

    void setSample(KeySample newSample) {
        sample = newSample;
    }

    VerifyReport verifyOutput() throws Exception {
        return new Verifier(topics, WORKLOAD.job(), sample, TIMEOUT, SETTLE_TIME).verifyOutput(observation);
    }

    @Override
    public void close() throws ExecutionException, InterruptedException {
        try (admin) {
            if (publisher != null) {
                publisher.close();
            }
            admin.deleteTopics();
        }
    }

    private JobOutput computeOutput() throws Exception {
        List<Long> endOffsets = admin.getEndOffsets(topics.getPayments(), IsolationLevel.READ_COMMITTED);
        return JobOutput.computeOutput(new InputSnapshot(topics, WORKLOAD.job(), KeySample.ALL, endOffsets));
    }
}
