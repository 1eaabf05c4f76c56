package io.keylane.chaos.cases;

import io.keylane.chaos.cluster.KafkaUnderTest;
import io.keylane.chaos.cluster.SystemUnderTest;
import io.keylane.chaos.cluster.Zones;
import io.keylane.chaos.fault.Fault;
import io.keylane.chaos.fault.FaultType;
import io.keylane.coordinator.admin.Finding;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Role;
import java.time.Duration;
import java.util.List;

/** Nodes that reach only some of the others. */
final class NetworkCases {
    private static final Duration CUT_DURATION = Duration.ofSeconds(20);
    private static final Duration ZONE_CUT_DURATION = Duration.ofSeconds(70);
    private static final long MAX_GAP_MILLIS = 5000;

    private NetworkCases() {}

    static void cutWorkerFromStorage(Trial trial, FaultType type) throws Exception {
        cutNode(trial, type, trial.getWorkerName(), trial.getSystem().getNodeNames(Role.STORAGE));
        trial.requireFinding(List.of(trial.getWorkerName()), Finding.Cause.WORKER_EXCLUDED);
    }

    static void cutWorkerFromPeer(Trial trial, FaultType type) throws Exception {
        List<String> names = trial.getSystem().getNodeNames(Role.WORKER);
        String peerName = names.get((names.indexOf(trial.getWorkerName()) + names.size() / 2) % names.size());
        cutNode(trial, type, trial.getWorkerName(), List.of(peerName));
        trial.requireFinding(List.of(trial.getWorkerName(), peerName), Finding.Cause.WORKER_EXCLUDED);
    }

    static void cutLeaderFromWorkers(Trial trial, FaultType type) throws Exception {
        String leaderName = trial.getStatus().leader();
        cutNode(trial, type, leaderName, trial.getSystem().getNodeNames(Role.WORKER));
        trial.requireFinding(List.of(leaderName), Finding.Cause.LINK_DOWN);
    }

    static void cutWorkersFromKafka(Trial trial) throws Exception {
        trial.runFaults(Fault.createFault(FaultType.KAFKA_DELAY, Zones.ISOLABLE_ZONE, CUT_DURATION));
        trial.requireGap(MAX_GAP_MILLIS);
        trial.requireFinding(listNodeNames(trial.getSystem(), true), Finding.Cause.WORKER_EXCLUDED);
    }

    static void cutZone(Trial trial) throws Exception {
        SystemUnderTest system = trial.getSystem();
        KafkaUnderTest kafka = system.getKafka();
        List<String> zoneNames = listNodeNames(system, true);
        List<String> otherNames = listNodeNames(system, false);

        int brokerId = kafka.findLeader(kafka.getTopics().getPayments());

        long startMillis = trial.getElapsedMillis();
        kafka.startFault(brokerId, KafkaUnderTest.BrokerFault.PAUSED);
        kafka.setIsolated(true);
        zoneNames.forEach(name -> system.setPartition(name, otherNames, otherNames));
        kafka.waitForFailover(brokerId);
        long failoverMillis = trial.getElapsedMillis() - startMillis;
        trial.sleepUntil(ZONE_CUT_DURATION);

        BrokerCases.requireGapAfterFailover(trial, failoverMillis);
        trial.requireLatency(Duration.ofSeconds(30), normalMillis -> 1000);
        trial.requireNoShardMove();
        trial.requireOneHandover();
        trial.requireFinding(zoneNames, Finding.Cause.WORKER_DOWN);
        trial.requireFinding(zoneNames, Finding.Cause.STORAGE_DOWN);
        trial.requireFinding(zoneNames, Finding.Cause.COORDINATOR_DOWN);

        zoneNames.forEach(name -> system.setPartition(name, List.of(), List.of()));
        kafka.setIsolated(false);
        kafka.endFault(brokerId, KafkaUnderTest.BrokerFault.PAUSED);
    }

    private static void cutNode(Trial trial, FaultType type, String nodeName, List<String> peerNames) throws Exception {
        trial.runFaults(new Fault(type, List.of(nodeName), peerNames, Duration.ZERO, CUT_DURATION, 0));
        trial.requireGap(MAX_GAP_MILLIS);
    }

    private static List<String> listNodeNames(SystemUnderTest system, boolean isInIsolableZone) {
        return system.getNodes().stream()
                .filter(node -> Zones.isIsolable(node) == isInIsolableZone)
                .map(LocalNode::name)
                .toList();
    }
}
