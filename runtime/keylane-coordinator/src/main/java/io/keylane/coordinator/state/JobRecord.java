package io.keylane.coordinator.state;

import io.keylane.api.function.Timer;
import io.keylane.coordinator.state.Change.ChangePlacement;
import io.keylane.coordinator.state.Change.CompleteCheckpoint;
import io.keylane.coordinator.state.Change.CreateJob;
import io.keylane.coordinator.state.Change.DeclineCheckpoints;
import io.keylane.coordinator.state.Change.HaltJob;
import io.keylane.coordinator.state.Change.ReleasePin;
import io.keylane.coordinator.state.Change.StartAttempt;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.message.ControlMessage.Assignment;
import io.keylane.protocol.message.ControlMessage.Takeover;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one job. Immutable.
 *
 * @param instanceId random, so that a job that is created again under its old name has other output streams
 * @param revision grows with each command; two job ids share none, so no command outlives the job that it was meant for
 * @param catalog that of the attempt
 * @param storedCatalog that of the last completed checkpoint; a job version that completes none leaves no trace in it
 * @param editProgress where an unfinished import continues
 * @param decidedEpoch the highest epoch of the attempt that is completed or declined; initially the parent's epoch
 * @param skippedRecords all that commands have named, also those that the job has passed
 * @param isImported whether an import or a restore has created the job
 * @param importSchemas what the version of that command declares; empty from the job's first checkpoint on
 */
