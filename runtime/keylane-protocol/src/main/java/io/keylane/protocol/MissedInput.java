package io.keylane.protocol;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ReplaySource;
import io.keylane.api.connector.ReplaySource.EndOffset;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.state.State;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The input that one rolling state lacks, apart from what has expired at the present watermark. The last two components are null if
 * release 0.4.0 stored it.
 *
 * @param maxEventTime any record up to this time may be missing; {@link Long#MIN_VALUE} if there is none
 * @param laterTimes the other times of missing records; null if there are none
 * @param sources those whose records reach the state's operator, except those of a backfill
 * @param windowMillis the declared windows, ascending
 */
public record MissedInput(
        long maxEventTime,
        @Nullable Backfill backfill,
        @Nullable TimeRanges laterTimes,
        @Nullable List<String> sources,
        @Nullable List<Long> windowMillis) {
    public static final MissedInput NONE = new MissedInput(Long.MIN_VALUE, null, null, null, null);

    /**
     * The sources that supply the records of {@code liveSource} before {@code endOffsets}.
     *
     * @param endOffsets by partition; empty before the first attempt, and once it has finished
     * @param isFinished whether an aligned checkpoint has covered all {@code sources}
     * @param startOffsets by partition; null if release 0.4.0 began it
     */
    public record Backfill(
            List<String> sources,
            String liveSource,
            List<EndOffset> endOffsets,
            boolean isFinished,
            @Nullable List<Long> startOffsets) {
        public boolean needsEndOffsets() {
            return !isFinished && endOffsets.isEmpty();
        }

        public Backfill withProgress(List<EndOffset> newEndOffsets, boolean isNowFinished) {
            return new Backfill(sources, liveSource, newEndOffsets, isNowFinished, startOffsets);
        }

        /** A later version may append offsets for added partitions. */
        private boolean keepsStartOffsets(Backfill stored) {
            List<Long> declared = Objects.requireNonNull(startOffsets);
            return stored.startOffsets == null
                    || stored.startOffsets.equals(
                            declared.subList(0, Math.min(declared.size(), stored.startOffsets.size())));
        }
    }

    /** Returns the declaration for a state of {@code operator}, or null unless it is the head of a rolling state. */
    static @Nullable MissedInput describeState(JobGraph graph, GraphNode operator, State<?> state) {
        RollingState<?> owner = RollingState.findOwner(state);
        if (owner == null || !owner.getName().equals(state.getName())) {
            return null;
        }
        List<ReplaySource.Options> backfills = graph.listBackfills(operator);
        Backfill backfill = backfills.stream()
                .filter(options -> operator.keyedDepth() == 1
                        && options.state().getStates().contains(state))
                .map(options -> new Backfill(
                        options.sourceNames(), options.liveSourceName(), List.of(), false, options.startOffsets()))
                .findFirst()
                .orElse(null);
        List<String> sources = operator.findSourceIndexes().stream()
                .map(index -> ((Operation.Read<?>) graph.getNodes().get(index).operation()).name())
                .filter(name -> backfills.stream()
                        .noneMatch(options -> options.sourceNames().contains(name)))
                .sorted()
                .toList();
        return new MissedInput(Long.MIN_VALUE, backfill, null, sources, owner.listWindowMillis());
    }

    /** Returns why a state with {@code stored} cannot have this declaration, or null. */
    public @Nullable String findConflict(@Nullable MissedInput stored) {
        Backfill storedBackfill = stored == null ? null : stored.backfill;
        if (backfill == null) {
            return null;
        } else if (storedBackfill == null
                || !storedBackfill.sources.equals(backfill.sources)
                || !storedBackfill.liveSource.equals(backfill.liveSource)) {
            return "it has records already, which a new or changed backfill would count twice. Give the state a new name";
        }
        return backfill.keepsStartOffsets(storedBackfill)
                ? null
                : "its backfill has begun at startOffsets=%s, and cannot change to startOffsets=%s. Give the state a new name"
                        .formatted(storedBackfill.startOffsets, backfill.startOffsets);
    }

    /** Returns this declaration with the missed times and the backfill of {@code stored}. */
    public MissedInput continueFrom(MissedInput stored) {
        return new MissedInput(stored.maxEventTime, stored.backfill, stored.laterTimes, sources, windowMillis);
    }

    public MissedInput withBackfill(Backfill newBackfill) {
        return new MissedInput(maxEventTime, newBackfill, laterTimes, sources, windowMillis);
    }

    /** Returns this input for a job whose sources have the names that {@code getSourceName} returns for the stored ones. */
    public MissedInput renameSources(UnaryOperator<String> getSourceName) {
        MissedInput renamed = sources == null
                ? this
                : withSources(sources.stream().map(getSourceName).sorted().toList());
        return backfill == null
                ? renamed
                : renamed.withBackfill(new Backfill(
                        backfill.sources,
                        getSourceName.apply(backfill.liveSource),
                        backfill.endOffsets,
                        backfill.isFinished,
                        backfill.startOffsets));
    }

    MissedInput withSources(List<String> newSources) {
        return new MissedInput(maxEventTime, backfill, laterTimes, newSources, windowMillis);
    }

    /** {@code times} is empty, or its first range has no start. */
    MissedInput addTimes(TimeRanges times) {
        TimeRanges union = TimeRanges.coverPast(maxEventTime)
                .addTimes(times)
                .addTimes(Objects.requireNonNullElse(laterTimes, TimeRanges.EMPTY));
        List<TimeRanges.Range> later = union.ranges().stream().skip(1).toList();
        return new MissedInput(
                union.getFirstEnd(), backfill, later.isEmpty() ? null : new TimeRanges(later), sources, windowMillis);
    }

    /** Returns the result of {@code KeyContext.getMaxMissedEventTime}. */
    public long computeMaxEventTime(long endTimeMillis) {
        if (backfill != null && !backfill.isFinished) {
            return Long.MAX_VALUE;
        }
        long maxTime =
                laterTimes == null ? maxEventTime : Math.max(maxEventTime, laterTimes.findRangeEnd(endTimeMillis));
        return Math.min(maxTime, Long.MAX_VALUE - 1);
    }
}
