package io.keylane.coordinator.state;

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
    public static JobRecord replayCommands(List<Command> commands) {
        JobRecord job = ((Change.RestoreJob) commands.get(0).change()).job();
        for (Command command : commands.subList(1, commands.size())) {
            job = job.applyChange(command.change());
        }
        return job;
    }

    /** Returns false if the log has meanwhile used an attempt number or a placement version of {@code backup} again. */
    public static boolean isSuccessor(JobRecord backup, JobRecord job) {
        if (backup.jobId() != job.jobId() || !backup.name().equals(job.name())) {
            return false;
        } else if (!backup.instanceId().equals(job.instanceId())) {
            // The log had lost the job's creation too, and a worker has created it again.
            return job.attempt().number() == 0;
        }
        return (backup.attempt().number() > job.attempt().number()
                        || Arrays.equals(ATTEMPT_CODEC.toBytes(backup.attempt()), ATTEMPT_CODEC.toBytes(job.attempt())))
                && (backup.placement().version() > job.placement().version()
                        || Arrays.equals(
                                PLACEMENT_CODEC.toBytes(backup.placement()), PLACEMENT_CODEC.toBytes(job.placement())));
    }
}
