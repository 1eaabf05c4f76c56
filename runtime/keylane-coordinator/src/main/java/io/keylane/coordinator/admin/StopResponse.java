package io.keylane.coordinator.admin;

/**
 * The response of {@code POST /stop}.
 *
 * @param lastCheckpoint the identifier of the last checkpoint, whose output is published
 */
public record StopResponse(String job, String lastCheckpoint) {}
