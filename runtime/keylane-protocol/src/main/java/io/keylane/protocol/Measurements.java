package io.keylane.protocol;

/**
 * What one worker, or a whole job, has done in the last second.
 *
 * @param sourceLag the unread offsets, or -1 if the source does not tell
 * @param readLatencyMillis the mean time of a state read; for a job, that of its slowest worker
 * @param pendingRecordCount records and timers that have started and not finished
 * @param blockedRecordCount those of them that wait behind another one of their key
 * @param busyFraction the share of the time in which the busiest task thread ran
 */
public record Measurements(
        long recordsPerSecond,
        long sourceLag,
        double readLatencyMillis,
        long readsInFlight,
        long callsInFlight,
        long pendingRecordCount,
        long blockedRecordCount,
        double busyFraction) {
    public static final Measurements NONE = new Measurements(0, -1, 0, 0, 0, 0, 0, 0);

    /** The figures of a job that lacks the statistics of a worker. */
    public static final Measurements UNKNOWN = new Measurements(-1, -1, -1, -1, -1, -1, -1, -1);

    public Measurements withUnknownLag() {
        return new Measurements(
                recordsPerSecond,
                -1,
                readLatencyMillis,
                readsInFlight,
                callsInFlight,
                pendingRecordCount,
                blockedRecordCount,
                busyFraction);
    }

    public Measurements combineWith(Measurements other) {
        return new Measurements(
                recordsPerSecond + other.recordsPerSecond,
                (sourceLag < 0 || other.sourceLag < 0)
                        ? Math.max(sourceLag, other.sourceLag)
                        : sourceLag + other.sourceLag,
                Math.max(readLatencyMillis, other.readLatencyMillis),
                readsInFlight + other.readsInFlight,
                callsInFlight + other.callsInFlight,
                pendingRecordCount + other.pendingRecordCount,
                blockedRecordCount + other.blockedRecordCount,
                Math.max(busyFraction, other.busyFraction));
    }
}
