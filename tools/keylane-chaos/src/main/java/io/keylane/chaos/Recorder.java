package io.keylane.chaos;

import fraudchecker.kafka.PartitionScanner;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.model.KeySample;
import fraudchecker.verify.Verifier;
import fraudchecker.verify.VerifyReport;
import fraudchecker.watch.EventIndexParser;
import fraudchecker.workload.EventGenerator;
import fraudchecker.workload.Workload;
import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.chaos.check.CheckpointLedger;
import io.keylane.chaos.check.OutputCheck;
import io.keylane.chaos.check.ProcessMonitor;
import io.keylane.chaos.check.Promise;
import io.keylane.chaos.check.ScoreLatencies;
import io.keylane.chaos.check.ScoreObserver;
import io.keylane.chaos.check.StateCheck;
import io.keylane.chaos.check.Violations;
import io.keylane.chaos.check.VisibilityCheck;
import io.keylane.chaos.cluster.CommandRunner;
import io.keylane.chaos.cluster.EventLog;
import io.keylane.chaos.cluster.RepeatingTask;
import io.keylane.chaos.fault.FaultInjector;
import io.keylane.gatewayclient.GatewayClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Records what clients see while the faults run, and afterwards checks the record against the promises. */
final class Recorder {

    private static final Duration POLL_PAUSE = Duration.ofMillis(500);
    private static final Duration EXPORT_PAUSE = Duration.ofSeconds(5);
    private static final Duration LOOKUP_PAUSE = Duration.ofMillis(50);
    private static final Duration OUTPUT_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration SETTLE_TIME = Duration.ofSeconds(3);

    /** Enough consecutive events to cover all partitions. */
    private static final int CATCH_UP_EVENT_COUNT = 100;

    private final Topics topics;
    private final Workload workload;
    private final EventGenerator generator;
    private final ClusterClient client;
    private final Violations violations;
    private final EventLog log;
    private final ScoreObserver observer;
    private final CheckpointLedger ledger;
    private final StateSampler sampler;
    private final CommandRunner commands;
    private final LookupSampler lookups;
    private final List<RepeatingTask> tasks = new ArrayList<>();
    private @Nullable RepeatingTask exportTask;
    private @Nullable GatewayClient gateway;

    Recorder(
            CommandRunner commands,
            RunDirectory directory,
            Topics topics,
            Workload workload,
            ClusterClient client,
            Violations violations,
            EventLog log) {
        this.topics = topics;
        this.workload = workload;
        this.generator = new EventGenerator(workload);
        this.client = client;
        this.violations = violations;
        this.log = log;
        this.commands = commands;
        lookups = new LookupSampler(workload, violations);
        observer = new ScoreObserver(topics, workload.partitionCount());
        ledger = new CheckpointLedger(violations);
        StateCheck.Input input = (partition, startOffset, endOffset, model) -> PartitionScanner.scanRange(
                topics,
                new TopicPartition(topics.getPayments(), partition),
                startOffset,
                endOffset,
                record -> model.applyRecord(record.offset(), record.key(), record.value()));
        sampler = new StateSampler(
                commands,
                directory,
                new StateCheck(workload.job(), workload.partitionCount(), input, violations),
                violations,
                log);
    }

    void startRecording(ProcessMonitor processMonitor, boolean checksState) throws IOException {
        tasks.add(new RepeatingTask("score-observer", Duration.ZERO, observer::pollScores));
        tasks.add(new RepeatingTask("process-monitor", POLL_PAUSE, processMonitor::sampleNodes));
        tasks.add(new RepeatingTask("checkpoint-poller", POLL_PAUSE, () -> {
            try {
                pollCheckpoints();
            } catch (ClusterUnavailableException exception) {
                log.logEvent("No checkpoint history: " + exception.getMessage());
            }
        }));
        if (checksState) {
            exportTask = new RepeatingTask("state-sampler", EXPORT_PAUSE, sampler::sampleState);
            GatewayClient started = LookupSampler.startGateway(commands);
            gateway = started;
            tasks.add(new RepeatingTask("lookup-sampler", LOOKUP_PAUSE, () -> lookups.sampleCards(started)));
        }
    }

