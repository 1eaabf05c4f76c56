package io.keylane.protocol;

/**
 * The mean time that a record spends in each phase on one worker, from its read to its publication.
 *
 * @param closeMillis the wait for the trigger that closes its epoch
 * @param alignmentMillis the wait for the barriers of the other workers
 */
public record PhaseLatency(
        long closeMillis,
        long barrierMillis,
        long alignmentMillis,
        long drainMillis,
        long stagingMillis,
        long commitMillis,
        long publicationMillis) {
    /** Returns the time of the phases in which the worker waits for no other worker. */
    public long computeOwnMillis() {
        return closeMillis + barrierMillis + drainMillis + stagingMillis + publicationMillis;
    }

    public long computeTotalMillis() {
        return computeOwnMillis() + alignmentMillis + commitMillis;
    }
}
