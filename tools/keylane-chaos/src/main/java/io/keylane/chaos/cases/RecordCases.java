package io.keylane.chaos.cases;

import io.keylane.admin.Polling;
import io.keylane.chaos.cluster.CommandRunner;
import io.keylane.chaos.fault.Fault;
import io.keylane.chaos.fault.FaultType;
import io.keylane.chaos.probe.Probe;
import io.keylane.chaos.probe.ProbeClient;
import io.keylane.chaos.probe.ProbedFraudJob;
import io.keylane.coordinator.admin.Finding;
import io.keylane.protocol.Failure;
import java.time.Duration;
import java.util.List;

/** Input that is large, slow or invalid. */
final class RecordCases {
    private static final long MAX_GAP_MILLIS = 5000;
    private static final int MAX_VALUE_BYTES = 16 << 20;
    private static final String SLOW_KEY = "slow";

    private RecordCases() {}

    static void sendLargeValues(Trial trial) {
        sendBurst(trial, 160, Probe.Operation.WRITE, 12 << 20);
        sendBurst(trial, 16, Probe.Operation.WRITE, MAX_VALUE_BYTES);
        sendBurst(trial, 160, Probe.Operation.READ, 0);
        sendBurst(trial, 450, Probe.Operation.WRITE, 4 << 20);
        sendBurst(trial, 5000, Probe.Operation.WRITE, 75_000);
        sendBurst(trial, 5000, Probe.Operation.READ, 0);
        trial.requireGap(MAX_GAP_MILLIS);
        trial.requireAttempts(0);
    }

    static void sendSlowKeyBacklog(Trial trial) throws Exception {
        trial.requireNoDeclinedCheckpoint();
        for (int index = 0; index < 4000; index++) {
            trial.getProbes()
                    .addProbe(
                            index % 20 == 0
                                    ? new Probe(SLOW_KEY, Probe.Operation.CALL, 200)
                                    : new Probe("key-" + index, Probe.Operation.CALL, 1));
        }
        trial.getProbes().flushProbes();
        Polling.sleepFor(Duration.ofSeconds(20));
        trial.runFaults(Fault.createFault(FaultType.TERMINATION, trial.getWorkerName(), Duration.ZERO));
        trial.getProbes().waitForResults();
        trial.requireGap(MAX_GAP_MILLIS);
        // A worker that ends without a last checkpoint counts as lost.
        trial.requireNoWorkerIncident();
        trial.requireFinding(List.of(), Finding.Cause.SLOW_KEY, Finding.Cause.CALLS_SLOW);
    }

    static void sendHotKey(Trial trial) {
        for (int index = 0; index < 15_000; index++) {
            trial.getProbes().addProbe(new Probe(SLOW_KEY, Probe.Operation.COMPUTE, 2));
        }
        trial.getProbes().waitForResults();
        trial.requireNoWorkerIncident();
        trial.requireFinding(List.of(), Finding.Cause.SLOW_KEY, Finding.Cause.BACKLOG);
    }

    static void sendInvalidRecords(Trial trial) throws Exception {
        ProbeClient probes = trial.getProbes();
        Probe validProbe = new Probe("key", Probe.Operation.READ, 0);
        probes.addProbe(validProbe);
        probes.expectDeadLetter(probes.sendInvalidRecord(null, "READ 0"));
        probes.expectDeadLetter(probes.sendInvalidRecord("key", "undecodable"));
        probes.waitForResults();

        long offset = probes.sendInvalidRecord("key", "FAIL 0");
        String expectedCommand = "keylane skip %s 0 %d".formatted(ProbedFraudJob.SOURCE, offset);
        trial.requireCondition("status names the failing record", Polling.waitUntil(Duration.ofMinutes(2), () -> {
            Failure failure = trial.getStatus().failure();
            return failure != null && failure.formatSkipCommand().equals(expectedCommand);
        }));
        CommandRunner commands = trial.getSystem().getCommands();
        commands.runCommand("skip", commands.getDirectoryOption(), ProbedFraudJob.SOURCE, "0", Long.toString(offset));
        probes.addProbe(validProbe);
        probes.expectDeadLetter(probes.sendInvalidRecord("key", "undecodable"));
        probes.waitForResults();
        trial.requireCondition(
                "status lists the skipped record",
                trial.getStatus().skippedRecords().stream().anyMatch(record -> record.offset() == offset));
    }

    private static void sendBurst(Trial trial, int keyCount, Probe.Operation operation, int argument) {
        for (int index = 0; index < keyCount; index++) {
            trial.getProbes().addProbe(new Probe("key-" + index, operation, argument));
        }
        trial.getProbes().waitForResults();
    }
}