    /** Returns whether the scores of the valid events just before {@code eventIndex} have been visible. */
    boolean hasReachedEvent(long eventIndex) {
        return LongStream.rangeClosed(Math.max(0, eventIndex - CATCH_UP_EVENT_COUNT + 1), eventIndex)
                .allMatch(index -> generator.isInvalid(index) || observer.wasVisible(index));
    }

    ScoreLatencies createLatencies(ScoreLatencies.Schedule schedule) {
        return new ScoreLatencies(
                schedule,
                index -> !generator.isInvalid(index),
                index -> observer.wasVisible(index)
                        ? observer.getVisibleEpochMillis(index)
                        : System.currentTimeMillis());
    }

    /** Compares a last export and all output with the model. The input must have ended. */
    VerifyReport verifyResults() throws Exception {
        if (exportTask != null) {
            exportTask.stopTask();
        }
        if (!sampler.sampleState() && violations.isEmpty()) {
            violations.addViolation(Promise.P2, "the state of the healthy cluster cannot be exported");
        }
        log.logEvent("Comparing all output with the model");
        VerifyReport report = new Verifier(
                        topics,
                        workload.job(),
                        KeySample.ALL,
                        violations.isEmpty() ? OUTPUT_TIMEOUT : SETTLE_TIME,
                        SETTLE_TIME)
                .verifyOutput(observer.getObservation());
        report.messages().forEach(log::logEvent);
        OutputCheck.addDefects(report, violations);
        return report;
    }

    void stopRecording() throws InterruptedException {
        for (RepeatingTask task : tasks) {
            task.stopTask();
        }
        observer.close();
    }

    /** Checks the stopped recording against the checkpoints. Returns the number of checked scores. */
    long checkHistory(List<FaultInjector.QuorumLoss> quorumLosses) throws ExecutionException, InterruptedException {
        if (gateway != null && !lookups.sampleCards(gateway)) {
            violations.addViolation(
                    Promise.P5, "the gateway of the healthy cluster answers no lookup: " + lookups.getLastFailure());
        }
        pollCheckpoints();
        lookups.checkAnswers(topics, ledger.getCompleted());
        sampler.getResults().forEach(result -> ledger.checkExport(result.header()));
        quorumLosses.forEach(loss -> ledger.checkQuorumLoss(loss.startEpochMillis(), loss.endEpochMillis()));
        return checkVisibility();
    }

    ScoreObserver getObserver() {
        return observer;
    }

    CheckpointLedger getLedger() {
        return ledger;
    }

    LookupSampler getLookups() {
        return lookups;
    }

    StateSampler getSampler() {
        return sampler;
    }

    private void pollCheckpoints() {
        ledger.pollHistory(after ->
                client.getCheckpoints(CheckpointLedger.PAGE_SIZE, after).checkpoints());
    }

    /** Returns the number of checked scores. */
    private long checkVisibility() throws InterruptedException {
        List<Long> endOffsets;
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            endOffsets = admin.getEndOffsets(topics.getPayments(), IsolationLevel.READ_COMMITTED);
        } catch (ExecutionException exception) {
            throw new IllegalStateException("Cannot read the end offsets of " + topics.getPayments(), exception);
        }
        LongAdder scoreCount = new LongAdder();
        for (int partition = 0; partition < endOffsets.size(); partition++) {
            VisibilityCheck check = new VisibilityCheck(ledger, partition, violations);
            PartitionScanner.scanPartition(
                    topics, new TopicPartition(topics.getPayments(), partition), endOffsets.get(partition), record -> {
                        long eventIndex = EventIndexParser.parseEventIndex(record.value());
                        if (observer.wasVisible(eventIndex)) {
                            check.checkScore(record.offset(), observer.getVisibleEpochMillis(eventIndex));
                            scoreCount.increment();
                        }
                    });
        }
        return scoreCount.sum();
    }
}
