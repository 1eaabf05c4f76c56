package io.keylane.coordinator.state;

import io.keylane.protocol.SourcePosition;
import java.util.ArrayList;
import java.util.List;

/**
 * The positions of consecutive partitions of one input, in columns. An offset or watermark is stored as the difference
 * from its predecessor.
 */
public record PositionRun(
        String source,
        String identity,
        int firstPartition,
        long[] offsetDeltas,
        long[] watermarkDeltas,
        int[] generations) {

    static List<PositionRun> packPositions(List<SourcePosition> positions) {
        return Runs.splitRuns(
                        positions,
                        (previous, next) -> next.partition() == previous.partition() + 1
                                && next.source().equals(previous.source())
                                && next.identity().equals(previous.identity()))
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
                        run.stream().mapToInt(SourcePosition::generation).toArray()))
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
                        run.generations[index]));
            }
        }
        return positions;
    }
}
