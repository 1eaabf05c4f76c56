package io.keylane.coordinator.admin;

import java.util.List;

/**
 * The response of {@code GET /checkpoints?limit=&after=}, in identifier order. Without {@code after} it holds the
 * newest {@code limit} checkpoints (default 100); with {@code after=attempt-epoch}, the oldest ones after it.
 */
public record CheckpointsResponse(String job, List<CheckpointSummary> checkpoints) {}
