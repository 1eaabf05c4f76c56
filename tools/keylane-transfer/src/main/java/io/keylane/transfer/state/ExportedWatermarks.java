package io.keylane.transfer.state;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.Operation;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.EventTimeState.Kind;
import io.keylane.protocol.EventTimeState.OperatorEntry;
import io.keylane.protocol.OperatorTiming;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.transfer.state.ExportHeader.OperatorTime;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Converts the watermarks of key groups and operators between a checkpoint and an {@link ExportHeader}. */
final class ExportedWatermarks {
    private ExportedWatermarks() {}

    static OperatorTime describeOperator(PinnedCheckpoint pin, EventTimeState eventTime, String name) {
        int keyGroupCount = pin.keyGroupWatermarks().length;
        boolean isRemoved = eventTime.hasRemoval(name)
                && !pin.catalog().listDeclaredOperators().contains(name);
        // An operator that was declared again is at the watermark of its removal, until the key groups reach that.
        long[] removalWatermarks = new long[keyGroupCount];
        Arrays.setAll(removalWatermarks, keyGroup -> {
            long watermark = eventTime.getWatermark(name, Kind.REMOVAL, keyGroup);
            return watermark > pin.keyGroupWatermarks()[keyGroup] ? watermark : Long.MIN_VALUE;
        });
        OperatorTiming timing = pin.catalog().findTiming(name);
        return new OperatorTime(
                name,
                listWatermarks(
                        eventTime.raiseWatermarks(new OperatorEntry(name, Kind.EFFECTIVE, removalWatermarks)),
                        name,
                        isRemoved ? Kind.REMOVAL : Kind.EFFECTIVE,
                        keyGroupCount),
                listWatermarks(eventTime, name, Kind.CLEANUP, keyGroupCount),
                timing == null ? null : timing.predecessors(),
                isRemoved ? true : null,
                NameChecksums.formatChecksums(pin.catalog(), name));
    }

    /** Returns one element if the header has no key group count. */
    static long[] readKeyGroupWatermarks(ExportHeader header) {
        List<@Nullable Long> watermarks = header.keyGroupWatermarks();
        return resizeWatermarks(
                header,
                watermarks == null ? LongStream.of(header.getMinWatermark()) : streamWatermarks(watermarks),
                Math::min);
    }

    static EventTimeState readEventTime(ExportHeader header) {
        if (header.operators() == null && header.expiryLimit() == null) {
            return EventTimeState.resolveState(null, readKeyGroupWatermarks(header))
                    .withReadTimes(header.readTimes());
        }
        var state = new EventTimeState(List.of(), Objects.requireNonNullElse(header.expiryLimit(), Long.MAX_VALUE));
        for (OperatorTime operator : header.listOperators()) {
            if (operator.watermarks() != null) {
                long[] watermarks = resizeWatermarks(header, streamWatermarks(operator.watermarks()), Math::min);
                state = state.raiseWatermarks(new OperatorEntry(operator.getName(), Kind.EFFECTIVE, watermarks));
            }
            if (operator.cleanupWatermarks() != null) {
                long[] watermarks = resizeWatermarks(header, streamWatermarks(operator.cleanupWatermarks()), Math::max);
                state = state.raiseWatermarks(new OperatorEntry(operator.getName(), Kind.CLEANUP, watermarks));
            }
        }
        return state.withReadTimes(header.readTimes());
    }

    /**
     * Adds the cleanup watermarks that an earlier release has not exported, as for a pattern, if merged key groups have lowered an operator's
     * watermark.
     */
    static EventTimeState addCleanupWatermarks(ExportHeader header, JobGraph graph, EventTimeState exported) {
        long[] keyGroupWatermarks = readKeyGroupWatermarks(header);
        EventTimeState state = exported;
        for (Operation.Process<?, ?, ?> process : graph.getOperations(Operation.Process.class)) {
            OperatorTime operator = header.findOperator(process.name());
            if (operator == null || operator.cleanupWatermarks() != null) {
                continue;
            }
            long maxWatermark = LongStream.concat(
                            streamWatermarks(header.keyGroupWatermarks()), streamWatermarks(operator.watermarks()))
                    .reduce(Long.MIN_VALUE, Math::max);
            boolean isLowered = IntStream.range(0, keyGroupWatermarks.length)
                    .allMatch(keyGroup -> exported.getEffectiveWatermark(process.name(), keyGroup, keyGroupWatermarks)
                            < maxWatermark);
            long cleanupWatermark = process.function().getCleanupWatermark(maxWatermark);
            if (isLowered
                    && cleanupWatermark != Long.MIN_VALUE
                    && header.listDeclaredOperators().contains(process.name())) {
                long[] watermarks = new long[keyGroupWatermarks.length];
                Arrays.fill(watermarks, cleanupWatermark);
                state = state.raiseWatermarks(new OperatorEntry(process.name(), Kind.CLEANUP, watermarks));
            }
        }
        return state;
    }

    /** Returns no element for an absent list. */
    static LongStream streamWatermarks(@Nullable List<@Nullable Long> watermarks) {
        return watermarks == null ? LongStream.empty() : watermarks.stream().mapToLong(Objects::requireNonNull);
    }

    /** With another key group count, any key can move to any group, so each gets the result of {@code merger}. */
    private static long[] resizeWatermarks(ExportHeader header, LongStream exported, LongBinaryOperator merger) {
        long[] watermarks = exported.toArray();
        long[] merged = new long[Objects.requireNonNullElse(header.keyGroupCount(), 1)];
        Arrays.fill(merged, Arrays.stream(watermarks).reduce(merger).orElseThrow());
        return watermarks.length == merged.length ? watermarks : merged;
    }

    private static @Nullable List<@Nullable Long> listWatermarks(
            EventTimeState state, String operator, Kind kind, int keyGroupCount) {
        List<@Nullable Long> watermarks = IntStream.range(0, keyGroupCount)
                .<@Nullable Long>mapToObj(keyGroup -> state.getWatermark(operator, kind, keyGroup))
                .toList();
        if (watermarks.stream().distinct().count() > 1) {
            return watermarks;
        }
        return watermarks.contains(Long.MIN_VALUE) ? null : watermarks.subList(0, 1);
    }
}
