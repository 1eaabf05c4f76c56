package io.keylane.coordinator.planning;

import io.keylane.api.connector.MergeProgress;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.coordinator.state.Attempt;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.AlignmentPlan;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides how the next attempt orders the keys that added partitions move.
 *
 * <p>Invariant: a former count remains until a completed checkpoint covers its boundary or the end of its merge. So a job that loses a
 * boundary merges instead.
 */
final class AlignmentPlanner {
    final Map<String, List<Integer>> formerCounts = new TreeMap<>();
    final Map<String, AlignmentPlan> alignments = new TreeMap<>();
    private final Attempt previous;
    private final List<WorkerRegistration> workers;
    private final List<SourcePosition> storedPositions;
    private final List<SourcePosition> positions;
    private final Predicate<String> isMergeFinished;

    /** The next attempt starts at {@code positions}, which add the new partitions to {@code storedPositions}. */
    AlignmentPlanner(
            Attempt previous,
            List<WorkerRegistration> workers,
            List<SourcePosition> storedPositions,
            List<SourcePosition> positions,
            Predicate<String> isMergeFinished) {
        this.previous = previous;
        this.workers = workers;
        this.storedPositions = storedPositions;
        this.positions = positions;
        this.isMergeFinished = isMergeFinished;
        workers.get(0).alignedSources().stream()
                .filter(source -> SourcePosition.countPartitions(positions, source) > 0)
                .forEach(this::planSource);
        // A source that this version lacks keeps its offsets, so a rollback must continue its alignment.
        for (String source : previous.formerPartitionCounts().keySet()) {
            List<Integer> counts = List.copyOf(listUnpassedCounts(source));
            if (SourcePosition.countPartitions(storedPositions, source) > 0
                    && SourcePosition.countPartitions(positions, source) == 0
                    && !counts.isEmpty()) {
                formerCounts.put(source, counts);
            }
        }
    }

    private void planSource(String source) {
        int partitionCount = SourcePosition.countPartitions(positions, source);
        int storedCount = SourcePosition.countPartitions(storedPositions, source);
        AlignmentPlan former = storedCount > 0 ? previous.getAlignment(source) : AlignmentPlan.NONE;
        List<PartitionBoundary> boundaries = listBoundaries(source, former, partitionCount);
        NavigableSet<Integer> counts = listUnpassedCounts(source);
        counts.add(
                storedCount > 0
                        ? storedCount
                        : SourcePosition.countPartitions(
                                previous.partitions().stream()
                                        .map(AssignedPartition::position)
                                        .toList(),
                                source));
        counts.remove(0);
        // An import may start beyond the end of a history, whose boundary says whether live keys may have moved.
        if (hasUnknownHistory(source)
                && (boundaries.stream()
                                .anyMatch(boundary -> boundary.endsHistory() && isPassed(source, positions, boundary))
                        || workers.stream()
                                .anyMatch(worker -> worker.mayHaveMovedKeys(source, partitionCount, boundaries)))) {
            counts.add(1);
        }
        // A history keeps its order also if the job began to read it as a source of its own.
        if (boundaries.stream().anyMatch(boundary -> boundary.endsHistory() && !isPassed(source, positions, boundary))
                && workers.stream()
                        .anyMatch(worker -> worker.possiblyMovedSources().contains(source))) {
            counts.add(1);
        }
        List<PartitionBoundary> pending = new ArrayList<>();
        List<PartitionBoundary> violations = listViolatedBoundaries(source, workers);
        for (PartitionBoundary boundary : boundaries) {
            int formerCount = boundary.getFormerPartitionCount();
            if (!isPassed(source, positions, boundary)) {
                pending.add(boundary);
                counts.add(formerCount);
            } else if (violations.stream()
                            .noneMatch(violated -> violated.offsets().equals(boundary.offsets()))
                    && counts.removeIf(count -> count <= formerCount)) {
                counts.add(boundary.newPartitionCount());
            }
        }
        violations.stream()
                .filter(violated -> hasUnreadStaleRecords(source, positions, violated))
                .forEach(violated -> counts.add(violated.getFormerPartitionCount()));
        counts.tailSet(partitionCount).clear();
        if (!counts.isEmpty()) {
            int readCount = pending.isEmpty() ? partitionCount : pending.get(0).getFormerPartitionCount();
            boolean isMerged = counts.first() < readCount;
            boolean continuesMerge = isMerged && former.countReadPartitions(storedCount) == readCount;
            formerCounts.put(source, List.copyOf(counts));
            alignments.put(
                    source,
                    new AlignmentPlan(
                            List.copyOf(pending),
                            isMerged,
                            continuesMerge ? former.mergeProgress() : MergeProgress.INITIAL));
        }
    }

