package io.keylane.coordinator.admin;

import java.util.List;
import java.util.Map;

/**
 * The response of {@code GET /checkpoints?limit=&after=}, in identifier order. Without {@code after} it holds the
 * newest {@code limit} checkpoints (default 100); with {@code after=attempt-epoch}, the oldest ones after it.
 *
 * @param phases by identifier, for those of {@code checkpoints} that this leader has timed until their output was visible
 */
public record CheckpointsResponse(
        String job, List<CheckpointSummary> checkpoints, Map<String, List<PhaseDuration>> phases) {}
