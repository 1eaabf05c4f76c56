package io.keylane.chaos.fault;

import io.keylane.chaos.check.CheckpointLedger;
import io.keylane.chaos.check.OutputGaps;
import io.keylane.chaos.check.ScoreLatencies;
import io.keylane.chaos.check.Violations;
import io.keylane.chaos.cluster.EventLog;
import io.keylane.chaos.cluster.RecoveryMonitor;
import io.keylane.chaos.cluster.SystemUnderTest;

/** A sequence of faults. */
public interface Scenario {
    /** What a scenario acts on. */
    record Context(
            SystemUnderTest system,
            FaultInjector injector,
            RecoveryMonitor recovery,
            OutputGaps gaps,
            long inputEndEpochMillis,
            ScoreLatencies latencies,
            CheckpointLedger ledger,
            Violations violations,
            EventLog log) {}

    /** Returns when the cluster has recovered from the last fault, or after a violation. */
    void runFaults(Context context) throws Exception;
}