    /** Returns whether the attempt of {@code job} reads in parallel beyond a boundary, where a producer has kept the former count. */
    static boolean needsMerge(JobRecord job, List<WorkerRegistration> workers, String source) {
        AlignmentPlan plan = job.attempt().getAlignment(source);
        return !plan.isMerged()
                && listViolatedBoundaries(source, workers).stream()
                        .anyMatch(
                                violated -> violated.newPartitionCount() <= plan.countReadPartitions(Integer.MAX_VALUE)
                                        && hasUnreadStaleRecords(
                                                source, job.recoveryPoint().positions(), violated));
    }

    private static List<PartitionBoundary> listViolatedBoundaries(String source, List<WorkerRegistration> workers) {
        return streamRegisteredBoundaries(source, workers)
                .filter(boundary -> !boundary.staleOffsets().isEmpty())
                .toList();
    }

    private static Stream<PartitionBoundary> streamRegisteredBoundaries(
            String source, List<WorkerRegistration> workers) {
        return workers.stream().flatMap(worker -> worker.boundaries().getOrDefault(source, List.of()).stream());
    }

    private static boolean isPassed(String source, List<SourcePosition> positions, PartitionBoundary boundary) {
        return AlignmentPlan.countRemainingOffsets(source, positions, boundary.offsets()) == 0;
    }

    private static boolean hasUnreadStaleRecords(
            String source, List<SourcePosition> positions, PartitionBoundary boundary) {
        return AlignmentPlan.countRemainingOffsets(source, positions, boundary.staleOffsets()) > 0;
    }

    /** The worker that has registered a boundary of {@code former} may be gone. If workers disagree on a count, the lowest holds. */
    private List<PartitionBoundary> listBoundaries(String source, AlignmentPlan former, int partitionCount) {
        Map<List<Long>, Integer> countsByOffsets = new LinkedHashMap<>();
        Stream.concat(former.boundaries().stream(), streamRegisteredBoundaries(source, workers))
                .filter(boundary -> boundary.newPartitionCount() <= partitionCount)
                .forEach(
                        boundary -> countsByOffsets.merge(boundary.offsets(), boundary.newPartitionCount(), Math::min));
        return countsByOffsets.entrySet().stream()
                .map(entry -> new PartitionBoundary(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingInt(PartitionBoundary::newPartitionCount))
                .toList();
    }

    private NavigableSet<Integer> listUnpassedCounts(String source) {
        NavigableSet<Integer> counts =
                new TreeSet<>(previous.formerPartitionCounts().getOrDefault(source, List.of()));
        if (isMergeFinished.test(source)) {
            counts.headSet(previous.getAlignment(source).countReadPartitions(Integer.MAX_VALUE))
                    .clear();
        }
        return counts;
    }

    /** Returns whether the job starts to read {@code source}: it is new, or an import has set offsets that no reader has stored. */
    private boolean hasUnknownHistory(String source) {
        return storedPositions.stream()
                .filter(position -> position.source().equals(source))
                .allMatch(position -> previous.workers().isEmpty() && position.generation() == 0);
    }
}
