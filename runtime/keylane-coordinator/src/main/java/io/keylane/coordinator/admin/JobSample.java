package io.keylane.coordinator.admin;

import io.keylane.protocol.Measurements;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one second of a job.
 *
 * @param watermark the lowest of all key groups at the last checkpoint, or null if there is none
 * @param drainMillis the longest time from a checkpoint's trigger until all its records ran and its state was on disk
 * @param commitMillis the longest Raft commit
 * @param publishMillis the longest time from a commit until the leader learned that its output is visible
 */
public record JobSample(
        long epochMillis,
        Measurements measurements,
        @Nullable Long watermark,
        long drainMillis,
        long commitMillis,
        long publishMillis) {}
