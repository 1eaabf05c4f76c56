package io.keylane.coordinator.monitoring;

import io.keylane.coordinator.admin.PhaseDuration;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import io.keylane.protocol.message.ControlMessage.EpochTimes;
import io.keylane.protocol.message.ControlMessage.PhaseReport;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Times the phases of one job's checkpoints during one leadership. Nothing here is replicated, and a checkpoint with a
 * lost {@link PhaseReport} gets no phases.
 *
 * <p>Thread ownership: the main loop.
 */
public final class PhaseMonitor {
    private static final int MAX_PENDING_COUNT = 1024;
    private static final int MAX_FINISHED_COUNT = 4096;
    private static final Duration[] BUCKETS = LongStream.of(2, 5, 10, 20, 35, 50, 75, 100, 150, 250, 500, 1_000, 5_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final String jobName;
    private final String leaderName;
    private final LongSupplier clockNanos;
    private final MeterRegistry registry;
    private final Set<Meter> meters = new HashSet<>();
    private final Map<CheckpointId, CheckpointTimeline> pendingTimelines = new LinkedHashMap<>();
    private final Map<CheckpointId, List<PhaseDuration>> finishedPhases = new LinkedHashMap<>();

    public PhaseMonitor(String jobName, String leaderName, LongSupplier clockNanos, MeterRegistry registry) {
        this.jobName = jobName;
        this.leaderName = leaderName;
        this.clockNanos = clockNanos;
        this.registry = registry;
    }

    public void handleAcknowledgments(String workerName, int attempt, List<EpochAcknowledgment> acknowledgments) {
        for (EpochAcknowledgment acknowledgment : acknowledgments) {
            pendingTimelines
                    .computeIfAbsent(new CheckpointId(attempt, acknowledgment.epoch()), id -> new CheckpointTimeline())
                    .recordAcknowledgment(workerName, clockNanos.getAsLong());
            removeOldest(pendingTimelines, MAX_PENDING_COUNT);
        }
    }

    /** {@code checkpoint} gets the phases of {@code oldestEpoch}, the epoch in it whose results have waited longest. */
    public void handleCommit(CheckpointId checkpoint, long oldestEpoch, long triggerNanos, int workerCount) {
        CheckpointTimeline timeline = pendingTimelines.get(new CheckpointId(checkpoint.attempt(), oldestEpoch));
        if (timeline != null) {
            timeline.recordCommit(checkpoint, triggerNanos, clockNanos.getAsLong(), workerCount);
        }
    }

    /** Must precede {@link #handleReport} in an attempt whose lanes commit. It replaces the acknowledgments and the commits. */
    public void addLaneEpochs(PhaseReport report, int laneCount) {
        for (EpochTimes times : report.epochs()) {
            pendingTimelines.computeIfAbsent(
                    new CheckpointId(report.attempt(), times.epoch()),
                    epoch -> CheckpointTimeline.createForLanes(epoch, laneCount));
            removeOldest(pendingTimelines, MAX_PENDING_COUNT);
        }
    }

    /** {@code onFinished} receives the phases of each checkpoint for which {@code report} was the last one missing. */
    public void handleReport(
            String workerName, PhaseReport report, BiConsumer<CheckpointTimeline, List<PhaseDuration>> onFinished) {
        for (EpochTimes times : report.epochs()) {
            var checkpoint = new CheckpointId(report.attempt(), times.epoch());
            CheckpointTimeline timeline = pendingTimelines.get(checkpoint);
            if (timeline != null && timeline.addTimes(workerName, times)) {
                pendingTimelines.remove(checkpoint);
                List<PhaseDuration> phases = timeline.computePhases(leaderName);
                finishedPhases.put(timeline.getCheckpoint(), phases);
                removeOldest(finishedPhases, MAX_FINISHED_COUNT);
                phases.forEach(this::updateMeters);
                onFinished.accept(timeline, phases);
            }
        }
    }

    public @Nullable List<PhaseDuration> findPhases(CheckpointId checkpoint) {
        return finishedPhases.get(checkpoint);
    }

    public void removeMeters() {
        meters.forEach(registry::remove);
        meters.clear();
    }

    private void updateMeters(PhaseDuration duration) {
        Tags tags =
                Tags.of("job_name", jobName, "phase", duration.phase().name().toLowerCase(Locale.ROOT));
        Timer timer = Timer.builder("keylane.job.checkpoint.phase")
                .description("The duration of one phase of a checkpoint")
                .serviceLevelObjectives(BUCKETS)
                .tags(tags)
                .register(registry);
        timer.record(duration.durationMicros(), TimeUnit.MICROSECONDS);
        Counter counter = Counter.builder("keylane.job.checkpoint.slowest.seconds")
                .description("The duration of the phases that a node finished last")
                .tags(tags.and("slowest_node", duration.slowestNode()))
                .register(registry);
        counter.increment(duration.durationMicros() / 1e6);
        meters.add(timer);
        meters.add(counter);
    }

    private static void removeOldest(Map<CheckpointId, ?> entries, int maxCount) {
        if (entries.size() > maxCount) {
            entries.remove(entries.keySet().iterator().next());
        }
    }
}
