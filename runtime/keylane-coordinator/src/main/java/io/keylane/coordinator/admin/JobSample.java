package io.keylane.coordinator.admin;

import io.keylane.protocol.Measurements;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one second of a job.
 *
 * @param watermark the lowest of all key groups at the last checkpoint, or null if there is none
 * @param outputAgeMillis as in {@link StatusResponse}
 * @param phaseMillis the longest duration of each phase; empty if no output became visible
 */
public record JobSample(
        long epochMillis,
        Measurements measurements,
        @Nullable Long watermark,
        @Nullable Long outputAgeMillis,
        Map<CheckpointPhase, Long> phaseMillis) {}
