package io.keylane.coordinator.admin;

import io.keylane.protocol.CheckpointId;

/**
 * A savepoint that the cluster has written or restored.
 *
 * @param host the machine on which the command ran
 * @param path the absolute path on {@code host}
 * @param jobInstanceId with {@code checkpoint}, identifies the savepoint on any machine
 * @param directoryId equal on all machines that share the directory, and different for a copy; empty if unknown
 * @param securityDirectory the path and id of that of the command that wrote it, which tells a local cluster from its copies; empty if unknown
 */
public record SavepointLocation(
        String job,
        String host,
        String path,
        String jobInstanceId,
        CheckpointId checkpoint,
        String directoryId,
        String securityDirectory) {
    /** Starts a {@code securityDirectory} that is that of the command which restored the savepoint, because its writer is unknown. */
    public static final String RESTORER_PREFIX = "restored:";

    /** Stands for the savepoints of any job that a lost log had listed, if no backup has restored its list. */
    public static final SavepointLocation UNLISTED = new SavepointLocation("", "", "", "", CheckpointId.INITIAL);

    public SavepointLocation(String job, String host, String path, String jobInstanceId, CheckpointId checkpoint) {
        this(job, host, path, jobInstanceId, checkpoint, "");
    }

    public SavepointLocation(
            String job, String host, String path, String jobInstanceId, CheckpointId checkpoint, String directoryId) {
        this(job, host, path, jobInstanceId, checkpoint, directoryId, "");
    }

    public boolean hasSameSavepoint(SavepointLocation other) {
        return jobInstanceId.equals(other.jobInstanceId) && checkpoint.equals(other.checkpoint);
    }

    public boolean hasSameDirectory(SavepointLocation other) {
        return host.equals(other.host) && path.equals(other.path);
    }
}