public record JobRecord(
        int jobId,
        String name,
        String instanceId,
        long revision,
        StateCatalog catalog,
        StateCatalog storedCatalog,
        String editProgress,
        Placement placement,
        Attempt attempt,
        RecoveryPoint recoveryPoint,
        long decidedEpoch,
        Lifecycle lifecycle,
        List<CheckpointId> pins,
        List<SkippedRecord> skippedRecords,
        boolean isImported,
        List<StateSchema> importSchemas) {
    /** A job can apply 100 commands per second for 300 years. */
    private static final int REVISION_BITS = 40;

    /** {@code retiredAttempt} is the last attempt of earlier jobs of this name, whose workers may still run. */
    static JobRecord create(int jobId, String name, CreateJob creation, int retiredAttempt) {
        return new JobRecord(
                jobId,
                name,
                creation.instanceId(),
                (long) jobId << REVISION_BITS,
                StateCatalog.EMPTY,
                StateCatalog.EMPTY,
                "",
                creation.placement(),
                Attempt.NONE.withoutWorkers(retiredAttempt, List.of()),
                RecoveryPoint.createInitial(creation.placement().getShardCount()),
                0,
                Lifecycle.INITIAL,
                List.of(),
                List.of(),
                false,
                List.of());
    }

    /** Returns the job that this import becomes. Its next attempt follows all that its name has had. */
    JobRecord finishImport(Change.FinishImport finish, int retiredAttempt) {
        return new JobRecord(
                jobId,
                ImportNames.toJobName(name),
                instanceId,
                revision + 1,
                finish.catalog(),
                finish.catalog(),
                "",
                placement,
                attempt.withoutWorkers(
                        Math.max(attempt.number(), retiredAttempt) + 1, finish.formerPartitionCounts(), List.of()),
                recoveryPoint.withImportedInput(finish),
                decidedEpoch,
                Lifecycle.INITIAL,
                List.of(),
                List.of(),
                true,
                finish.commandSchemas());
    }

    /** Returns the last completed checkpoint. */
    public CheckpointId getCompleted() {
        return recoveryPoint.checkpoint();
    }

    public boolean hasCompletedAfter(@Nullable CheckpointId checkpoint) {
        return checkpoint != null && getCompleted().isAfter(checkpoint);
    }

    public boolean hasAttemptCompletedCheckpoint() {
        return attempt.number() > 0 && getCompleted().attempt() == attempt.number();
    }

    /** Returns the sources for which {@code recoveryPoint} has only the positions at which the attempt started. */
    public List<String> listUncheckpointedSources() {
        // The commit of an editor reads no source.
        return hasAttemptCompletedCheckpoint() && !attempt.workers().isEmpty() ? List.of() : attempt.addedSources();
    }

    /** Returns the message that starts the attempt. Valid until the attempt has completed a checkpoint. */
    public Assignment toAssignment() {
        return createAssignment(
                attempt,
                new Takeover(
                        attempt.streamCount(),
                        recoveryPoint.outboxShards(),
                        recoveryPoint.publishedEpoch(),
                        recoveryPoint.streams()));
    }

    /** Returns an assignment that continues from the last completed checkpoint, and takes over no output. */
    public Assignment toWarmUpAssignment(Attempt warmUp) {
        return createAssignment(
                warmUp,
                new Takeover(warmUp.streamCount(), List.of(), getCompleted().epoch(), List.of()));
    }

    private Assignment createAssignment(Attempt assigned, Takeover takeover) {
        return new Assignment(
                jobId,
                instanceId,
                assigned.number(),
                getCompleted(),
                assigned.workers(),
                assigned.keyGroupOwners(),
                recoveryPoint.keyGroupWatermarks(),
                assigned.partitions(),
                catalog,
                placement,
                takeover,
                recoveryPoint.getEventTime(),
                assigned.sinkPartitionCounts(),
                skippedRecords,
                assigned.formerPartitionCounts(),
                assigned.alignments());
    }

    /** Returns whether {@code change} keeps attempts, checkpoints and placements moving forward. */
    public boolean permitsChange(Change change) {
        if (lifecycle.phase() == Lifecycle.Phase.LOG_LOST) {
            return change instanceof Change.RestoreJob || change instanceof Change.DeleteJob;
        } else if (change instanceof StartAttempt start) {
            return start.attempt().number() == attempt.number() + 1;
        } else if (change instanceof CompleteCheckpoint completion) {
            return lifecycle.isActive()
                    && completion.checkpoint().attempt() == attempt.number()
                    && completion.checkpoint().epoch() > decidedEpoch
                    && completion.placementVersion() >= recoveryPoint.placementVersion();
        } else if (change instanceof ChangePlacement update) {
            return update.placement().version() == placement.version() + 1;
        } else if (change instanceof Change.CommitEdit commit) {
            return commit.checkpoint().attempt() == attempt.number()
                    && commit.checkpoint().epoch() > decidedEpoch
                    && commit.placementVersion() >= recoveryPoint.placementVersion();
        } else if (change instanceof Change.FinishImport finish) {
            return ImportNames.isImportName(name) && finish.keyGroupWatermarks().length == placement.getShardCount();
        }
        return !(change instanceof CreateJob);
    }

    public JobRecord applyChange(Change change) {
        if (change instanceof Change.RestoreJob restoration) {
            JobRecord restored = restoration.job();
            return restored.applyChange(change, Math.max(revision, restored.revision) + 1);
        }
        return applyChange(change, revision + 1);
    }

    /** An operator that an earlier release removed has lost its timers up to the current watermark, so it stops there. */
    private RecoveryPoint suspendRemovedOperators(
            RecoveryPoint point, List<String> oldOperators, List<String> newOperators) {
        return point.withSuspendedOperators(storedCatalog.listOperators().stream()
                .filter(operator -> oldOperators.contains(operator)
                        ? !newOperators.contains(operator)
                        : !point.getEventTime().hasRemoval(operator))
                .toList());
    }

    /** Unlike the final epoch, the watermarks also show the end of input after an import or before the last timer. */
    private boolean hasInputAfterEnd(Attempt next) {
        return next.partitions().stream()
                        .anyMatch(partition -> !partition.position().hasEnded())
                && Arrays.stream(recoveryPoint.keyGroupWatermarks())
                        .anyMatch(watermark -> watermark == Timer.END_OF_INPUT_MILLIS);
    }

    private JobRecord applyChange(Change change, long newRevision) {
        StateCatalog newCatalog = catalog;
        StateCatalog newStoredCatalog = storedCatalog;
        String newEditProgress = editProgress;
        Placement newPlacement = placement;
        Attempt newAttempt = attempt;
        RecoveryPoint newRecoveryPoint = recoveryPoint;
        long newDecidedEpoch = decidedEpoch;
        Lifecycle newLifecycle = lifecycle;
        List<SkippedRecord> newSkippedRecords = skippedRecords;
        List<CheckpointId> newPins = new ArrayList<>(pins);
        if (change instanceof StartAttempt start) {
            newCatalog = start.catalog();
            newAttempt = start.attempt();
            newRecoveryPoint = recoveryPoint
                    .withoutSources(listUncheckpointedSources())
                    .withPositions(newAttempt.partitions().stream()
                            .map(AssignedPartition::position)
                            .toList());
            List<String> oldOperators = storedCatalog.listOperators();
            List<String> newOperators = newCatalog.listOperators();
            if (start.suspendsRemovedOperators()) {
                oldOperators = storedCatalog.listDeclaredOperators();
                newOperators = newCatalog.listDeclaredOperators();
                newRecoveryPoint = suspendRemovedOperators(newRecoveryPoint, oldOperators, newOperators);
            }
            // An added operator needs a watermark of its own, and so does the end of input that is added to a finished
            // job.
            if (!oldOperators.containsAll(newOperators)
                    || newRecoveryPoint.finalEpoch() != recoveryPoint.finalEpoch()
                    || (start.suspendsRemovedOperators() && hasInputAfterEnd(newAttempt))) {
                newRecoveryPoint = newRecoveryPoint.withRestartedWatermarks(oldOperators);
            }
            newDecidedEpoch = getCompleted().epoch();
            newLifecycle = lifecycle.activate();
        } else if (change instanceof CompleteCheckpoint completion) {
            newStoredCatalog = catalog;
            newRecoveryPoint = recoveryPoint.advanceTo(completion, attempt);
            newDecidedEpoch = completion.checkpoint().epoch();
            if (completion.isPinned()) {
                newPins.add(completion.checkpoint());
            }
        } else if (change instanceof DeclineCheckpoints decline) {
            newDecidedEpoch += decline.declined().size();
        } else if (change instanceof ChangePlacement update) {
            newPlacement = update.placement();
        } else if (change instanceof HaltJob halt) {
            newLifecycle = halt.lifecycle();
            newDecidedEpoch += halt.declined().size();
            if (newLifecycle.phase() == Lifecycle.Phase.STOPPED) {
                newRecoveryPoint = recoveryPoint.withAllOutputPublished(halt.streams());
            }
        } else if (change instanceof ReleasePin release) {
            newPins.remove(release.checkpoint());
        } else if (change instanceof Change.SkipRecord skip) {
            newSkippedRecords = Stream.concat(skippedRecords.stream(), Stream.of(skip.record()))
                    .toList();
            newAttempt = attempt.withoutWorkers(attempt.number() + 1, listUncheckpointedSources());
            newDecidedEpoch = getCompleted().epoch();
            newLifecycle = lifecycle.phase() == Lifecycle.Phase.STOPPED ? lifecycle : Lifecycle.INITIAL;
        } else if (change instanceof Change.RecordMergeProgress merge) {
            newAttempt = attempt.withMergeProgress(merge.source(), merge.progress());
        } else if (change instanceof Change.AddPin) {
            newPins.add(getCompleted());
        } else if (change instanceof Change.StartEdit) {
            newCatalog = storedCatalog;
            newAttempt = attempt.withoutWorkers(attempt.number() + 1, listUncheckpointedSources());
            newRecoveryPoint = recoveryPoint.withAllOutputPublished(recoveryPoint.streams());
            newDecidedEpoch = getCompleted().epoch();
        } else if (change instanceof Change.CommitEdit commit) {
            newEditProgress = commit.progress();
            newRecoveryPoint = recoveryPoint.advanceTo(commit, storedCatalog);
            newDecidedEpoch = commit.checkpoint().epoch();
        }
        return new JobRecord(
                jobId,
                name,
                instanceId,
                newRevision,
                newCatalog,
                newStoredCatalog,
                newEditProgress,
                newPlacement,
                newAttempt,
                newRecoveryPoint,
                newDecidedEpoch,
                newLifecycle,
                List.copyOf(newPins),
                newSkippedRecords,
                isImported,
                change instanceof CompleteCheckpoint ? List.of() : importSchemas);
    }
}
