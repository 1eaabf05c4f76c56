package io.keylane.coordinator.state;

import io.keylane.coordinator.state.StoredCheckpoint.SourceOffset;
import java.util.AbstractList;
import java.util.List;

/**
 * The offsets of one checkpoint in the history, without an object per partition. Such objects would outlive each young
 * collection, and lengthen its pause.
 */
final class PackedOffsets extends AbstractList<SourceOffset> {
    /** The offsets of consecutive partitions. */
    record OffsetRun(String source, int firstPartition, long[] offsets) {
        OffsetRun withSource(String newSource) {
            return new OffsetRun(newSource, firstPartition, offsets);
        }
    }

    private final List<OffsetRun> runs;
    private final int size;

    PackedOffsets(List<OffsetRun> runs) {
        this.runs = runs;
        this.size = runs.stream().mapToInt(run -> run.offsets().length).sum();
    }

    static List<OffsetRun> packOffsets(List<SourceOffset> offsets) {
        if (offsets instanceof PackedOffsets packed) {
            return packed.runs;
        }
        return Runs.splitRuns(
                        offsets,
                        (previous, next) -> next.partition() == previous.partition() + 1
                                && next.source().equals(previous.source()))
                .stream()
                .map(run -> new OffsetRun(
                        run.get(0).source(),
                        run.get(0).partition(),
                        run.stream().mapToLong(SourceOffset::offset).toArray()))
                .toList();
    }

    @Override
    public SourceOffset get(int index) {
        int runIndex = index;
        for (OffsetRun run : runs) {
            if (runIndex < run.offsets().length) {
                return new SourceOffset(run.source(), run.firstPartition() + runIndex, run.offsets()[runIndex]);
            }
            runIndex -= run.offsets().length;
        }
        throw new IndexOutOfBoundsException(index);
    }

    @Override
    public int size() {
        return size;
    }
}
