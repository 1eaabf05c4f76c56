package io.keylane.protocol;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.api.state.CollectionState;
import io.keylane.api.state.ListState;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.protocol.format.TaggedExpiry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes one state of a keyed operator, or the operator's timers.
 *
 * @param state the state name; empty for {@link Kind#TIMERS}
 * @param mapKeyFormat empty unless the kind is {@link Kind#MAP} or {@link Kind#LIST}
 * @param valueFormat empty for {@link Kind#TIMERS}
 * @param ttlMillis as {@link State#getTtlMillis}; 0 if release 0.1.0 stored the schema
 * @param isRemoved in a catalog, whether the job no longer declares the state; among a job's declarations, it marks the
 *     confirmation that the source, operator or state named by {@code operator} may be missing
 * @param timing only for {@link Kind#TIMERS}; null if release 0.2.0 or earlier stored the schema
 * @param ttlChanges null in a declaration, and unless the TTL has changed
 * @param missedInput only for the head of a rolling state
 */
public record StateSchema(
        String operator,
        String state,
        Kind kind,
        String keyFormat,
        String mapKeyFormat,
        String valueFormat,
        long ttlMillis,
        boolean isRemoved,
        @Nullable OperatorTiming timing,
        @Nullable TtlHistory ttlChanges,
        @Nullable MissedInput missedInput) {
    /** Creates a schema without {@code ttlChanges} and {@code missedInput}. */
    public StateSchema(
            String operator,
            String state,
            Kind kind,
            String keyFormat,
            String mapKeyFormat,
            String valueFormat,
            long ttlMillis,
            boolean isRemoved,
            @Nullable OperatorTiming timing) {
        this(operator, state, kind, keyFormat, mapKeyFormat, valueFormat, ttlMillis, isRemoved, timing, null, null);
    }

    /** Creates a schema without {@code timing}. */
    public StateSchema(
            String operator,
            String state,
            Kind kind,
            String keyFormat,
            String mapKeyFormat,
            String valueFormat,
            long ttlMillis,
            boolean isRemoved) {
        this(operator, state, kind, keyFormat, mapKeyFormat, valueFormat, ttlMillis, isRemoved, null);
    }

    /** Creates the schema of timers, or of a state without a time to live. */
    public StateSchema(
            String operator, String state, Kind kind, String keyFormat, String mapKeyFormat, String valueFormat) {
        this(operator, state, kind, keyFormat, mapKeyFormat, valueFormat, State.NO_EXPIRY, false);
    }

    /** The ordinals are stored. */
    public enum Kind {
        TIMERS,
        /** A value, or the accumulator of a reducing or aggregating state. */
        VALUE,
        MAP,
        /** Stored like a map from the position of each element. */
        LIST
    }

    /** Returns the schemas of all keyed operators of {@code graph}, and its confirmed removals. */
    public static List<StateSchema> describeGraph(JobGraph graph) {
        List<StateSchema> schemas = new ArrayList<>();
        for (GraphNode node : graph.getNodes()) {
            if (!(node.operation() instanceof Operation.Process<?, ?, ?> process)) {
                continue;
            }
            String keyFormat = process.keySerializer().getKeyFormat();
            schemas.add(new StateSchema(
                    process.name(),
                    "",
                    Kind.TIMERS,
                    keyFormat,
                    "",
                    "",
                    State.NO_EXPIRY,
                    false,
                    OperatorTiming.describeOperator(graph, node, process.function())));
            for (State<?> state : process.states()) {
                String mapKeyFormat = state instanceof CollectionState<?, ?> collection
                        ? collection.getKeySerializer().getKeyFormat()
                        : "";
                schemas.add(new StateSchema(
                                process.name(),
                                state.getName(),
                                selectKind(state),
                                keyFormat,
                                mapKeyFormat,
                                state.getValueSerializer().getValueFormat(),
                                state.getTtlMillis(),
                                false)
                        .withMissedInput(MissedInput.describeState(graph, node, state)));
            }
        }
        graph.getConfirmedRemovals().forEach(name -> schemas.add(confirmRemoval(name)));
        return schemas;
    }

    public static boolean isBackfillSource(List<StateSchema> schemas, String source) {
        return schemas.stream()
                .anyMatch(schema -> schema.missedInput != null
                        && schema.missedInput.backfill() != null
                        && schema.missedInput.backfill().sources().contains(source));
    }

    /** Returns the declaration for {@link JobGraph#confirmRemoval}. */
    public static StateSchema confirmRemoval(String name) {
        return new StateSchema(name, "", Kind.TIMERS, "", "", "").markRemoved();
    }

    public StateSchema withKeyFormats(String newKeyFormat, String newMapKeyFormat) {
        return new StateSchema(
                operator,
                state,
                kind,
                newKeyFormat,
                newMapKeyFormat,
                valueFormat,
                ttlMillis,
                isRemoved,
                timing,
                ttlChanges,
                missedInput);
    }

    StateSchema markRemoved() {
        return new StateSchema(
                operator,
                state,
                kind,
                keyFormat,
                mapKeyFormat,
                valueFormat,
                ttlMillis,
                true,
                timing,
                ttlChanges,
                missedInput);
    }

    public TtlHistory resolveTtlHistory() {
        return ttlChanges == null ? TtlHistory.UNCHANGED : ttlChanges;
    }

    /** Returns whether the stored cells can have {@code newTtlMillis}: the present TTL, or a finite one of at least the first, up to a limit of changes. */
    boolean acceptsTtl(long newTtlMillis) {
        return !hasFullHistory()
                || newTtlMillis == ttlMillis
                || (newTtlMillis != State.NO_EXPIRY
                        && resolveTtlHistory().changes().size() < TaggedExpiry.MAX_CHANGE_COUNT
                        && newTtlMillis >= ttlMillis - resolveTtlHistory().getAddedMillis());
    }

    /** Returns this declaration as the successor of {@code stored}, whose state has expired up to {@code watermark}. */
    StateSchema continueTtlHistory(StateSchema stored, long watermark) {
        TtlHistory history = stored.hasFullHistory() && stored.ttlMillis != ttlMillis
                ? stored.resolveTtlHistory().addChange(watermark, ttlMillis - stored.ttlMillis)
                : stored.ttlChanges;
        return new StateSchema(
                operator,
                state,
                kind,
                keyFormat,
                mapKeyFormat,
                valueFormat,
                ttlMillis,
                isRemoved,
                timing,
                history == null ? null : history.lowerWatermarks(watermark),
                missedInput);
    }

    StateSchema withTiming(OperatorTiming newTiming) {
        return new StateSchema(
                operator,
                state,
                kind,
                keyFormat,
                mapKeyFormat,
                valueFormat,
                ttlMillis,
                isRemoved,
                newTiming,
                ttlChanges,
                missedInput);
    }

    public StateSchema withMissedInput(@Nullable MissedInput newMissedInput) {
        return new StateSchema(
                operator,
                state,
                kind,
                keyFormat,
                mapKeyFormat,
                valueFormat,
                ttlMillis,
                isRemoved,
                timing,
                ttlChanges,
                newMissedInput);
    }

    public MissedInput resolveMissedInput() {
        return missedInput == null ? MissedInput.NONE : missedInput;
    }

    /** Returns this declaration with what {@code stored} has missed. */
    StateSchema continueMissedInput(StateSchema stored) {
        return stored.missedInput == null
                ? this
                : withMissedInput(
                        missedInput == null ? stored.missedInput : missedInput.continueFrom(stored.missedInput));
    }

    /** Returns whether the release that stored this schema recorded TTLs, removals and the order of formats. */
    public boolean hasFullHistory() {
        return ttlMillis != 0;
    }

    private static Kind selectKind(State<?> state) {
        if (state instanceof ListState) {
            return Kind.LIST;
        }
        return state instanceof MapState ? Kind.MAP : Kind.VALUE;
    }
}
