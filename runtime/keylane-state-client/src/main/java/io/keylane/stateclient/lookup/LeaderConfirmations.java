package io.keylane.stateclient.lookup;

import io.keylane.protocol.message.LookupMessage.JobNotice;
import io.keylane.protocol.message.LookupMessage.TermReport;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** Finds the time up to which a majority of the coordinators had elected no successor of a leader. Not thread-safe. */
final class LeaderConfirmations {
    private final int majorityCount;
    private final Map<String, TermReport> reportsByCoordinator = new HashMap<>();

    LeaderConfirmations(int coordinatorCount) {
        majorityCount = coordinatorCount / 2 + 1;
    }

    void addReport(String coordinatorName, TermReport report) {
        reportsByCoordinator.put(coordinatorName, report);
    }

    /** Returns the latest time, by this process's clock, before which no commit had followed those of {@code notice}. */
    OptionalLong findConfirmedNanos(JobNotice notice) {
        return reportsByCoordinator.values().stream()
                .filter(report -> report.term() == notice.term()
                        && report.historyId() == notice.version().historyId())
                .mapToLong(report -> Math.max(0, notice.subscriptionNanos() - report.subscriptionNanos()))
                .sorted()
                .skip(majorityCount - 1L)
                .map(lagNanos -> notice.subscriptionNanos() - lagNanos)
                .findFirst();
    }
}
