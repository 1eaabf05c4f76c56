package io.keylane.coordinator.monitoring;

import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.protocol.Measurements;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Collects the findings of one job, and condenses them into the line of its diagnosis. */
final class Findings {
    private static final int MAX_DEGRADATION_COUNT = 3;

    private final List<Finding> findings = new ArrayList<>();

    void addFinding(@Nullable Finding finding) {
        if (finding != null) {
            findings.add(finding);
        }
    }

    void addFindings(List<Finding> added) {
        findings.addAll(added);
    }

    boolean hasOnlyDegradations() {
        return findings.stream().allMatch(finding -> finding.cause().isDegradation());
    }

    /** @param alignments the result of {@link AlignmentDiagnosis#describeAlignments} */
    StatusResponse applyTo(StatusResponse status, String alignments, boolean hasRecentInput) {
        String activity = describeActivity(status.measurements(), hasRecentInput);
        List<Finding> sorted = findings.isEmpty()
                ? List.of(new Finding(Finding.Cause.HEALTHY, List.of(), activity))
                : findings.stream()
                        .distinct()
                        .sorted(Comparator.comparing(Finding::cause))
                        .toList();
        List<String> parts = new ArrayList<>(List.of(sorted.get(0).formatLine()));
        if (sorted.get(0).cause().isDegradation()) {
            sorted.stream().limit(MAX_DEGRADATION_COUNT).skip(1).forEach(finding -> parts.add(finding.description()));
            parts.add(activity);
        }
        if (!alignments.isEmpty()) {
            parts.add(alignments);
        }
        return status.withDiagnosis(String.join("; ", parts), sorted);
    }

    private static String describeActivity(Measurements figures, boolean hasRecentInput) {
        if (figures.equals(Measurements.UNKNOWN)) {
            return "rate unknown";
        } else if (figures.recordsPerSecond() > 0 || figures.pendingRecordCount() > 0) {
            return String.format(Locale.ROOT, "%,d records/s", figures.recordsPerSecond());
        }
        return figures.sourceLag() > 0
                ? String.format(Locale.ROOT, "0 records/s, %,d behind", figures.sourceLag())
                : hasRecentInput ? "0 records/s" : "no new input";
    }
}
