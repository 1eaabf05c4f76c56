package io.keylane.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The event time of a checkpoint, beyond its watermark per key group. That one is the lowest of all operators. An
 * operator is ahead of it if it precedes another in a chain, or while an added operator catches up.
 *
 * @param expiryLimit the highest watermark that any source partition has had before its end. No entry expires beyond it,
 *     so the end of bounded input deletes no state
 * @param reclaimProgress null if no checkpoint of this job has stored one
 * @param readTimes by source, the event times of the records that the job has read, which no command lowers. It omits backfills, and
 *     what release 0.4.0 has read
 */
public record EventTimeState(
        List<OperatorEntry> operators,
        long expiryLimit,
        @Nullable ReclaimProgress reclaimProgress,
        @Nullable Map<String, TimeRanges> readTimes) {
    public static final EventTimeState INITIAL = new EventTimeState(List.of(), Long.MIN_VALUE);

    public EventTimeState(List<OperatorEntry> operators, long expiryLimit) {
        this(operators, expiryLimit, null);
    }

    public EventTimeState(List<OperatorEntry> operators, long expiryLimit, @Nullable ReclaimProgress reclaimProgress) {
        this(operators, expiryLimit, reclaimProgress, null);
    }

    /** The order of the constants is stored. */
    public enum Kind {
        /** The watermark that the operator's function sees. All its timers up to this one have fired. */
        EFFECTIVE,
        /** The latest time whose windows the operator has removed. */
        CLEANUP,
        /** The effective watermark when the job last stopped declaring the operator. Its later timers are still stored. */
        REMOVAL
    }

    /** One kind of watermark of one operator, by key group. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    public record OperatorEntry(String operator, Kind kind, long[] keyGroupWatermarks) {}

    /** Returns {@code stored}, or the state of a checkpoint that has only {@code keyGroupWatermarks}. */
    public static EventTimeState resolveState(@Nullable EventTimeState stored, long[] keyGroupWatermarks) {
        return stored != null
                ? stored
                : new EventTimeState(
                        List.of(), Arrays.stream(keyGroupWatermarks).max().orElse(Long.MIN_VALUE));
    }

    /**
     * Returns the watermark whose expired entries a comparison of replicas must omit. Only an earlier release left those to
     * each replica's merges. Since then, a shard's entries depend only on its segments, and a job can read any of them.
     */
    public long getComparisonLimit() {
        return reclaimProgress == null ? expiryLimit : Long.MIN_VALUE;
    }

    /** Returns the watermark that this state holds, or {@link Long#MIN_VALUE}. */
    public long getWatermark(String operator, Kind kind, int keyGroup) {
        for (OperatorEntry entry : operators) {
            if (entry.kind == kind && entry.operator.equals(operator)) {
                return entry.keyGroupWatermarks[keyGroup];
            }
        }
        return Long.MIN_VALUE;
    }

    /** Returns the watermark of {@code operator} in one key group of a checkpoint that has {@code keyGroupWatermarks}. */
    public long getEffectiveWatermark(String operator, int keyGroup, long[] keyGroupWatermarks) {
        return Math.max(
                Math.max(
                        getWatermark(operator, Kind.EFFECTIVE, keyGroup),
                        getWatermark(operator, Kind.REMOVAL, keyGroup)),
                keyGroupWatermarks[keyGroup]);
    }

    /** Returns the watermark at which the state of {@code operator} is expired. */
    public long getExpiryWatermark(String operator, int keyGroup, long[] keyGroupWatermarks) {
        long watermark = getWatermark(operator, Kind.EFFECTIVE, keyGroup);
        return Math.min(expiryLimit, Math.max(watermark, keyGroupWatermarks[keyGroup]));
    }

    public EventTimeState withReadTimes(@Nullable Map<String, TimeRanges> newReadTimes) {
        return new EventTimeState(operators, expiryLimit, reclaimProgress, newReadTimes);
    }

    /** Includes all times before the first recorded one, which a backfill or release 0.4.0 may have read. */
    @Nullable
    TimeRanges findReadTimes(String source) {
        TimeRanges times = readTimes == null ? null : readTimes.get(source);
        return times == null ? null : times.extendToPast();
    }

    public boolean hasRemoval(String operator) {
        return operators.stream().anyMatch(entry -> entry.kind == Kind.REMOVAL && entry.operator.equals(operator));
    }

    /** Returns this state with the effective watermarks of {@code operatorNames} as their {@link Kind#REMOVAL}. */
    public EventTimeState recordRemovals(List<String> operatorNames, long[] keyGroupWatermarks) {
        EventTimeState state = this;
        for (String operator : operatorNames) {
            long[] watermarks = new long[keyGroupWatermarks.length];
            Arrays.setAll(watermarks, keyGroup -> getEffectiveWatermark(operator, keyGroup, keyGroupWatermarks));
            state = state.raiseWatermarks(new OperatorEntry(operator, Kind.REMOVAL, watermarks));
        }
        return state;
    }

    /** Returns this state with the watermarks of one operator at least as high as {@code raised}. */
    public EventTimeState raiseWatermarks(OperatorEntry raised) {
        long[] watermarks = raised.keyGroupWatermarks.clone();
        List<OperatorEntry> entries = new ArrayList<>();
        for (OperatorEntry entry : operators) {
            if (entry.kind == raised.kind && entry.operator.equals(raised.operator)) {
                Arrays.setAll(
                        watermarks, keyGroup -> Math.max(watermarks[keyGroup], entry.keyGroupWatermarks[keyGroup]));
            } else {
                entries.add(entry);
            }
        }
        entries.add(new OperatorEntry(raised.operator, raised.kind, watermarks));
        return new EventTimeState(List.copyOf(entries), expiryLimit, reclaimProgress, readTimes);
    }

    /** Returns a state in which {@code operatorNames} keep {@code keyGroupWatermarks} after the checkpoint's are reset. */
    public EventTimeState keepWatermarks(List<String> operatorNames, long[] keyGroupWatermarks) {
        long watermark =
                Math.min(expiryLimit, Arrays.stream(keyGroupWatermarks).min().orElseThrow());
        EventTimeState state = reclaimProgress == null && watermark != Long.MIN_VALUE
                ? new EventTimeState(operators, expiryLimit, ReclaimProgress.startAt(watermark), readTimes)
                : new EventTimeState(
                        operators,
                        expiryLimit,
                        reclaimProgress == null ? null : reclaimProgress.dropConfirmedOrigin(),
                        readTimes);
        for (String operator : operatorNames) {
            state = state.raiseWatermarks(new OperatorEntry(operator, Kind.EFFECTIVE, keyGroupWatermarks));
        }
        return state;
    }

    /** Returns the state after an import. If it has no watermark, the first one may expire all imported entries. */
    public static @Nullable EventTimeState resolveImportedState(
            @Nullable EventTimeState imported, long[] keyGroupWatermarks) {
        EventTimeState state = resolveState(imported, keyGroupWatermarks);
        long watermark = state.reclaimProgress == null
                ? Arrays.stream(keyGroupWatermarks).min().orElseThrow()
                : state.reclaimProgress.watermark();
        return watermark == Long.MIN_VALUE
                ? new EventTimeState(state.operators, state.expiryLimit, ReclaimProgress.UNCONFIRMED, state.readTimes)
                : imported;
    }

    /**
     * Returns this state without a watermark above {@code maxWatermark} minus its operator's input delay in {@code catalog}.
     * Later windows are open again.
     */
    public EventTimeState lowerWatermarks(long maxWatermark, StateCatalog catalog) {
        List<OperatorEntry> entries = new ArrayList<>();
        for (OperatorEntry entry : operators) {
            long inputWatermark = catalog.computeInputWatermark(entry.operator, maxWatermark);
            long replacement = entry.kind == Kind.CLEANUP ? Long.MIN_VALUE : inputWatermark;
            entries.add(new OperatorEntry(
                    entry.operator,
                    entry.kind,
                    Arrays.stream(entry.keyGroupWatermarks)
                            .map(watermark -> watermark > inputWatermark ? replacement : watermark)
                            .toArray()));
        }
        return new EventTimeState(
                List.copyOf(entries),
                Math.min(expiryLimit, maxWatermark),
                reclaimProgress == null ? null : reclaimProgress.lowerTo(maxWatermark),
                readTimes);
    }

    /** Returns the state at a later checkpoint, which has {@code summary} and {@code keyGroupWatermarks}. */
    public EventTimeState advanceTo(EpochSummary summary, int[] keyGroupOwners, long[] keyGroupWatermarks) {
        record Key(String operator, Kind kind) {}
        Map<Key, Map<Integer, Long>> reported = new LinkedHashMap<>();
        for (EpochSummary.TaskWatermark watermark : summary.operatorWatermarks()) {
            reported.computeIfAbsent(new Key(watermark.operator(), watermark.kind()), unused -> new HashMap<>())
                    .put(watermark.task(), watermark.watermark());
        }
        EventTimeState raised = this;
        for (Map.Entry<Key, Map<Integer, Long>> entry : reported.entrySet()) {
            long[] watermarks = Arrays.stream(keyGroupOwners)
                    .mapToLong(task -> entry.getValue().getOrDefault(task, Long.MIN_VALUE))
                    .toArray();
            raised =
                    raised.raiseWatermarks(new OperatorEntry(entry.getKey().operator, entry.getKey().kind, watermarks));
        }
        return new EventTimeState(
                raised.operators.stream()
                        .filter(entry -> entry.kind != Kind.EFFECTIVE || isAhead(entry, keyGroupWatermarks))
                        .toList(),
                Math.max(expiryLimit, summary.highestSourceWatermark()),
                summary.reclaimProgress() == null ? reclaimProgress : summary.reclaimProgress(),
                TimeRanges.mergeMaps(readTimes, summary.readTimes()));
    }

    private static boolean isAhead(OperatorEntry entry, long[] keyGroupWatermarks) {
        return IntStream.range(0, keyGroupWatermarks.length)
                .anyMatch(keyGroup -> entry.keyGroupWatermarks[keyGroup] > keyGroupWatermarks[keyGroup]);
    }
}
