package io.keylane.protocol;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ReplaySource.EndOffset;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.state.State;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input that a job has read without one of its rolling states.
 *
 * @param maxEventTime bounds the missed records that no backfill supplies; {@link Long#MIN_VALUE} if there are none
 */
public record MissedInput(long maxEventTime, @Nullable Backfill backfill) {
    /**
     * The sources that supply the records of {@code liveSource} before {@code endOffsets}.
     *
     * @param endOffsets by partition; empty before the first attempt, and once it has finished
     * @param isFinished whether an aligned checkpoint has covered all {@code sources}
     */
    public record Backfill(List<String> sources, String liveSource, List<EndOffset> endOffsets, boolean isFinished) {
        public boolean needsEndOffsets() {
            return !isFinished && endOffsets.isEmpty();
        }
    }

    /** Returns the declaration for a state of {@code operator}, or null unless it is the head of a rolling state. */
    static @Nullable MissedInput describeState(JobGraph graph, GraphNode operator, State<?> state) {
        RollingState<?> owner = RollingState.findOwner(state);
        if (owner == null || !owner.getName().equals(state.getName())) {
            return null;
        }
        return new MissedInput(
                Long.MIN_VALUE,
                graph.listBackfills(operator).stream()
                        .filter(options -> operator.keyedDepth() == 1
                                && options.state().getStates().contains(state))
                        .map(options -> new Backfill(options.sourceNames(), options.liveSourceName(), List.of(), false))
                        .findFirst()
                        .orElse(null));
    }

    /** Returns why a state with {@code stored} cannot have this declaration, or null. */
    public @Nullable String findConflict(@Nullable MissedInput stored) {
        Backfill storedBackfill = stored == null ? null : stored.backfill;
        boolean isUnchanged = backfill == null
                || (storedBackfill != null
                        && storedBackfill.sources.equals(backfill.sources)
                        && storedBackfill.liveSource.equals(backfill.liveSource));
        return isUnchanged
                ? null
                : "it has records already, which a new or changed backfill would count twice. Give the state a new name";
    }

    /** Returns the result of {@code KeyContext.getMaxMissedEventTime}. */
    long computeMaxEventTime() {
        return backfill == null || backfill.isFinished ? maxEventTime : Long.MAX_VALUE;
    }
}
