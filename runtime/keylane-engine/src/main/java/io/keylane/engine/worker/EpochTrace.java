package io.keylane.engine.worker;

import io.keylane.protocol.PhaseLatency;
import io.keylane.protocol.message.ControlMessage.EpochTimes;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The latest published epochs of all lanes of one worker process, and the meters of their phases. Thread-safe. */
public final class EpochTrace {
    static final String PHASE_METER = "keylane.worker.epoch.phase";

    /** Over a minute at the shortest checkpoint intervals, in under 1 MB. */
    static final int MAX_ENTRY_COUNT = 8192;

    /** Consecutive parts of an epoch's life on one worker. */
    public enum Phase {
        /** From the previous trigger to its own. A record waits for half of that on average. */
        OPEN,
        BARRIER,
        ALIGNMENT,
        DRAIN,
        STAGING,
        COMMIT,
        PUBLICATION;

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * @param sequence counts the entries of this process from 1
     * @param attempt the one in which the lane started on this worker
     * @param triggerEpochMillis the wall-clock time of the trigger
     */
    public record Entry(
            long sequence, int attempt, int laneIndex, long triggerEpochMillis, long openMicros, EpochTimes times) {
        /** Returns the time from the trigger to the end of {@code phase}. A phase that an epoch skips takes no time. */
        public long getEndMicros(Phase phase) {
            long micros =
                    switch (phase) {
                        case OPEN -> 0;
                        case BARRIER -> times.barrierEmittedMicros();
                        case ALIGNMENT -> times.alignedMicros();
                        case DRAIN -> times.drainedMicros();
                        case STAGING -> times.durableMicros();
                        case COMMIT -> times.completedMicros();
                        case PUBLICATION -> times.visibleMicros();
                    };
            return Math.max(micros, getStartMicros(phase));
        }

        public long getDurationMicros(Phase phase) {
            return phase == Phase.OPEN ? openMicros : getEndMicros(phase) - getStartMicros(phase);
        }

        private long getStartMicros(Phase phase) {
            return phase == Phase.OPEN ? 0 : getEndMicros(PHASES.get(phase.ordinal() - 1));
        }
    }

    private static final List<Phase> PHASES = List.of(Phase.values());

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private final List<Timer> timersByPhase;
    private final Counter laneStarts;
    private long lastSequence;

    /** By phase, the sum of its durations since {@link #takeLatency}, each weighted by the time for which its epoch was open. */
    private final double[] weightedMicrosByPhase = new double[PHASES.size()];

    private long totalOpenMicros;

    EpochTrace(MeterRegistry registry) {
        timersByPhase = Arrays.stream(Phase.values())
                .map(phase -> registry.timer(PHASE_METER, "phase", phase.getLabel()))
                .toList();
        laneStarts = registry.counter("keylane.worker.lane.starts");
    }

    void countLaneStart() {
        laneStarts.increment();
    }

    synchronized void addEpoch(int attempt, int laneIndex, long triggerEpochMillis, long openMicros, EpochTimes times) {
        var entry = new Entry(++lastSequence, attempt, laneIndex, triggerEpochMillis, openMicros, times);
        if (entries.size() == MAX_ENTRY_COUNT) {
            entries.removeFirst();
        }
        entries.addLast(entry);
        for (Phase phase : PHASES) {
            timersByPhase.get(phase.ordinal()).record(entry.getDurationMicros(phase), TimeUnit.MICROSECONDS);
            weightedMicrosByPhase[phase.ordinal()] += (double) openMicros * entry.getDurationMicros(phase);
        }
        totalOpenMicros += openMicros;
    }

    /** Returns the latency of evenly arriving records in the epochs since the previous call, or null if there was none. */
    synchronized @Nullable PhaseLatency takeLatency() {
        PhaseLatency latency = totalOpenMicros == 0
                ? null
                : new PhaseLatency(
                        computeMeanMillis(Phase.OPEN) / 2,
                        computeMeanMillis(Phase.BARRIER),
                        computeMeanMillis(Phase.ALIGNMENT),
                        computeMeanMillis(Phase.DRAIN),
                        computeMeanMillis(Phase.STAGING),
                        computeMeanMillis(Phase.COMMIT),
                        computeMeanMillis(Phase.PUBLICATION));
        Arrays.fill(weightedMicrosByPhase, 0);
        totalOpenMicros = 0;
        return latency;
    }

    private long computeMeanMillis(Phase phase) {
        return Math.round(weightedMicrosByPhase[phase.ordinal()] / totalOpenMicros / 1000);
    }

    /** Returns all entries if {@code afterSequence} is ahead of this trace, and thus from an earlier process. */
    public synchronized List<Entry> listEntries(long afterSequence) {
        return entries.stream()
                .filter(entry -> entry.sequence() > afterSequence || afterSequence > lastSequence)
                .toList();
    }

    /** Returns {@link #listEntries} with a header. Each phase's column is the time from the trigger to its end. */
    public String formatCsv(long afterSequence) {
        List<Phase> closedPhases = PHASES.subList(1, PHASES.size());
        StringBuilder text = new StringBuilder("sequence,attempt,lane,epoch,trigger_unix_ms");
        closedPhases.forEach(phase -> text.append(',').append(phase.getLabel()).append("_end_ms"));
        for (Entry entry : listEntries(afterSequence)) {
            text.append('\n').append(entry.sequence()).append(',').append(entry.attempt());
            text.append(',').append(entry.laneIndex());
            text.append(',').append(entry.times().epoch()).append(',').append(entry.triggerEpochMillis());
            closedPhases.forEach(phase -> text.append(',').append((entry.getEndMicros(phase) + 500) / 1000));
        }
        return text.append('\n').toString();
    }
}
