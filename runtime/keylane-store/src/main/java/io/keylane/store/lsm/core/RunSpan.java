package io.keylane.store.lsm.core;

import io.keylane.protocol.CheckpointId;
import io.keylane.store.run.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The checkpoints after {@code start} through {@code end}. A run holds the changes since the end of the next older
 * run. Replicas have the same committed changes, so any of their runs and memtables for one span are interchangeable.
 *
 * <p>The runs of an import all end at the same checkpoint. They have a span only together, and so has a merge of some of
 * them with the rest.
 */
public record RunSpan(CheckpointId start, CheckpointId end) {
    /** Returns the span of {@code runs[index]}, if it has one. Runs are newest first. */
    public static Optional<RunSpan> findSpan(Run[] runs, int index) {
        CheckpointId start = getBoundary(runs, index + 1);
        CheckpointId end = getBoundary(runs, index);
        boolean isAlone = end.isAfter(start)
                && (index == 0 || getBoundary(runs, index - 1).isAfter(end));
        return isAlone ? Optional.of(new RunSpan(start, end)) : Optional.empty();
    }

    /** Returns the distinct checkpoints that delimit the newest {@code runCount} runs, newest first. */
    public static List<CheckpointId> listBoundaries(Run[] runs, int runCount) {
        List<CheckpointId> boundaries = new ArrayList<>();
        for (int index = 0; index <= runCount; index++) {
            if (index == 0 || !getBoundary(runs, index).equals(getBoundary(runs, index - 1))) {
                boundaries.add(getBoundary(runs, index));
            }
        }
        return boundaries;
    }

    /** Returns the runs within this span, newest first. */
    public List<Run> selectRuns(Run[] runs) {
        List<Run> selectedRuns = new ArrayList<>();
        for (Run run : runs) {
            if (run.getEndCheckpoint().isAfter(start) && !run.getEndCheckpoint().isAfter(end)) {
                selectedRuns.add(run);
            }
        }
        return selectedRuns;
    }

    private static CheckpointId getBoundary(Run[] runs, int index) {
        return index < runs.length ? runs[index].getEndCheckpoint() : CheckpointId.INITIAL;
    }
}
