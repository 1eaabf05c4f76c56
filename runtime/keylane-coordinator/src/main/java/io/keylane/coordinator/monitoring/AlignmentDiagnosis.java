package io.keylane.coordinator.monitoring;

import io.keylane.api.connector.MergeProgress;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.AlignmentPlan;
import io.keylane.protocol.SourcePosition;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Describes how far a job has passed added partitions. */
public final class AlignmentDiagnosis {
    private AlignmentDiagnosis() {}

    /** Returns an empty string if no source has added partitions ahead. */
    public static String describeAlignments(JobRecord job) {
        return job.attempt().alignments().keySet().stream()
                .map(source -> describeSource(job, source))
                .collect(Collectors.joining("; "));
    }

    private static String describeSource(JobRecord job, String source) {
        AlignmentPlan alignment = job.attempt().getAlignment(source);
        List<SourcePosition> positions = job.recoveryPoint().positions();
        if (alignment.readsHistory()) {
            return "source '%s' has %d partitions of history left before its live input"
                    .formatted(
                            source,
                            AlignmentPlan.countRemainingOffsets(
                                    source,
                                    positions,
                                    alignment.boundaries().get(0).offsets()));
        } else if (!alignment.isMerged()) {
            PartitionBoundary boundary = alignment.boundaries().get(0);
            return String.format(
                    Locale.ROOT,
                    "source '%s' has %,d offsets left before it switches to %d partitions",
                    source,
                    AlignmentPlan.countRemainingOffsets(source, positions, boundary.offsets()),
                    boundary.newPartitionCount());
        }
        MergeProgress progress = alignment.mergeProgress();
        // The count 1 also stands for the unknown counts of a new job.
        boolean isKnown = !job.attempt()
                .formerPartitionCounts()
                .getOrDefault(source, List.of())
                .contains(1);
        String extent = progress.endOffsets().isEmpty()
                ? "has waited %d s for its producers to switch".formatted(progress.elapsedMillis() / 1000)
                : String.format(
                        Locale.ROOT,
                        "has %,d offsets left",
                        AlignmentPlan.countRemainingOffsets(source, positions, progress.endOffsets()));
        return "one task merges source '%s' after %s addition of partitions, and %s"
                .formatted(source, isKnown ? "an unplanned" : "a possible", extent);
    }
}
