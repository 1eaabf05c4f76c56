package io.keylane.coordinator.planning;

import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.DeclaredSource;
import io.keylane.protocol.Failure;
import io.keylane.protocol.OperatorConnections;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.SourceRemovals;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Matches a job's stored positions to the sources of the workers of its next attempt, which all run the same graph. */
public final class PositionPlanner {
    private final JobRecord job;
    private final List<WorkerRegistration> workers;

    /** By source and partition, the lowest offset at which a worker would start a new job. */
    private final Map<String, Map<Integer, SourcePosition>> found;

    /** By source and partition, the stored positions that the attempt keeps. */
    private final Map<String, Map<Integer, SourcePosition>> stored;

    /** Requires at least one worker. */
    public PositionPlanner(JobRecord job, List<WorkerRegistration> workers) {
        this.job = job;
        this.workers = workers;
        found = indexPositions(workers.stream()
                .flatMap(worker -> worker.startPositions().stream())
                .toList());
        stored = indexPositions(job.recoveryPoint().positions());
        stored.entrySet().removeIf(source -> isDiscarded(source.getKey(), source.getValue()));
    }

    /** Returns why {@code worker} would lose input of {@code job}, or null. */
    public static @Nullable String findConflict(JobRecord job, WorkerRegistration worker) {
        String conflict = SourceRemovals.findConflict(
                job.listCheckpointedPositions(), job.storedCatalog(), worker.listSourceNames(), worker.schemas());
        return conflict != null
                ? conflict
                : new OperatorConnections(
                                job.storedCatalog(), job.recoveryPoint().getWatermarks())
                        .findLateSource(worker.sources(), worker.schemas());
    }

    /** Names a partition that a bounded source of {@code worker} would omit by mistake, or returns null. {@code job} is null for a new one. */
    public static @Nullable String findForgottenPartition(@Nullable JobRecord job, WorkerRegistration worker) {
        for (DeclaredSource source : worker.sources()) {
            for (DeclaredSource.PartitionRange declared : source.ranges()) {
                if (declared.range().endOffset() == OffsetRange.UNDECLARED_END
                        && (job == null || !mayOmitPartition(job, worker, source, declared.partition()))) {
                    return "The end offsets of source='%s' lack partition=%d, and must name all %d partitions; an offset of 0 omits one. A HybridSource counts those of its history first"
                            .formatted(source.name(), declared.partition(), source.partitionCount());
                }
            }
        }
        for (SourcePosition start : worker.startPositions()) {
            // A HybridSource omits such a partition of its history, and withholds the start offsets of the later ones.
            if (start.offset() == PartitionOffset.UNDECLARED_END_OFFSET && (job == null || !hasInput(job, start))) {
                return "The end offsets of the history of source='%s' lack a partition, which the worker's log names; an offset of 0 omits one"
                        .formatted(start.source());
            }
        }
        return null;
    }

    /** Returns whether {@code job} has a position for the partition of {@code start}, or for another one with its identity. */
    private static boolean hasInput(JobRecord job, SourcePosition start) {
        return job.recoveryPoint().positions().stream()
                .anyMatch(position -> position.source().equals(start.source())
                        && (position.partition() == start.partition()
                                || position.identity().equals(start.identity())));
    }

    /**
     * A version that has had an attempt named all partitions that existed then, so the others were added later. After an import or a restore,
     * the last version is unknown: the partition must then have ended unread, and the worker must raise the end of no ended one.
     */
    private static boolean mayOmitPartition(
            JobRecord job, WorkerRegistration worker, DeclaredSource source, int partition) {
        Map<Integer, SourcePosition> positions =
                indexPositions(job.recoveryPoint().positions()).getOrDefault(source.name(), Map.of());
        SourcePosition position = positions.get(partition);
        if (positions.isEmpty() || (position != null && position.offset() != 0)) {
            return false;
        } else if (!job.getLastGraphFingerprint().isEmpty()) {
            return worker.hasGraphFingerprint(job.getLastGraphFingerprint());
        }
        return position != null
                && position.hasEnded()
                && source.ranges().stream()
                        .noneMatch(declared -> isReopened(positions.get(declared.partition()), declared.range()));
    }

    private static boolean isReopened(@Nullable SourcePosition position, @Nullable OffsetRange range) {
        return position != null && position.hasEnded() && range != null && range.endOffset() > position.offset();
    }

