package io.keylane.chaos.cases;

import fraudchecker.broker.ReplicatedKafka;
import io.keylane.admin.Polling;
import io.keylane.chaos.cluster.Action;
import io.keylane.chaos.cluster.KafkaUnderTest;
import io.keylane.chaos.fault.Fault;
import io.keylane.chaos.fault.FaultType;
import io.keylane.chaos.probe.ProbedFraudJob;
import io.keylane.coordinator.admin.Finding;
import io.keylane.launcher.process.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A broker fails without closing its connections, and workers then take over each other's input and output. */
final class BrokerCases {
    private static final long MAX_MARKER_MILLIS = 4000;

    /** Kafka itself needs longer after a failover than with the recommended properties. */
    static final Map<String, String> UNTUNED_PROPERTIES =
            Map.of("request.timeout.ms", Long.toString(MAX_MARKER_MILLIS), "replica.fetch.backoff.ms", "1000");

    private static final long MAX_RESUMPTION_MILLIS = 2000;

    /** The status reports a delay of 3 s, which starts at a checkpoint and must last until the next poll. */
    private static final long MAX_UNREPORTED_GAP_MILLIS = 3500;

    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(25);

    private BrokerCases() {}

    /** The broker also leads a third of the output partitions. */
    static void failInputLeader(Trial trial, KafkaUnderTest.BrokerFault fault) throws Exception {
        failInputLeader(trial, fault, 0);
    }

    /** No client can end a transaction before the coordinator's request to the faulty broker has timed out. */
    static void failUntunedInputLeader(Trial trial, KafkaUnderTest.BrokerFault fault) throws Exception {
        failInputLeader(trial, fault, MAX_MARKER_MILLIS);
    }

    private static void failInputLeader(Trial trial, KafkaUnderTest.BrokerFault fault, long maxMarkerMillis)
            throws Exception {
        KafkaUnderTest kafka = trial.getSystem().getKafka();
        int brokerId = kafka.findLeader(kafka.getTopics().getPayments());
        failBroker(trial, brokerId, fault, maxMarkerMillis);
        killWorker(trial);
        kafka.endFault(brokerId, fault);
    }

    /** Each takeover reads progress that is newer than what the deposed leader has. */
    static void deposeProgressLeader(Trial trial) throws Exception {
        KafkaUnderTest kafka = trial.getSystem().getKafka();
        int brokerId = kafka.findLeader(kafka.getTopics().prefix() + ProbedFraudJob.PROGRESS_TOPIC);
        failBroker(trial, brokerId, KafkaUnderTest.BrokerFault.DEPOSED, 0);
        killWorker(trial);
        for (String name : trial.getSystem().getNodeNames(Role.WORKER)) {
            if (!name.equals(trial.getWorkerName())) {
                trial.runFaults(Fault.createFault(FaultType.PAUSE, name, WorkerCases.PAUSE_DURATION));
                Polling.sleepFor(Duration.ofSeconds(2));
            }
        }
        kafka.endFault(brokerId, KafkaUnderTest.BrokerFault.DEPOSED);
    }

    /** A worker restarts while no broker answers. */
    static void pauseAllBrokers(Trial trial) throws Exception {
        KafkaUnderTest kafka = trial.getSystem().getKafka();
        List<Action> actions = new ArrayList<>();
        actions.add(() -> trial.runFaults(Fault.createFault(FaultType.KILL, trial.getWorkerName(), Duration.ZERO)));
        for (int brokerId : ReplicatedKafka.BROKER_IDS) {
            kafka.startFault(brokerId, KafkaUnderTest.BrokerFault.PAUSED);
            actions.add(() -> {
                trial.sleepUntil(OUTAGE_DURATION);
                kafka.endFault(brokerId, KafkaUnderTest.BrokerFault.PAUSED);
            });
        }
        Action.runConcurrently(actions);
        trial.requireCondition("all workers wait for Kafka, and the job resumes", trial.waitForRecovery());
    }

    static void requireGapAfterFailover(Trial trial, long failoverMillis) {
        trial.requireGap(failoverMillis + MAX_RESUMPTION_MILLIS);
    }

    private static void failBroker(Trial trial, int brokerId, KafkaUnderTest.BrokerFault fault, long maxMarkerMillis)
            throws Exception {
        KafkaUnderTest kafka = trial.getSystem().getKafka();
        long startMillis = trial.getElapsedMillis();
        kafka.startFault(brokerId, fault);
        kafka.waitForFailover(brokerId);
        long failoverMillis = trial.getElapsedMillis() - startMillis;
        kafka.waitForMarkers();
        long markerMillis = trial.getElapsedMillis() - startMillis - failoverMillis;
        long allowedMarkerMillis = Math.min(markerMillis, maxMarkerMillis);
        trial.logEvent("Kafka had new leaders after %d ms, and ended its transactions %d ms later"
                .formatted(failoverMillis, markerMillis));
        Polling.sleepFor(Duration.ofSeconds(10));
        if (fault == KafkaUnderTest.BrokerFault.DEPOSED) {
            // It serves until the failover, which therefore adds nothing to the gap.
            requireGapAfterFailover(trial, allowedMarkerMillis);
            trial.requireFindingForGap(
                    MAX_UNREPORTED_GAP_MILLIS, Finding.Cause.OUTPUT_DELAYED, Finding.Cause.CONNECTOR_UNREACHABLE);
        } else {
            requireGapAfterFailover(trial, failoverMillis + allowedMarkerMillis);
            trial.requireFinding(List.of(), Finding.Cause.OUTPUT_DELAYED, Finding.Cause.CONNECTOR_UNREACHABLE);
        }
    }

    /** The job must recover, with the restarted worker, while the broker is still faulty. */
    private static void killWorker(Trial trial) throws Exception {
        trial.runFaults(Fault.createFault(FaultType.KILL, trial.getWorkerName(), Duration.ofSeconds(3)));
        trial.requireCondition("a new worker joins during the fault", trial.waitForRecovery());
    }
}
