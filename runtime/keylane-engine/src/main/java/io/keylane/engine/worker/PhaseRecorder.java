package io.keylane.engine.worker;

import io.keylane.protocol.message.ControlMessage.EpochTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Records when each epoch of an attempt passes each step on this worker. Thread-safe. */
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

    private record Timeline(long triggerNanos, long[] microsByStep) {}

    private final LongSupplier clockNanos;
    private final NavigableMap<Long, Timeline> timelines = new TreeMap<>();
    private final long[] lastEpochByStep = new long[Step.values().length];

    PhaseRecorder(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    synchronized void recordTrigger(long firstEpoch, long lastEpoch) {
        for (long epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
            timelines.put(epoch, new Timeline(clockNanos.getAsLong(), new long[lastEpochByStep.length]));
        }
        timelines.headMap(lastEpoch - MAX_EPOCH_COUNT, true).clear();
    }

    /** Each task calls this for the same {@code step} and {@code epoch}, and the last call counts. */
    synchronized void recordStep(Step step, long epoch) {
        Timeline timeline = timelines.get(epoch);
        if (timeline != null) {
            timeline.microsByStep()[step.ordinal()] = (clockNanos.getAsLong() - timeline.triggerNanos()) / 1000;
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
        visible.forEach((epoch, timeline) -> {
            long[] micros = timeline.microsByStep();
            epochs.add(new EpochTimes(epoch, micros[0], micros[1], micros[2], micros[3], micros[4], micros[5]));
        });
        visible.clear();
        return epochs;
    }
}
