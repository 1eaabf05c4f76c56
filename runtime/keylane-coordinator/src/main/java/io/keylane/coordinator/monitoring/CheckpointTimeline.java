package io.keylane.coordinator.monitoring;

import io.keylane.coordinator.admin.CheckpointPhase;
import io.keylane.coordinator.admin.PhaseDuration;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.ControlMessage.EpochTimes;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The times of one checkpoint on the leader and on each worker. No two clocks are compared: a worker's steps are counted
 * back from the arrival of its acknowledgment at the leader. If lanes commit, no trigger or acknowledgment marks an epoch at the leader,
 * so each worker's steps count from its own trigger.
 */
public final class CheckpointTimeline {
    private final Map<String, Long> acknowledgmentNanosByWorker = new HashMap<>();
    private final Map<String, EpochTimes> timesByWorker = new TreeMap<>();
    private long triggerNanos;
    private long commitNanos;
    private int workerCount;
    private boolean hasLaneCommits;
    /** Null before the commit. */
    private @Nullable CheckpointId checkpoint;

    void recordAcknowledgment(String workerName, long nowNanos) {
        acknowledgmentNanosByWorker.putIfAbsent(workerName, nowNanos);
    }

    void recordCommit(CheckpointId committed, long epochTriggerNanos, long nowNanos, int attemptWorkerCount) {
        checkpoint = committed;
        triggerNanos = epochTriggerNanos;
        commitNanos = nowNanos;
        workerCount = attemptWorkerCount;
    }

    /** Makes this the timeline of an epoch that {@code laneCount} lanes commit by themselves. */
    static CheckpointTimeline createForLanes(CheckpointId epoch, int laneCount) {
        var timeline = new CheckpointTimeline();
        timeline.recordCommit(epoch, 0, 0, laneCount);
        timeline.hasLaneCommits = true;
        return timeline;
    }

    /** Returns whether the times of all workers are now known. Those of a worker that commits by itself may precede the commit. */
    boolean addTimes(String workerName, EpochTimes times) {
        if (!hasLaneCommits && !acknowledgmentNanosByWorker.containsKey(workerName)) {
            return false;
        }
        timesByWorker.put(workerName, times);
        return checkpoint != null && timesByWorker.size() == workerCount;
    }

    public CheckpointId getCheckpoint() {
        return Objects.requireNonNull(checkpoint);
    }

    /** Returns the time that one worker spent in {@code phase}. For the barrier, it excludes the wait for other workers. */
    public long getWorkerMicros(String workerName, CheckpointPhase phase) {
        EpochTimes times = getTimes(workerName);
        return switch (phase) {
            case BARRIER -> getEndMicros(workerName, EpochTimes::barrierEmittedMicros);
            case DRAIN -> Math.max(0, times.drainedMicros() - times.alignedMicros());
            case STAGING -> times.durableMicros() - times.drainedMicros();
            case COMMIT -> times.completedMicros() - times.durableMicros();
            case PUBLICATION -> times.visibleMicros() - times.completedMicros();
        };
    }

    List<PhaseDuration> computePhases(String leaderName) {
        long alignedMicros = getEndMicros(findLastWorker(EpochTimes::alignedMicros), EpochTimes::alignedMicros);
        String lastDrained = findLastWorker(EpochTimes::drainedMicros);
        long drainedMicros = Math.max(alignedMicros, getEndMicros(lastDrained, EpochTimes::drainedMicros));
        String lastDurable = findLastWorker(EpochTimes::durableMicros);
        long durableMicros = Math.max(drainedMicros, getEndMicros(lastDurable, EpochTimes::durableMicros));
        long committedMicros = Math.max(
                durableMicros,
                hasLaneCommits
                        ? getTimes(findLastWorker(EpochTimes::completedMicros)).completedMicros()
                        : (commitNanos - triggerNanos) / 1000);
        String lastPublisher = findMaxWorker(name -> getWorkerMicros(name, CheckpointPhase.PUBLICATION));
        return List.of(
                new PhaseDuration(
                        CheckpointPhase.BARRIER, alignedMicros, findLastWorker(EpochTimes::barrierEmittedMicros)),
                new PhaseDuration(CheckpointPhase.DRAIN, drainedMicros - alignedMicros, lastDrained),
                new PhaseDuration(CheckpointPhase.STAGING, durableMicros - drainedMicros, lastDurable),
                new PhaseDuration(CheckpointPhase.COMMIT, committedMicros - durableMicros, leaderName),
                new PhaseDuration(
                        CheckpointPhase.PUBLICATION,
                        getWorkerMicros(lastPublisher, CheckpointPhase.PUBLICATION),
                        lastPublisher));
    }

    /** Returns the phases of one worker. Each has its turn, so that a percentile over epochs is one over the output of all. */
    public List<PhaseDuration> sampleWorkerPhases() {
        String workerName = List.copyOf(timesByWorker.keySet())
                .get(Math.floorMod(getCheckpoint().epoch(), timesByWorker.size()));
        return Arrays.stream(CheckpointPhase.values())
                .map(phase -> new PhaseDuration(phase, getWorkerMicros(workerName, phase), workerName))
                .toList();
    }

    private String findLastWorker(ToLongFunction<EpochTimes> step) {
        return findMaxWorker(name -> getEndMicros(name, step));
    }

    private String findMaxWorker(ToLongFunction<String> getMicros) {
        return Collections.max(timesByWorker.keySet(), Comparator.comparingLong(getMicros));
    }

    /** Returns the time from the leader's trigger until the worker finished {@code step}. */
    private long getEndMicros(String workerName, ToLongFunction<EpochTimes> step) {
        EpochTimes times = getTimes(workerName);
        if (hasLaneCommits) {
            return step.applyAsLong(times);
        }
        long acknowledgmentNanos = Objects.requireNonNull(acknowledgmentNanosByWorker.get(workerName));
        return Math.max(
                0, (acknowledgmentNanos - triggerNanos) / 1000 - times.durableMicros() + step.applyAsLong(times));
    }

    private EpochTimes getTimes(String workerName) {
        return Objects.requireNonNull(timesByWorker.get(workerName));
    }
}
