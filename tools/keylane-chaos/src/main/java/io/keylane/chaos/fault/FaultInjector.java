package io.keylane.chaos.fault;

import fraudchecker.broker.ReplicatedKafka;
import io.keylane.admin.ClusterClient;
import io.keylane.admin.Polling;
import io.keylane.chaos.cluster.Action;
import io.keylane.chaos.cluster.CpuFaults;
import io.keylane.chaos.cluster.EventLog;
import io.keylane.chaos.cluster.KafkaUnderTest;
import io.keylane.chaos.cluster.SystemUnderTest;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Injects faults and ends them again. Thread-safe for faults on disjoint nodes. */
public final class FaultInjector {
    /** A time in which two of the three replicas of each shard were down. */
    public record QuorumLoss(long startEpochMillis, long endEpochMillis) {}

    private static final List<String> SPIKE_LATENCIES = List.of("fixed:50ms", "fixed:400ms", "uniform:1ms-2000ms");

    /** Longer than any fault that keeps the coordinators from answering. */
    private static final Duration ADMIN_TIMEOUT = Duration.ofHours(2);

    private final SystemUnderTest system;
    private final EventLog log;
    private final Operations operations;
    private final Map<FaultType, Integer> faultCounts = new EnumMap<>(FaultType.class);
    private final List<QuorumLoss> quorumLosses = new ArrayList<>();

    public FaultInjector(SystemUnderTest system, EventLog log) {
        this.system = system;
        this.log = log;
        this.operations = new Operations(system);
    }

    public synchronized Map<FaultType, Integer> getFaultCounts() {
        return new EnumMap<>(faultCounts);
    }

    public synchronized List<QuorumLoss> getQuorumLosses() {
        return List.copyOf(quorumLosses);
    }

    /** Runs each fault on its own thread, and returns when all have ended. */
    public void runEpisode(List<Fault> faults) throws Exception {
        Action.runConcurrently(
                faults.stream().<Action>map(fault -> () -> runFault(fault)).toList());
    }

    private void runFault(Fault fault) throws Exception {
        Polling.sleepFor(fault.delay());
        log.logEvent("Start: " + fault);
        synchronized (this) {
            faultCounts.merge(fault.type(), 1, Integer::sum);
        }
        switch (fault.type()) {
            case KILL, WIPE, REWIND, CORRUPTION, QUORUM_LOSS, CLUSTER_CRASH -> restartNodes(fault);
            case TERMINATION -> {
                system.terminateNode(fault.nodeNames().get(0));
                Polling.sleepFor(fault.duration());
                system.startNode(fault.nodeNames().get(0));
            }
            case DECOMMISSION -> decommissionNode(fault);
            case PAUSE -> pauseNode(fault);
            case PARTITION -> partitionNode(fault, fault.peerNames(), fault.peerNames());
            case INBOUND_PARTITION -> partitionNode(fault, List.of(), fault.peerNames());
            case OUTBOUND_PARTITION -> partitionNode(fault, fault.peerNames(), List.of());
            case LATENCY_SPIKE -> raiseLatency(fault);
            case THROTTLE ->
                CpuFaults.throttleProcesses(
                        List.of(system.getProcess(fault.nodeNames().get(0))), 5, fault.duration());
            case BROKER_RESTART -> failBroker(fault, KafkaUnderTest.BrokerFault.KILLED);
            case BROKER_PAUSE -> failBroker(fault, KafkaUnderTest.BrokerFault.PAUSED);
            case BROKER_DEPOSITION -> failBroker(fault, KafkaUnderTest.BrokerFault.DEPOSED);
            case KAFKA_CRASH ->
                Action.runConcurrently(ReplicatedKafka.BROKER_IDS.stream()
                        .<Action>map(brokerId -> () -> failBroker(brokerId, fault, KafkaUnderTest.BrokerFault.KILLED))
                        .toList());
            case KAFKA_DELAY -> {
                system.getKafka().setIsolated(true);
                Polling.sleepFor(fault.duration());
                system.getKafka().setIsolated(false);
            }
            case RESCALE -> operations.rescaleJob(fault.duration());
            case SAVEPOINT -> operations.createSavepoint();
            case UPGRADE -> operations.upgradeJob();
            case STORAGE_NODE_LOSS -> {
                system.killNodes(fault.nodeNames());
                system.wipeDisk(fault.nodeNames().get(0));
                system.abandonNode(fault.nodeNames().get(0));
            }
        }
        log.logEvent("End:   %s %s".formatted(fault.type(), fault.nodeNames()));
    }

