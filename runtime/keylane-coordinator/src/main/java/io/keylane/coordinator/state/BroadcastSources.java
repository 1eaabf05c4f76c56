package io.keylane.coordinator.state;

import io.keylane.protocol.BroadcastIdentity;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sources of an attempt's broadcast states.
 *
 * @param parent those of the attempt's parent checkpoint, to which a failed upgrade returns
 */
public record BroadcastSources(List<BroadcastIdentity> current, List<BroadcastIdentity> parent) {
    /** Returns those of the next attempt of {@code job}, or null if it needs none. */
    public static @Nullable BroadcastSources planSources(JobRecord job, WorkerRegistration worker) {
        List<BroadcastIdentity> parent = listCheckpointed(job);
        return worker.broadcasts().isEmpty() && parent.isEmpty()
                ? null
                : new BroadcastSources(worker.broadcasts(), parent);
    }

    /** Returns why {@code worker} may not continue {@code job}, whose replay would read other values, or null. */
    public static @Nullable String findConflict(JobRecord job, WorkerRegistration worker) {
        BroadcastSources sources = job.attempt().broadcasts();
        for (BroadcastIdentity found : worker.broadcasts()) {
            if ((sources != null && sources.current.contains(found))
                    || worker.schemas().contains(StateSchema.confirmRemoval(found.name()))) {
                continue;
            }
            for (BroadcastIdentity stored : listCheckpointed(job)) {
                if (!stored.name().equals(found.name()) || stored.equals(found)) {
                    continue;
                }
                if (stored.activationDelayMillis() > 0 && !stored.inputHash().equals(found.inputHash())) {
                    return ("The topic of broadcast state '%1$s' is not the one with which the job has run. Once the new one has all"
                                    + " keys, confirm it with worker.confirmed-removals=%1$s")
                            .formatted(found.name());
                } else if (!job.lifecycle().needsNewWorker()) {
                    return ("The input or the activation delay of broadcast state '%1$s' has changed, but the job was not stopped."
                                    + " Restore it, upgrade the job, or confirm the change with worker.confirmed-removals=%1$s")
                            .formatted(found.name());
                }
            }
        }
        return null;
    }

    private static List<BroadcastIdentity> listCheckpointed(JobRecord job) {
        BroadcastSources sources = job.attempt().broadcasts();
        if (sources == null) {
            return List.of();
        }
        return job.hasAttemptCompletedCheckpoint() ? sources.current : sources.parent;
    }

    /** Returns those of an editor's attempt after that of {@code job}. */
    static @Nullable BroadcastSources planEdit(JobRecord job) {
        List<BroadcastIdentity> checkpointed = listCheckpointed(job);
        return checkpointed.isEmpty() ? null : new BroadcastSources(checkpointed, checkpointed);
    }
}
