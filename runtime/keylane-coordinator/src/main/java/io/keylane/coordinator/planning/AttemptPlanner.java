package io.keylane.coordinator.planning;

import io.keylane.coordinator.state.Attempt;
import io.keylane.coordinator.state.BroadcastSources;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Derives the next attempt of a job from the registrations of its workers, which all run the same graph. */
public final class AttemptPlanner {
    private AttemptPlanner() {}

    /** Returns whether a new attempt would read more source partitions than the running one. */
    public static boolean canReadNewPartitions(JobRecord job, List<WorkerRegistration> workers) {
        int partitionCount = job.attempt().partitions().size();
        // A worker registers only partitions that it adds to those of its attempt, so the counts suffice.
        return workers.stream().anyMatch(worker -> worker.startPositions().size() > partitionCount)
                && new PositionPlanner(job, workers).resolvePositions().size() > partitionCount;
    }

    /** Returns whether a new attempt would merge a source, because a producer has kept the partition count before a planned addition. */
    public static boolean needsMerge(JobRecord job, List<WorkerRegistration> workers) {
        return !workers.isEmpty()
                && workers.get(0).alignedSources().stream()
                        .anyMatch(source -> AlignmentPlanner.needsMerge(job, workers, source));
    }

    /**
     * Requires at least one worker, and at most as many tasks as key groups.
     *
     * @param followsFailure whether surviving tasks should keep their key groups
     */
    public static Attempt planAttempt(
            JobRecord job,
            List<WorkerRegistration> workers,
            LoadHistory load,
            Map<String, Double> workerSpeeds,
            boolean followsFailure,
            Predicate<String> isAlignmentFinished) {
        List<AssignedWorker> assignedWorkers = new ArrayList<>();
        int taskCount = 0;
        for (WorkerRegistration worker : workers) {
            int[] tasks =
                    IntStream.range(taskCount, taskCount + worker.taskCount()).toArray();
            assignedWorkers.add(new AssignedWorker(worker.endpoint(), worker.incarnation(), tasks));
            taskCount += tasks.length;
        }
        var positionPlanner = new PositionPlanner(job, workers);
        List<SourcePosition> storedPositions = positionPlanner.listStoredPositions();
        List<SourcePosition> positions = positionPlanner.resolvePositions();
        int keyGroupCount = job.placement().getShardCount();
        var alignment = new AlignmentPlanner(job.attempt(), workers, storedPositions, positions, isAlignmentFinished);
        Set<String> singleReaderSources = alignment.alignments.entrySet().stream()
                .filter(entry -> entry.getValue().isMerged())
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(HashSet::new));
        var pool = new WorkerPool(assignedWorkers, workerSpeeds);
        TaskLayout layout = followsFailure
                        && singleReaderSources.containsAll(job.attempt().listMergedSources())
                        && positions.size() == job.attempt().partitions().size()
                        && job.attempt()
                                .graphFingerprint()
                                .equals(workers.get(0).graphFingerprint())
                ? SurvivorLayout.planLayout(
                        job.attempt(), pool, positions, load.estimateProfile(keyGroupCount, positions))
                : null;
        if (layout == null) {
            layout = load.planLayout(keyGroupCount, positions, pool);
        }
        workers.forEach(worker -> singleReaderSources.addAll(worker.sequentialSources()));
        return new Attempt(
                job.attempt().number() + 1,
                workers.get(0).graphFingerprint(),
                workers.get(0).hasSink(),
                assignedWorkers,
                layout.keyGroupOwners(),
                layout.assignPartitions(positions, singleReaderSources),
                Math.max(job.attempt().streamCount(), workers.size()),
                mergeSinkPartitionCounts(job, workers),
                alignment.formerCounts,
                positionPlanner.listAddedSources(),
                alignment.alignments,
                "",
                null,
                BroadcastSources.planSources(job, workers.get(0)),
                List.of());
    }

    /** Returns the attempt of a command that replays the exchange log. It keeps the stored input, whatever the command has found. */
    public static Attempt planReplay(JobRecord job, WorkerRegistration command) {
        Attempt previous = job.attempt();
        int[] tasks = IntStream.range(0, command.taskCount()).toArray();
        return new Attempt(
                previous.number() + 1,
                command.graphFingerprint(),
                command.hasSink(),
                List.of(new AssignedWorker(command.endpoint(), command.incarnation(), tasks)),
                IntStream.range(0, job.placement().getShardCount())
                        .map(keyGroup -> keyGroup % tasks.length)
                        .toArray(),
                job.recoveryPoint().positions().stream()
                        .filter(position -> !position.isRemoved()
                                && command.listSourceNames().contains(position.source()))
                        .map(position -> new AssignedPartition(position, 0))
                        .toList(),
                previous.streamCount(),
                mergeSinkPartitionCounts(job, List.of(command)),
                previous.formerPartitionCounts(),
                job.listUncheckpointedSources(),
                previous.alignments(),
                "",
                null,
                BroadcastSources.planSources(job, command),
                List.of());
    }

    /** Returns a private copy of the running attempt in which {@code worker} has all key groups and its share of the input. */
    public static Attempt planWarmUp(JobRecord job, WorkerRegistration worker) {
        Attempt alone = planAttempt(job, List.of(worker), LoadHistory.EMPTY, Map.of(), false, source -> true);
        int stride = 1 + job.attempt().getTaskCount() / worker.taskCount();
        List<AssignedPartition> share = IntStream.iterate(
                        0, index -> index < alone.partitions().size(), index -> index + stride)
                .mapToObj(alone.partitions()::get)
                .toList();
        return new Attempt(
                job.attempt().number(),
                alone.graphFingerprint(),
                alone.hasSink(),
                alone.workers(),
                alone.keyGroupOwners(),
                share,
                1,
                alone.sinkPartitionCounts(),
                Map.of(),
                List.of(),
                Map.of(),
                "",
                null,
                null,
                List.of());
    }

    /** A registration may be older than the previous attempt, so a count never falls. */
    private static Map<String, Integer> mergeSinkPartitionCounts(JobRecord job, List<WorkerRegistration> workers) {
        Map<String, Integer> counts = new TreeMap<>();
        workers.forEach(worker ->
                worker.sinkPartitionCounts().forEach((target, count) -> counts.merge(target, count, Math::max)));
        counts.replaceAll((target, count) ->
                Math.max(count, job.attempt().sinkPartitionCounts().getOrDefault(target, 0)));
        return counts;
    }
}
