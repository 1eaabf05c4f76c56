package io.keylane.coordinator.admin;

/**
 * One phase of one checkpoint.
 *
 * @param slowestNode the worker that finished the phase last; for the barrier, the one that emitted its barrier last;
 *     for the commit, the leader
 */
public record PhaseDuration(CheckpointPhase phase, long durationMicros, String slowestNode) {}
