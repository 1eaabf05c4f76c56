package io.keylane.chaos.cases;

import java.util.List;
import java.util.stream.Collectors;

/**
 * What one case measured, from its first fault until the cluster had recovered.
 *
 * @param normalP99Millis the latency before the case
 * @param findings the causes that the status reported, with their nodes
 */
public record CaseResult(
        FaultCase name,
        long longestGapMillis,
        long normalP99Millis,
        long p99Millis,
        int newAttemptCount,
        List<String> findings,
        List<Requirement> requirements) {
    /** {@code description} has the measured value and its limit. */
    public record Requirement(String description, boolean isMet) {}

    public boolean meetsRequirements() {
        return requirements.stream().allMatch(Requirement::isMet);
    }

    public String formatLines() {
        return "%s: longest gap %d ms, p99 %d ms (before: %d ms), %d new attempts"
                        .formatted(name, longestGapMillis, p99Millis, normalP99Millis, newAttemptCount)
                + requirements.stream()
                        .map(requirement -> "%n  %-6s %s"
                                .formatted(requirement.isMet() ? "met" : "MISSED", requirement.description()))
                        .collect(Collectors.joining());
    }
}
