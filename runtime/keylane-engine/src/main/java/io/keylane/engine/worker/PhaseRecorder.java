package io.keylane.engine.worker;

import io.keylane.protocol.message.ControlMessage.EpochTimes;
import io.keylane.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Records when each epoch of an attempt passes each step on this worker, and adds it to the {@link EpochTrace}. Thread-safe. */
final class PhaseRecorder {
    /** In the order in which an epoch passes them. */
    enum Step {
        BARRIER_EMITTED,
        ALIGNED,
        DRAINED,
        DURABLE,
        COMPLETED,
        VISIBLE
    }

    /** Bounds the memory while epochs are triggered and none becomes visible. */
    private static final int MAX_EPOCH_COUNT = 1024;

    private record Timeline(long triggerNanos, long triggerEpochMillis, long openMicros, long[] microsByStep) {}

    private final Environment environment;
    private final LongSupplier clockNanos;
    private final EpochTrace trace;
    private final int attempt;
    private final int laneIndex;
    private final NavigableMap<Long, Timeline> timelines = new TreeMap<>();
    private final long[] lastEpochByStep = new long[Step.values().length];
    private long openNanos;

    PhaseRecorder(Environment environment, EpochTrace trace, int attempt, int laneIndex) {
        this.environment = environment;
        this.clockNanos = environment.getMainLoop()::getNanos;
        this.trace = trace;
        this.attempt = attempt;
        this.laneIndex = laneIndex;
        openNanos = clockNanos.getAsLong();
        trace.countLaneStart();
    }

    synchronized void recordTrigger(long firstEpoch, long lastEpoch) {
        long nowNanos = clockNanos.getAsLong();
        for (long epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
            long openMicros = (nowNanos - openNanos) / 1000;
            timelines.put(
                    epoch,
                    new Timeline(nowNanos, environment.getEpochMillis(), openMicros, new long[lastEpochByStep.length]));
            openNanos = nowNanos;
        }
        timelines.headMap(lastEpoch - MAX_EPOCH_COUNT, true).clear();
    }

    /** Each task calls this for the same {@code step} and {@code epoch}, and the last call counts. */
    synchronized void recordStep(Step step, long epoch) {
        Timeline timeline = timelines.get(epoch);
        if (timeline != null) {
            timeline.microsByStep()[step.ordinal()] = (clockNanos.getAsLong() - timeline.triggerNanos()) / 1000;
            if (step == Step.VISIBLE) {
                trace.addEpoch(
                        attempt,
                        laneIndex,
                        timeline.triggerEpochMillis(),
                        timeline.openMicros(),
                        createTimes(epoch, timeline));
            }
        }
    }

    /** Records {@code step} for each epoch up to {@code lastEpoch} that an earlier call has not covered. */
    synchronized void recordStepThrough(Step step, long lastEpoch) {
        long previousEpoch = lastEpochByStep[step.ordinal()];
        if (lastEpoch > previousEpoch) {
            lastEpochByStep[step.ordinal()] = lastEpoch;
            timelines.subMap(previousEpoch, false, lastEpoch, true).keySet().forEach(epoch -> recordStep(step, epoch));
        }
    }

    /** Removes and returns the epochs whose output is visible. */
    synchronized List<EpochTimes> takeVisibleEpochs() {
        var visible = timelines.headMap(lastEpochByStep[Step.VISIBLE.ordinal()], true);
        List<EpochTimes> epochs = new ArrayList<>();
        visible.forEach((epoch, timeline) -> epochs.add(createTimes(epoch, timeline)));
        visible.clear();
        return epochs;
    }

    private static EpochTimes createTimes(long epoch, Timeline timeline) {
        long[] micros = timeline.microsByStep();
        return new EpochTimes(epoch, micros[0], micros[1], micros[2], micros[3], micros[4], micros[5]);
    }
}