    private void restartNodes(Fault fault) throws Exception {
        String nodeName = fault.nodeNames().get(0);
        Random random = new Random(fault.seed());
        // An existing image is from an earlier episode, so the node returns much further behind.
        if (fault.type() == FaultType.REWIND && !system.hasDiskImage(nodeName)) {
            system.captureDiskImage(nodeName);
            Polling.sleepFor(Duration.ofMillis(random.nextInt(500, 3000)));
        }
        system.killNodes(fault.nodeNames());
        long killEpochMillis = System.currentTimeMillis();
        switch (fault.type()) {
            case WIPE -> system.wipeDisk(nodeName);
            case REWIND -> system.restoreDiskImage(nodeName);
            case CORRUPTION ->
                log.logEvent("Corrupted on %s: %s".formatted(nodeName, system.corruptDisk(nodeName, random)));
            default -> {}
        }
        Polling.sleepFor(fault.duration());
        if (fault.type() == FaultType.QUORUM_LOSS && system.hasAllShardsOnEachNode()) {
            synchronized (this) {
                quorumLosses.add(new QuorumLoss(killEpochMillis, System.currentTimeMillis()));
            }
        }
        Action.runConcurrently(fault.nodeNames().stream()
                .<Action>map(name -> () -> system.startNode(name))
                .toList());
    }

    private void failBroker(Fault fault, KafkaUnderTest.BrokerFault brokerFault) throws Exception {
        int brokerId = ReplicatedKafka.BROKER_IDS.get(Math.floorMod(fault.seed(), ReplicatedKafka.BROKER_IDS.size()));
        failBroker(brokerId, fault, brokerFault);
    }

    private void failBroker(int brokerId, Fault fault, KafkaUnderTest.BrokerFault brokerFault) throws Exception {
        system.getKafka().startFault(brokerId, brokerFault);
        if (brokerFault == KafkaUnderTest.BrokerFault.DEPOSED) {
            system.getKafka().waitForFailover(brokerId);
        }
        Polling.sleepFor(fault.duration());
        system.getKafka().endFault(brokerId, brokerFault);
    }

    private void decommissionNode(Fault fault) {
        ClusterClient client = system.getClient().withRetryTimeout(ADMIN_TIMEOUT);
        try {
            client.decommissionNode(fault.nodeNames().get(0), true);
            Polling.sleepFor(fault.duration());
        } catch (StartupException refusal) {
            log.logEvent("Refused, because of another fault: " + refusal.getMessage());
        }
        client.decommissionNode(fault.nodeNames().get(0), false);
    }

    private void pauseNode(Fault fault) throws IOException {
        system.pauseNode(fault.nodeNames().get(0));
        Polling.sleepFor(fault.duration());
        system.resumeNode(fault.nodeNames().get(0));
    }

    private void partitionNode(Fault fault, List<String> dropTo, List<String> dropFrom) {
        system.setPartition(fault.nodeNames().get(0), dropTo, dropFrom);
        Polling.sleepFor(fault.duration());
        system.setPartition(fault.nodeNames().get(0), List.of(), List.of());
    }

    private void raiseLatency(Fault fault) {
        String latency = SPIKE_LATENCIES.get(Math.floorMod(fault.seed(), SPIKE_LATENCIES.size()));
        log.logEvent("Latency of %s: %s".formatted(fault.nodeNames(), latency));
        fault.nodeNames().forEach(name -> system.setLatency(name, latency));
        Polling.sleepFor(fault.duration());
        fault.nodeNames().forEach(name -> system.setLatency(name, SystemUnderTest.NORMAL_LATENCY));
    }
}
