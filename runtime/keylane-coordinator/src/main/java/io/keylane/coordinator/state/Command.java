package io.keylane.coordinator.state;

/**
 * An entry of the replicated log. It takes effect only if the job still has the revision from which the leader derived
 * it, so a delayed or repeated command, or one from a former leader, is harmless.
 *
 * @param expectedRevision 0 if the job must not exist
 */
public record Command(String jobName, long expectedRevision, Change change) {
    public byte[] toBytes() {
        return StoredFormat.COMMAND.encodeValue(
                change instanceof Change.CompleteCheckpoint completion
                        ? new Command(jobName, expectedRevision, Change.PackedCheckpoint.packCheckpoint(completion))
                        : this);
    }

    public static Command fromBytes(byte[] bytes) {
        Command stored = StoredFormat.COMMAND.decodeValue(bytes);
        return stored.change instanceof Change.PackedCheckpoint packed
                ? new Command(stored.jobName, stored.expectedRevision, packed.unpackCheckpoint())
                : stored;
    }
}
