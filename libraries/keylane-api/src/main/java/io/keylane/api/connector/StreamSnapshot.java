package io.keylane.api.connector;

/**
 * What a destination knows about an output stream of another job.
 *
 * @param isDeferred whether records after {@code progress} may be visible; see {@link StreamWriter#defersProgress}
 */
public record StreamSnapshot(byte[] progress, boolean isDeferred, Overlap overlap) {
    /** Whether the stream writes to a topic or directory that the inspecting job writes to. */
    public enum Overlap {
        NONE,
        UNKNOWN,

        /** The stream names no target and has no output anywhere, so only the job's other streams can tell. */
        NO_OUTPUT,
        SHARED,

        /** Only earlier versions of the stream's job had a sink for a shared target. */
        FORMER
    }
}
