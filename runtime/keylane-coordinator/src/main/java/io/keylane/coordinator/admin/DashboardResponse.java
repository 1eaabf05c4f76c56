package io.keylane.coordinator.admin;

import io.keylane.protocol.GraphVertex;
import java.util.List;

/**
 * The response of {@code GET /dashboard/data}.
 *
 * @param samples the last five minutes, oldest first; a new leader starts without any
 * @param checkpoints the latest ones, and the latest declined ones
 */
public record DashboardResponse(
        List<String> jobs,
        StatusResponse status,
        List<GraphVertex> graph,
        List<JobSample> samples,
        List<CheckpointSummary> checkpoints) {}