    /** Returns why no attempt can start on these workers now, or null. */
    public @Nullable Failure findFailure() {
        // A worker may have been admitted before an import set the positions.
        String conflict = findConflict(job, workers.get(0));
        conflict = conflict != null ? conflict : findForgottenPartition(job, workers.get(0));
        Failure failure = conflict == null ? findReplacedInput() : new Failure(true, conflict, "", -1, -1);
        failure = failure == null ? findUnknownStart() : failure;
        return failure == null ? findUninspectedSource() : failure;
    }

    List<SourcePosition> listStoredPositions() {
        return stored.values().stream()
                .flatMap(partitions -> partitions.values().stream())
                .toList();
    }

    /** Returns the sources that no checkpoint has. */
    List<String> listAddedSources() {
        return found.keySet().stream()
                .filter(source -> !stored.containsKey(source) || isUncheckpointed(source))
                .toList();
    }

    /** Returns the position of each partition of the workers' sources. */
    List<SourcePosition> resolvePositions() {
        List<SourcePosition> positions = new ArrayList<>();
        for (String source : workers.stream()
                .flatMap(worker -> worker.listSourceNames().stream())
                .distinct()
                .toList()) {
            Map<Integer, OffsetRange> ranges = indexRanges(source);
            Set<String> storedIdentities = stored.getOrDefault(source, Map.of()).values().stream()
                    .map(SourcePosition::identity)
                    .collect(Collectors.toSet());
            Map<Integer, SourcePosition> partitions = new TreeMap<>();
            found.getOrDefault(source, Map.of())
                    .forEach((partition, start) ->
                            partitions.put(partition, resolveStart(start, ranges.get(partition), storedIdentities)));
            stored.getOrDefault(source, Map.of()).forEach((partition, position) -> {
                boolean reopens = isReopened(position, ranges.get(partition));
                partitions.put(partition, reopens ? position.reopenPartition() : position.withRemoval(false));
            });
            positions.addAll(partitions.values());
        }
        return positions;
    }

    /** A start such as "latest" applies only to a new job. Otherwise it would skip the records that were written while the job existed. */
    private SourcePosition resolveStart(
            SourcePosition start, @Nullable OffsetRange range, Set<String> storedIdentities) {
        boolean isNewJob = job.getCompleted().equals(CheckpointId.INITIAL)
                && !job.isImported()
                && (stored.isEmpty() || isUncheckpointed(start.source()));
        long offset = start.offset();
        if (stored.containsKey(start.source())) {
            // Other input, such as a topic after a history, is no addition of partitions to the stored input.
            offset = range != null && !storedIdentities.contains(start.identity()) ? range.firstOffset() : 0;
        } else if (!isNewJob && range != null && range.firstOffset() != PartitionOffset.UNKNOWN_OFFSET) {
            offset = range.firstOffset();
        }
        return new SourcePosition(start.source(), start.partition(), start.identity(), offset, start.watermark());
    }

    /**
     * Returns whether the version starts {@code source} anew: it lacks or changes a source that no checkpoint has, or it confirms that
     * other input takes the name of a removed one. An unchanged source keeps its start: "latest" would skip the records since then.
     */
    private boolean isDiscarded(String source, Map<Integer, SourcePosition> partitions) {
        WorkerRegistration worker = workers.get(0);
        Map<Integer, SourcePosition> current = found.getOrDefault(source, Map.of());
        if (isUncheckpointed(source)) {
            return !worker.graphFingerprint().equals(job.attempt().graphFingerprint())
                    && partitions.values().stream().anyMatch(position -> {
                        SourcePosition start = current.get(position.partition());
                        return start == null || !start.identity().equals(position.identity());
                    });
        }
        return SourceRemovals.isNameReused(source, job.listCheckpointedPositions(), current.values(), worker.schemas());
    }

    private boolean isUncheckpointed(String source) {
        return job.listUncheckpointedSources().contains(source);
    }

    private boolean isRemoved(String source) {
        return job.listCheckpointedPositions().stream()
                .anyMatch(position -> position.isRemoved() && position.source().equals(source));
    }

