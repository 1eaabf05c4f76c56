package io.keylane.coordinator.admin;

import io.keylane.protocol.PhaseLatency;

/**
 * One worker's latency from the read of a record to its publication, in a typical one of the last seconds.
 *
 * @param longPhase the one of its own phases that most exceeds that of the median worker; with one worker, the longest
 */
public record WorkerLatency(
        String worker, long totalMillis, String longPhase, long longPhaseMillis, PhaseLatency phases) {}
