package io.keylane.protocol;

import io.keylane.api.JobGraph;
import io.keylane.api.function.Timer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the connections between keyed operators that a version of a job declares, and that a checkpoint has not recorded
 * with at least the same delay. A consumer's watermark cannot decrease, because its timers have fired and its windows have
 * closed. So it must not exceed its producer's watermark minus the output delay, in any pair of key groups.
 */
public final class OperatorConnections {
    /** {@code producer} can emit any event time after {@code outputWatermark}, which is below {@code consumerWatermark}. */
    public record LateConnection(String producer, String consumer, long outputWatermark, long consumerWatermark) {
        public String describeCause() {
            return ("This version connects operator='%1$s' to operator='%2$s', which has reached watermark=%3$d. The"
                            + " output of '%1$s' can have any event time after %4$d, so it would be late")
                    .formatted(producer, consumer, consumerWatermark, outputWatermark);
        }
    }

    private final StateCatalog stored;
    private final JobWatermarks watermarks;

    public OperatorConnections(StateCatalog stored, JobWatermarks watermarks) {
        this.stored = stored;
        this.watermarks = watermarks;
    }

    /** Returns why an upgrade or restore with {@code graph} would make input or output late, or null. Only workers know the partitions. */
    public @Nullable String findConflict(JobGraph graph) {
        List<StateSchema> declared = StateSchema.describeGraph(graph);
        String conflict = findConflict(declared);
        return conflict != null ? conflict : findLateSource(DeclaredSource.describeGraph(graph), declared);
    }

    /** Returns why an upgrade or restore with {@code declaredSchemas} would make output late, or null if it would not. */
    public @Nullable String findConflict(List<StateSchema> declaredSchemas) {
        LateConnection connection = findLateConnection(new StateCatalog(declaredSchemas));
        return connection == null
                ? null
                : connection.describeCause()
                        + ". Send that output to an operator with a new name, which starts without state and without a"
                        + " watermark. To keep the state, export it and import it with --lower-watermark";
    }

    /** Returns why a version would drop all further records of one of its {@code sources}, or null. A backfill emits no record. */
    public @Nullable String findLateSource(List<DeclaredSource> sources, List<StateSchema> declaredSchemas) {
        for (DeclaredSource source : sources) {
            for (String operator : source.droppingOperators()) {
                if (stored.listOperators().contains(operator)
                        && listWatermarks(operator).anyMatch(watermark -> watermark == Timer.END_OF_INPUT_MILLIS)
                        && !StateSchema.isBackfillSource(declaredSchemas, source.name())
                        && source.hasUnreadInput(watermarks.positions())) {
                    return ("source='%s' has further input, but operator='%s' has reached the end of input, and would drop all of it"
                                    + " as late. Give that operator a new name, or export the state and import it with --lower-watermark"
                                    + " for this version, after which windows that have fired can fire again")
                            .formatted(source.name(), operator);
                }
            }
        }
        return null;
    }

    public @Nullable LateConnection findLateConnection(StateCatalog declared) {
        for (String consumer : declared.listDeclaredOperators()) {
            // An added operator has no watermark, and release 0.2.0 or earlier stored no connections.
            OperatorTiming storedTiming = stored.findTiming(consumer);
            if (storedTiming == null) {
                continue;
            }
            for (Map.Entry<String, Long> producer :
                    findProducers(declared, consumer).entrySet()) {
                if (producer.getValue() > storedTiming.predecessors().getOrDefault(producer.getKey(), -1L)) {
                    long watermark = listWatermarks(consumer).max().orElseThrow();
                    long sourceWatermark = findSourceWatermark(watermark, storedTiming.inputDelayMillis());
                    long outputWatermark =
                            computeOutputWatermark(declared, producer.getKey(), producer.getValue(), sourceWatermark);
                    if (watermark > outputWatermark && watermark < Timer.END_OF_INPUT_MILLIS) {
                        return new LateConnection(producer.getKey(), consumer, outputWatermark, watermark);
                    }
                }
            }
        }
        return null;
    }

    /** Returns the predecessors of {@code consumer} that reach it through no other one, each with its output delay. */
    private static Map<String, Long> findProducers(StateCatalog declared, String consumer) {
        Map<String, Long> predecessors = getTiming(declared, consumer).predecessors();
        Map<String, Long> producers = new TreeMap<>(predecessors);
        for (String predecessor : predecessors.keySet()) {
            producers
                    .keySet()
                    .removeAll(getTiming(declared, predecessor).predecessors().keySet());
        }
        return producers;
    }

    /**
     * Returns a time below that of all further output of {@code producer}, or {@link Long#MAX_VALUE} if that output is as
     * timely as the sources' records.
     */
    private long computeOutputWatermark(
            StateCatalog declared, String producer, long delayMillis, long sourceWatermark) {
        OperatorTiming timing = getTiming(declared, producer);
        if (timing.dependsOnTime() && stored.listOperators().contains(producer)) {
            long watermark = listWatermarks(producer).min().orElseThrow();
            // A closed window stays closed under a longer allowed lateness.
            long cleanupWatermark =
                    listWatermarks(producer, EventTimeState.Kind.CLEANUP).min().orElseThrow();
            return Math.max(
                    OperatorTiming.subtractDelay(watermark, delayMillis), Math.min(watermark, cleanupWatermark));
        }
        // Without stored timers, the output depends only on further input.
        long watermark = timing.dependsOnTime() && (delayMillis > 0 || timing.inputDelayMillis() > 0)
                ? declared.computeInputWatermark(producer, sourceWatermark)
                : Long.MAX_VALUE;
        for (Map.Entry<String, Long> input : findProducers(declared, producer).entrySet()) {
            watermark = Math.min(
                    watermark, computeOutputWatermark(declared, input.getKey(), input.getValue(), sourceWatermark));
        }
        return OperatorTiming.subtractDelay(watermark, delayMillis);
    }

    /**
     * A waiting partition stores no watermark, so it counts with the lowest one that permits {@code consumerWatermark}. Omits
     * sources without any watermark, so that an admitted version's new sources do not change the result.
     */
    private long findSourceWatermark(long consumerWatermark, long inputDelayMillis) {
        long waitingWatermark = Math.min(consumerWatermark, Long.MAX_VALUE - inputDelayMillis) + inputDelayMillis;
        return watermarks.fillMissingWatermarks(waitingWatermark).positions().stream()
                .filter(position -> !position.hasEnded() && position.watermark() != Long.MIN_VALUE)
                .mapToLong(SourcePosition::watermark)
                .min()
                .orElse(Long.MIN_VALUE);
    }

    /** A removed operator continues from the watermarks of its removal. */
    private LongStream listWatermarks(String operator) {
        EventTimeState eventTime = watermarks.eventTime();
        return eventTime.hasRemoval(operator) && !stored.listDeclaredOperators().contains(operator)
                ? listWatermarks(operator, EventTimeState.Kind.REMOVAL)
                : mapKeyGroups(keyGroup ->
                        eventTime.getEffectiveWatermark(operator, keyGroup, watermarks.keyGroupWatermarks()));
    }

    private LongStream listWatermarks(String operator, EventTimeState.Kind kind) {
        return mapKeyGroups(keyGroup -> watermarks.eventTime().getWatermark(operator, kind, keyGroup));
    }

    private LongStream mapKeyGroups(IntToLongFunction mapper) {
        return IntStream.range(0, watermarks.keyGroupWatermarks().length).mapToLong(mapper);
    }

    private static OperatorTiming getTiming(StateCatalog declared, String operator) {
        return Objects.requireNonNull(declared.findTiming(operator));
    }
}
