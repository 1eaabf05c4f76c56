package io.keylane.coordinator.planning;

import io.keylane.coordinator.state.Attempt;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.Failure;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives the next attempt of a job from the registrations of its workers, which all run the same graph. */
public final class AttemptPlanner {
    private AttemptPlanner() {}

    /** Returns a fatal failure if a worker has found another input under the name of a stored one, otherwise null. */
    public static @Nullable Failure findReplacedInput(JobRecord job, List<WorkerRegistration> workers) {
        List<SourcePosition> storedPositions = selectStoredPositions(job, workers);
        Map<String, Map<Integer, SourcePosition>> stored = indexPositions(storedPositions);
        for (WorkerRegistration worker : workers) {
            for (SourcePosition found : worker.startPositions()) {
                SourcePosition position =
                        stored.getOrDefault(found.source(), Map.of()).get(found.partition());
                if (position != null && !position.matchesIdentity(found.identity())) {
                    String message = ("The input of source='%s' was replaced: partition=%d has identity='%s', but the"
                                    + " checkpointed offset=%d belongs to identity='%s'")
                            .formatted(
                                    found.source(),
                                    found.partition(),
                                    found.identity(),
                                    position.offset(),
                                    position.identity());
                    return new Failure(true, message, found.source(), found.partition(), position.offset());
                } else if (!stored.containsKey(found.source())) {
                    Failure rename = findRenamedSource(job, storedPositions, worker, found);
                    if (rename != null) {
                        return rename;
                    }
                }
            }
        }
        return null;
    }

    /** Refuses a new source that would read the input of a missing one again, unless either belongs to a backfill. */
    private static @Nullable Failure findRenamedSource(
            JobRecord job, List<SourcePosition> storedPositions, WorkerRegistration worker, SourcePosition added) {
        if (StateSchema.isBackfillSource(worker.schemas(), added.source())) {
            return null;
        }
        for (SourcePosition stored : storedPositions) {
            if (stored.identity().equals(added.identity())
                    && !StateSchema.isBackfillSource(job.storedCatalog().schemas(), stored.source())
                    && worker.startPositions().stream()
                            .noneMatch(position -> position.source().equals(stored.source()))
                    && !worker.schemas().contains(StateSchema.confirmRemoval(stored.source()))) {
                String message =
                        ("source='%1$s' seems to be renamed to '%2$s', which would lose its offsets. Keep the name, or"
                                        + " confirm the removal with worker.confirmed-removals=%1$s")
                                .formatted(stored.source(), added.source());
                return new Failure(true, message, added.source(), added.partition(), stored.offset());
            }
        }
        return null;
    }

    /** Returns a transient failure if no worker knows where a new source starts, otherwise null. */
    public static @Nullable Failure findUnknownStart(JobRecord job, List<WorkerRegistration> workers) {
        for (SourcePosition position : resolvePositions(selectStoredPositions(job, workers), workers)) {
            if (position.isOffsetUnknown()) {
                String message =
                        "No worker has found the start offset of partition=%d of source='%s'; their logs name the cause"
                                .formatted(position.partition(), position.source());
                return new Failure(false, message, position.source(), -1, -1);
            }
        }
        return null;
    }

    /** Returns whether a new attempt would read more source partitions than the running one. */
    public static boolean canReadNewPartitions(JobRecord job, List<WorkerRegistration> workers) {
        int partitionCount = job.attempt().partitions().size();
        // A worker registers only partitions that it adds to those of its attempt, so the counts suffice.
        return workers.stream().anyMatch(worker -> worker.startPositions().size() > partitionCount)
                && resolvePositions(job.recoveryPoint().positions(), workers).size() > partitionCount;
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
        List<SourcePosition> storedPositions = selectStoredPositions(job, workers);
        List<SourcePosition> positions = resolvePositions(storedPositions, workers);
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
                listAddedSources(job, positions),
                alignment.alignments,
                "",
                null);
    }

    /**
     * Returns the stored positions, without each source that no checkpoint has and that the workers' version lacks or
     * points to other input. An unchanged source keeps its start: "latest" would skip the records since then.
     */
    private static List<SourcePosition> selectStoredPositions(JobRecord job, List<WorkerRegistration> workers) {
        List<SourcePosition> stored = job.recoveryPoint().positions();
        WorkerRegistration worker = workers.get(0);
        if (worker.graphFingerprint().equals(job.attempt().graphFingerprint())) {
            return stored;
        }
        Map<String, Map<Integer, SourcePosition>> found = indexPositions(worker.startPositions());
        Set<String> changedSources = new HashSet<>();
        for (SourcePosition position : stored) {
            SourcePosition current =
                    found.getOrDefault(position.source(), Map.of()).get(position.partition());
            if (current == null || !current.identity().equals(position.identity())) {
                changedSources.add(position.source());
            }
        }
        changedSources.retainAll(job.listUncheckpointedSources());
        return stored.stream()
                .filter(position -> !changedSources.contains(position.source()))
                .toList();
    }

    private static List<String> listAddedSources(JobRecord job, List<SourcePosition> positions) {
        Set<String> storedSources =
                indexPositions(job.recoveryPoint().positions()).keySet();
        return indexPositions(positions).keySet().stream()
                .filter(source -> !storedSources.contains(source)
                        || job.listUncheckpointedSources().contains(source))
                .toList();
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
                null);
    }

    /**
     * Returns the position of each partition of the workers' sources. A new source starts at the lowest offset that a
     * worker found. A new partition of a stored source starts at 0 whatever the source's start setting: all its records
     * were written after the job started, so "latest" would skip some.
     */
    private static List<SourcePosition> resolvePositions(
            List<SourcePosition> storedPositions, List<WorkerRegistration> workers) {
        Map<String, Map<Integer, SourcePosition>> stored = indexPositions(storedPositions);
        Map<String, Map<Integer, SourcePosition>> found = indexPositions(workers.stream()
                .flatMap(worker -> worker.startPositions().stream())
                .toList());
        List<SourcePosition> positions = new ArrayList<>();
        found.forEach((source, partitions) -> {
            Map<Integer, SourcePosition> storedPartitions = stored.get(source);
            if (storedPartitions != null) {
                partitions.replaceAll((partition, position) ->
                        new SourcePosition(source, partition, position.identity(), 0, position.watermark()));

                partitions.putAll(storedPartitions);
            }
            positions.addAll(partitions.values());
        });
        return positions;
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

    /** Groups by source, in order of appearance, and by partition, keeping the lowest offset. */
    private static Map<String, Map<Integer, SourcePosition>> indexPositions(List<SourcePosition> positions) {
        Map<String, Map<Integer, SourcePosition>> index = new LinkedHashMap<>();
        for (SourcePosition position : positions) {
            index.computeIfAbsent(position.source(), source -> new TreeMap<>())
                    .merge(
                            position.partition(),
                            position,
                            (first, second) -> second.offset() < first.offset() ? second : first);
        }
        return index;
    }
}
