package io.keylane.protocol;

/** The input that a job read without one of its states. {@code watermark} was the highest of any source partition. */
public record MissedInput(long watermark, long maxOutOfOrdernessMillis) {
    /** Inverts the computation of a partition's watermark. Saturates at {@link Long#MAX_VALUE}. */
    long computeMaxEventTime() {
        return Math.min(watermark, Long.MAX_VALUE - 1 - maxOutOfOrdernessMillis) + maxOutOfOrdernessMillis + 1;
    }
}
