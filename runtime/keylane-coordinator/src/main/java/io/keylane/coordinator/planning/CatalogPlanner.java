package io.keylane.coordinator.planning;

import io.keylane.api.connector.ReplaySource.EndOffset;
import io.keylane.coordinator.state.Attempt;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Failure;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.MissedInput.Backfill;
import io.keylane.protocol.MissedInputTracker;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives the catalog of the next attempt, with the input that its rolling states have missed and the progress of their backfills. */
public final class CatalogPlanner {
    private CatalogPlanner() {}

    public static StateCatalog planCatalog(JobRecord job, Attempt attempt, List<StateSchema> declared, long nowMillis) {
        StateCatalog stored = job.resolveStoredCatalog();
        StateCatalog catalog = stored.withSchemas(declared, job.recoveryPoint()::computeMaxExpiryWatermark);
        if (!job.getCompleted().equals(CheckpointId.INITIAL) || job.isImported()) {
            JobWatermarks watermarks = job.recoveryPoint().getWatermarks();
            List<SourcePosition> readPositions = job.listCheckpointedPositions().stream()
                    .filter(position -> !attempt.addedSources().contains(position.source()))
                    .toList();
            catalog = new MissedInputTracker(
                            new JobWatermarks(readPositions, watermarks.keyGroupWatermarks(), watermarks.eventTime()),
                            MissedInputTracker.findMaxOutOfOrderness(stored),
                            nowMillis)
                    .markMissedInput(
                            catalog,
                            stored::findMissedInput,
                            attempt.partitions().stream()
                                    .map(assigned -> assigned.position().source())
                                    .collect(Collectors.toSet()));
        }
        return catalog.mapSchemas(schema -> {
            MissedInput missed = schema.missedInput();
            return missed == null || missed.backfill() == null
                    ? schema
                    : schema.withMissedInput(missed.withBackfill(advanceBackfill(job, attempt, missed.backfill())));
        });
    }

    /** Returns a fatal failure if a new backfill would continue from the offsets of an earlier source, otherwise null. */
    public static @Nullable Failure findReusedSource(JobRecord job, Attempt attempt, List<StateSchema> declared) {
        return job.storedCatalog().withSchemas(declared).listBackfills().stream()
                .filter(Backfill::needsEndOffsets)
                .flatMap(backfill -> backfill.sources().stream())
                .filter(source -> !attempt.addedSources().contains(source)
                        && SourcePosition.countPartitions(job.recoveryPoint().positions(), source) > 0)
                .map(source -> new Failure(
                        true,
                        "A new backfill needs source='%s', which the job has already read. Give its state a new name"
                                .formatted(source),
                        source,
                        -1,
                        -1))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether a checkpoint has read all input of a backfill that the attempt still treats as running. */
    public static boolean hasExhaustedBackfill(JobRecord job) {
        return job.catalog().listBackfills().stream().anyMatch(backfill -> isExhausted(job, backfill));
    }

    private static Backfill advanceBackfill(JobRecord job, Attempt attempt, Backfill backfill) {
        if (backfill.needsEndOffsets()) {
            List<EndOffset> endOffsets = attempt.partitions().stream()
                    .map(AssignedPartition::position)
                    .filter(position -> position.source().equals(backfill.liveSource()))
                    .sorted(Comparator.comparingInt(SourcePosition::partition))
                    .map(position -> new EndOffset(position.identity(), position.offset(), position.hasEnded()))
                    .toList();
            return backfill.withProgress(endOffsets, false);
        }
        // After an unaligned checkpoint, some of the records are only in the exchange log.
        return isExhausted(job, backfill) && job.recoveryPoint().isAligned()
                ? backfill.withProgress(List.of(), true)
                : backfill;
    }

    private static boolean isExhausted(JobRecord job, Backfill backfill) {
        List<SourcePosition> positions = job.recoveryPoint().positions().stream()
                .filter(position -> backfill.sources().contains(position.source()))
                .toList();
        return !backfill.isFinished()
                && !positions.isEmpty()
                && positions.stream().allMatch(SourcePosition::hasEnded);
    }
}
