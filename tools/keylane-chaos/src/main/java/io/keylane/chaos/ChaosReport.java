package io.keylane.chaos;

import io.keylane.chaos.check.Promise;
import io.keylane.chaos.fault.FaultType;
import io.keylane.chaos.fault.GapScenario;
import io.keylane.launcher.process.Role;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;

/**
 * The result of a run. The first violation ends it, so that later checks may have covered nothing.
 *
 * @param verifiedRecordCount the input records whose output was compared with the model
 * @param timedScoreCount the scores whose time of visibility was compared with their checkpoint
 * @param failedExportCount the exports that a fault prevented
 */
record ChaosReport(
        boolean passed,
        long seed,
        Map<FaultType, Integer> faultCounts,
        long verifiedRecordCount,
        long timedScoreCount,
        int completedCheckpointCount,
        int declinedCheckpointCount,
        int comparedExportCount,
        int failedExportCount,
        long comparedEntryCount,
        int lookupAnswerCount,
        int failedLookupCount,
        Map<Role, Long> peakResidentMebibytes,
        Map<Promise, Long> violationCounts,
        List<String> violations) {
    void printSummary(PrintStream output) {
        output.printf("Faults: %s%n", faultCounts);
        output.printf(
                "Verified the output of %,d records, and the time of %,d scores against %,d checkpoints (%,d declined)%n",
                verifiedRecordCount, timedScoreCount, completedCheckpointCount, declinedCheckpointCount);
        output.printf(
                "Compared %,d state entries in %d exports (%d prevented by faults)%n",
                comparedEntryCount, comparedExportCount, failedExportCount);
        output.printf("Looked up %,d cards (%d requests prevented by faults)%n", lookupAnswerCount, failedLookupCount);
        output.printf("Peak resident MiB: %s%n", peakResidentMebibytes);
        violationCounts.forEach(
                (promise, count) -> output.printf("%s %6d violations  %s%n", promise, count, promise.getSummary()));
        violations.forEach(output::println);
        output.printf("%s (seed %d)%n", passed ? "PASS" : "FAIL", seed);
    }

    static void printGapTable(List<GapScenario.Measurement> measurements, PrintStream output) {
        String rowFormat = "%-22s %9s  %-7s %-18s %s%n";
        output.printf(rowFormat, "FAULT", "TARGET MS", "RESULT", "NEW ATTEMPTS", "LONGEST GAP MS");
        for (GapScenario.Measurement row : measurements) {
            output.printf(
                    rowFormat,
                    row.target().role() + " " + row.target().type(),
                    row.target().maxGapMillis(),
                    row.meetsTarget() ? "met" : "MISSED",
                    row.newAttemptCounts(),
                    row.gapsMillis());
        }
    }
}
