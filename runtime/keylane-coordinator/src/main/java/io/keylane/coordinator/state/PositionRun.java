package io.keylane.coordinator.state;

import io.keylane.protocol.DeferredWatermark;
import io.keylane.protocol.SourcePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The positions of consecutive partitions of one input, in columns. An offset or watermark is stored as the difference
 * from its predecessor.
 *
 * @param finalWatermarks empty if no position has one, and otherwise {@link Long#MIN_VALUE} for those without
 * @param deferredWatermarks empty if no position has one
 */
public record PositionRun(
        String source,
        String identity,
        int firstPartition,
        long[] offsetDeltas,
        long[] watermarkDeltas,
        int[] generations,
        long[] finalWatermarks,
        boolean isRemoved,
        List<List<DeferredWatermark>> deferredWatermarks) {

    static List<PositionRun> packPositions(List<SourcePosition> positions) {
        return Runs.splitRuns(
                        positions,
                        (previous, next) -> next.partition() == previous.partition() + 1
                                && next.source().equals(previous.source())
                                && next.identity().equals(previous.identity())
                                && next.isRemoved() == previous.isRemoved())
                .stream()
                .map(run -> new PositionRun(
                        run.get(0).source(),
                        run.get(0).identity(),
                        run.get(0).partition(),
                        Runs.computeDeltas(
                                run.stream().mapToLong(SourcePosition::offset).toArray()),
                        Runs.computeDeltas(run.stream()
                                .mapToLong(SourcePosition::watermark)
                                .toArray()),
                        run.stream().mapToInt(SourcePosition::generation).toArray(),
                        packFinalWatermarks(run),
                        run.get(0).isRemoved(),
                        run.stream().allMatch(position -> position.deferredWatermarks()
                                        .isEmpty())
                                ? List.of()
                                : run.stream()
                                        .map(SourcePosition::deferredWatermarks)
                                        .toList()))
                .toList();
    }

    static List<SourcePosition> unpackPositions(List<PositionRun> runs) {
        List<SourcePosition> positions = new ArrayList<>();
        for (PositionRun run : runs) {
            long[] offsets = Runs.sumDeltas(run.offsetDeltas);
            long[] watermarks = Runs.sumDeltas(run.watermarkDeltas);
            for (int index = 0; index < offsets.length; index++) {
                positions.add(new SourcePosition(
                        run.source,
                        run.firstPartition + index,
                        run.identity,
                        offsets[index],
                        watermarks[index],
                        run.generations[index],
                        run.findFinalWatermark(index),
                        run.isRemoved,
                        run.deferredWatermarks.isEmpty() ? List.of() : run.deferredWatermarks.get(index)));
            }
        }
        return positions;
    }

    private static long[] packFinalWatermarks(List<SourcePosition> run) {
        return run.stream().allMatch(position -> position.finalWatermark() == null)
                ? new long[0]
                : run.stream()
                        .mapToLong(position -> Objects.requireNonNullElse(position.finalWatermark(), Long.MIN_VALUE))
                        .toArray();
    }

    private @Nullable Long findFinalWatermark(int index) {
        return finalWatermarks.length == 0 || finalWatermarks[index] == Long.MIN_VALUE ? null : finalWatermarks[index];
    }
}
