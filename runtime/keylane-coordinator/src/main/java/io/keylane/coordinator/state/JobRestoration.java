package io.keylane.coordinator.state;

import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.tagged.TaggedCodec;
import java.util.Arrays;
import java.util.List;

/** Rebuilds a job from a backup of its commands, and decides whether the result may replace the job in the log. */
public final class JobRestoration {
    private static final TaggedCodec<Attempt> ATTEMPT_CODEC = TaggedCodec.createForStorage(Attempt.class);
    private static final TaggedCodec<Placement> PLACEMENT_CODEC = TaggedCodec.createForStorage(Placement.class);

    private JobRestoration() {}

    /** The first of {@code commands} holds the whole job, and the others are those that took effect after it. */
    public static Change.RestoreJob replayCommands(List<Command> commands) {
        var first = (Change.RestoreJob) commands.get(0).change();
        JobRecord job = first.job();
        CheckpointHistory history = new CheckpointHistory();
        history.restoreOutcomes(first.history());
        for (Command command : commands.subList(1, commands.size())) {
            JobRecord previous = job;
            if (command.change() instanceof Change.RestoreJob restoration) {
                job = previous.restoreBackup(restoration.job());
                history.restoreOutcomes(restoration.history());
            } else {
                var update = (Change.JobUpdate) command.change();
                job = previous.applyUpdate(update);
                history.recordUpdate(update, previous, job);
            }
        }
        return createRestoration(job, history.listCheckpoints(null, Integer.MAX_VALUE));
    }

    /** Omits the oldest {@code outcomes} while the log cannot hold the command. */
    private static Change.RestoreJob createRestoration(JobRecord job, List<StoredCheckpoint> outcomes) {
        var restoration = new Change.RestoreJob(job, StoredHistory.packSummaries(outcomes));
        int commandBytes = new Command(job.name(), Long.MAX_VALUE, restoration).toBytes().length;
        return commandBytes <= ReplicatedLog.MAX_COMMAND_BYTES || outcomes.isEmpty()
                ? restoration
                : createRestoration(job, outcomes.subList(outcomes.size() / 4 + 1, outcomes.size()));
    }

    /**
     * Returns whether {@code job}, which has the name of the lost job {@code backup}, has replaced it. A job that a worker
     * has created while it was lost has replaced nothing.
     */
    public static boolean isReplacedBy(JobRecord backup, JobRecord job) {
        boolean isPlaceholder = job.lifecycle() instanceof Lifecycle.LogLost
                && job.getCompleted().equals(CheckpointId.INITIAL);
        return job.jobId() > backup.jobId() && !isPlaceholder;
    }

    /** Returns false if the log has meanwhile used an attempt number or a placement version of {@code backup} again. */
    public static boolean isSuccessor(JobRecord backup, JobRecord job) {
        if (backup.jobId() != job.jobId()
                || !backup.name().equals(job.name())
                || !backup.instanceId().equals(job.instanceId())) {
            return false;
        }
        // Two leaders may select different results of one seal, and only the log's can have been announced.
        if (job.isInPhase(LaneCommitState.Phase.SEALED)
                && backup.attempt().number() == job.attempt().number()
                && (!backup.getCompleted().equals(job.getCompleted())
                        || backup.recoveryPoint().epochOffset()
                                != job.recoveryPoint().epochOffset())) {
            return false;
        }
        return (backup.attempt().number() > job.attempt().number()
                        || Arrays.equals(ATTEMPT_CODEC.toBytes(backup.attempt()), ATTEMPT_CODEC.toBytes(job.attempt())))
                && (backup.placement().version() > job.placement().version()
                        || Arrays.equals(
                                PLACEMENT_CODEC.toBytes(backup.placement()), PLACEMENT_CODEC.toBytes(job.placement())));
    }
}
