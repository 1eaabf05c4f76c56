package io.keylane.api.connector;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A transactional system that receives the output of a job. The output is divided into numbered streams, each with at
 * most one live writer. Instances for the same system are equal. All methods may block.
 */
public interface Destination {
    /**
     * Becomes the only writer of a stream. When this method returns, each transaction of an earlier writer has either
     * committed or can never commit.
     *
     * @param jobInstanceId differs between jobs, and between two creations of a job with the same name
     */
    StreamWriter openStream(String jobInstanceId, int streamIndex);

    /** Like {@link #openStream(String, int)}. It may pass {@code onCancellable} an action with which any thread ends the call. */
    default StreamWriter openStream(String jobInstanceId, int streamIndex, Consumer<Runnable> onCancellable) {
        return openStream(jobInstanceId, streamIndex);
    }

    /**
     * Describes a stream of another job, or returns null if it has no progress here. It must not fence that job's writer.
     * Imports and restores need it to check that they repeat no output; the default refuses them.
     */
    default @Nullable StreamSnapshot inspectStream(String jobInstanceId, int streamIndex) {
        throw new ConnectorException(
                ("%s does not implement Destination.inspectStream, so published results cannot be detected."
                                + " Implement it, or pass --repeat-output")
                        .formatted(getClass().getName()));
    }

    /**
     * Returns whether the targets may have output of a job that has no progress here. Only a destination that keeps progress apart from
     * the output needs this. It only reads.
     */
    default boolean mayHaveUntrackedOutput(String jobInstanceId) {
        return false;
    }

    /**
     * Gives an instance of {@code jobName} the right to publish to the targets of the job's sinks. Each worker calls it before its
     * output in each attempt, so calls overlap. A destination without claims lets a job that starts on empty state repeat the output of an earlier instance.
     *
     * @param checkClaims receives the claims on the targets that the instance has yet to claim, oldest first, and throws to refuse.
     *     A claim must not take effect unless it has received all earlier ones of that target. The instance's writers may call it
     *     later, before they publish to a target that was replaced meanwhile.
     */
    default void claimTargets(String jobName, String jobInstanceId, Consumer<List<TargetClaim>> checkClaims) {}

    /** Returns the claims of all instances of {@code jobName} on the targets of the job's sinks, oldest first. It only reads. */
    default List<TargetClaim> listClaims(String jobName) {
        return List.of();
    }

    /** Returns null to receive the output of each checkpoint at once. Must not block. */
    default @Nullable RollingPolicy getRollingPolicy() {
        return null;
    }

    /** Returns the instance that publishes for the sinks of this one and of the equal {@code other}. Must not block. */
    default Destination mergeWith(Destination other) {
        return other;
    }

    /**
     * Identifies the system that the open sinks of this process have reached, such as a Kafka cluster, or returns an empty string.
     * Workers with different ids never run a job together. Must not block.
     */
    default String getSystemId() {
        return "";
    }

    /**
     * Returns the identity of each target that the open sinks write, by its name for messages. A job is refused if two targets of its
     * destinations have equal identities, as two paths to one directory do. It only reads.
     */
    default Map<String, Object> identifyTargets() {
        return Map.of();
    }

    /** Like {@link Source#describeOutage}. */
    default String describeOutage() {
        return "";
    }

    /**
     * Declares that a restored or imported job continues the output that is already here. Only a destination that would
     * refuse such output in {@link #openStream} needs this. It may be called repeatedly before the job starts.
     */
    default void acceptExistingOutput(String jobInstanceId) {}

    /** Returns false if {@link #openStream} would refuse the job because of another job's output. It only reads. */
    default boolean isAdmitted(String jobInstanceId) {
        return true;
    }
}