    /** Returns a fatal failure if a worker has found another input under the name of a stored one, otherwise null. */
    private @Nullable Failure findReplacedInput() {
        for (WorkerRegistration worker : workers) {
            for (SourcePosition start : worker.startPositions()) {
                SourcePosition position =
                        stored.getOrDefault(start.source(), Map.of()).get(start.partition());
                if (position != null && !position.matchesIdentity(start.identity())) {
                    if (!isSuspendable(start.source())) {
                        return createReplacementFailure(position, start.identity());
                    }
                } else if (!stored.containsKey(start.source())) {
                    Failure rename = findRenamedSource(worker, start);
                    if (rename != null) {
                        return rename;
                    }
                }
            }
        }
        return null;
    }

    /**
     * Returns whether the tasks suspend {@code source} if its input was replaced, so that the live input continues. It must have no
     * other partitions, which the attempt would store, and an unended one, which keeps its backfill unfinished.
     */
    private boolean isSuspendable(String source) {
        Map<Integer, SourcePosition> positions = stored.getOrDefault(source, Map.of());
        return isBackfillSource(source)
                && positions
                        .keySet()
                        .equals(found.getOrDefault(source, Map.of()).keySet())
                && positions.values().stream().anyMatch(position -> !position.hasEnded());
    }

    /** The workers must still declare the backfill, since they read an ordinary source of that name without a check. */
    private boolean isBackfillSource(String source) {
        return StateSchema.isBackfillSource(workers.get(0).schemas(), source);
    }

    private Failure createReplacementFailure(SourcePosition position, String identity) {
        String message = ("The input of source='%s' was replaced: partition=%d has identity='%s', but the"
                        + " checkpointed offset=%d belongs to identity='%s'")
                .formatted(position.source(), position.partition(), identity, position.offset(), position.identity());
        String remedy = isRemoved(position.source())
                ? ". To read entirely other input under this removed source's name, discard its offsets with worker.confirmed-removals="
                        + position.source()
                : "";
        if (isBackfillSource(position.source())) {
            remedy += ". Restore that input, or rename the state to repeat its backfill";
        }
        return new Failure(true, message + remedy, position.source(), position.partition(), position.offset());
    }

    private @Nullable Failure findRenamedSource(WorkerRegistration worker, SourcePosition added) {
        SourcePosition position = SourceRemovals.findRenamedPosition(
                stored.entrySet().stream()
                        .filter(source -> !found.containsKey(source.getKey()))
                        .flatMap(source -> source.getValue().values().stream())
                        .toList(),
                job.storedCatalog(),
                added,
                worker.schemas());
        return position == null
                ? null
                : new Failure(
                        true,
                        SourceRemovals.describeRename(position, added),
                        added.source(),
                        added.partition(),
                        position.offset());
    }

    /** Returns a transient failure if no worker knows where a new source starts, otherwise null. */
    private @Nullable Failure findUnknownStart() {
        for (SourcePosition position : resolvePositions()) {
            if (position.isOffsetUnknown()) {
                String message =
                        "No worker has found the start offset of partition=%d of source='%s'; their logs name the cause"
                                .formatted(position.partition(), position.source());
                return new Failure(false, message, position.source(), -1, -1);
            }
        }
        return null;
    }

    /**
     * Returns a transient failure if a command has set positions of partitions that no worker has seen yet, otherwise null. Their addition
     * may have a boundary, which the stored state does not include.
     */
    private @Nullable Failure findUninspectedSource() {
        if (!job.attempt().workers().isEmpty()) {
            return null;
        }
        for (String source : workers.get(0).alignedSources()) {
            int storedCount = stored.getOrDefault(source, Map.of()).size();
            int foundCount = found.getOrDefault(source, Map.of()).size();
            if (foundCount < storedCount) {
                String message = "The workers have found only %d of the %d partitions of source='%s' so far"
                        .formatted(foundCount, storedCount, source);
                return new Failure(false, message, source, -1, -1);
            }
        }
        return null;
    }

    /** Keeps the range with the lowest first offset. */
    private Map<Integer, OffsetRange> indexRanges(String source) {
        Map<Integer, OffsetRange> ranges = new HashMap<>();
        workers.stream()
                .flatMap(worker -> worker.sources().stream())
                .filter(declared -> declared.name().equals(source))
                .map(DeclaredSource::ranges)
                .flatMap(List::stream)
                .forEach(declared -> ranges.merge(
                        declared.partition(),
                        declared.range(),
                        (first, second) -> second.firstOffset() < first.firstOffset() ? second : first));
        return ranges;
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
