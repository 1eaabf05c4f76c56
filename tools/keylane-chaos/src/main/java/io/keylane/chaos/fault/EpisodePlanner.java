package io.keylane.chaos.fault;

import io.keylane.chaos.cluster.Zones;
import io.keylane.launcher.process.Role;
import io.keylane.protocol.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Draws episodes of overlapping faults that stay within what the system tolerates.
 *
 * <p>Invariants:
 * <ul>
 *   <li>The faults of an episode act on disjoint nodes.
 *   <li>An episode destroys data on at most one storage node and one coordinator. The next one starts after the repair.
 *   <li>A corruption may stay undetected, and so unrepaired. Until that disk is wiped, no other disk of its role loses
 *       data.
 * </ul>
 */
final class EpisodePlanner {
    private static final int MAX_FAULT_COUNT = 3;
    private static final int MAX_DELAY_MILLIS = 3000;

    private static final String BROKER = "broker";

    private final Random random;
    private final List<FaultType> enabledTypes;
    private final Duration maxDuration;
    private final Map<String, Role> rolesByNode;
    private final Map<Role, String> corruptNodes = new EnumMap<>(Role.class);

    /** The types of the next episodes' first faults. Each type occurs once before any repeats. */
    private final List<FaultType> pendingTypes = new ArrayList<>();

    private final Set<String> claimedNodes = new HashSet<>();
    private final Set<Role> rolesWithDataLoss = EnumSet.noneOf(Role.class);
    /** Whether the episode already takes a storage node out of the placement. */
    private boolean isStorageShrinking;
    /** A loss would take the spare node for good, so it waits for the first decommissioning. */
    private boolean needsSpareStorageNode;

    EpisodePlanner(long seed, List<FaultType> enabledTypes, Duration maxDuration, Map<String, Role> rolesByNode) {
        this.random = new Random(seed);
        this.enabledTypes = enabledTypes;
        this.needsSpareStorageNode = enabledTypes.contains(FaultType.DECOMMISSION);
        this.maxDuration = maxDuration;
        this.rolesByNode = new TreeMap<>(rolesByNode);
    }

    /** Returns no fault if none of the drawn types applies. The seed and the leaders determine the result. */
    List<Fault> planEpisode(String leaderName) {
        claimedNodes.clear();
        rolesWithDataLoss.clear();
        isStorageShrinking = false;
        if (pendingTypes.isEmpty()) {
            pendingTypes.addAll(enabledTypes);
            Collections.shuffle(pendingTypes, random);
        }
        List<Fault> faults = new ArrayList<>();
        int faultCount = 1 + random.nextInt(MAX_FAULT_COUNT);
        for (int index = 0; index < faultCount; index++) {
            FaultType type = index == 0 ? pendingTypes.remove(0) : drawElement(enabledTypes);
            List<String> nodeNames = selectNodes(type, leaderName);
            Set<String> claims = new HashSet<>(nodeNames);
            if (type == FaultType.UPGRADE || type == FaultType.CLUSTER_CRASH) {
                claims.add(Fault.JOB);
            }
            if (!nodeNames.isEmpty() && Collections.disjoint(claims, claimedNodes)) {
                claimedNodes.addAll(claims);
                needsSpareStorageNode &= type != FaultType.DECOMMISSION;
                isStorageShrinking |= type == FaultType.DECOMMISSION || type == FaultType.STORAGE_NODE_LOSS;
                faults.add(createFault(
                        type, nodeNames, Duration.ofMillis(index == 0 ? 0 : random.nextInt(MAX_DELAY_MILLIS))));
            }
        }
        return faults;
    }

    private List<String> selectNodes(FaultType type, String leaderName) {
        List<String> storageNodes = findFreeNodes(Role.STORAGE);
        Collections.shuffle(storageNodes, random);
        return switch (type) {
            case KILL, PAUSE, THROTTLE, PARTITION, INBOUND_PARTITION, OUTBOUND_PARTITION ->
                selectNode(drawElement(List.of(Role.values())), leaderName);
            case WIPE, REWIND, CORRUPTION ->
                selectDisk(random.nextBoolean() ? Role.STORAGE : Role.COORDINATOR, leaderName);
            case LATENCY_SPIKE ->
                storageNodes.stream()
                        .limit(1 + random.nextInt(Placement.REPLICA_COUNT))
                        .toList();
            case TERMINATION -> selectNode(Role.WORKER, leaderName);
            case DECOMMISSION ->
                hasSpareStorageNode() && !isStorageShrinking ? selectNode(Role.STORAGE, leaderName) : List.of();
            case BROKER_RESTART, BROKER_PAUSE, BROKER_DEPOSITION, KAFKA_CRASH -> List.of(BROKER);
            case KAFKA_DELAY -> List.of(Zones.ISOLABLE_ZONE);
            case RESCALE, SAVEPOINT -> List.of(Fault.JOB);
            case UPGRADE ->
                rolesByNode.keySet().stream()
                        .filter(name -> rolesByNode.get(name) == Role.WORKER)
                        .toList();
            case QUORUM_LOSS -> storageNodes.size() < 2 ? List.of() : List.copyOf(storageNodes.subList(0, 2));
            case CLUSTER_CRASH -> List.copyOf(rolesByNode.keySet());
            case STORAGE_NODE_LOSS ->
                hasSpareStorageNode() && !isStorageShrinking && !needsSpareStorageNode
                        ? selectDisk(Role.STORAGE, leaderName)
                        : List.of();
        };
    }

    private boolean hasSpareStorageNode() {
        return Collections.frequency(rolesByNode.values(), Role.STORAGE) > Placement.REPLICA_COUNT;
    }

    /** Prefers the leader among the coordinators. */
    private List<String> selectNode(Role role, String leaderName) {
        List<String> candidates = findFreeNodes(role);
        Collections.shuffle(candidates, random);
        boolean prefersLeader = random.nextBoolean();
        return prefersLeader && candidates.contains(leaderName)
                ? List.of(leaderName)
                : candidates.stream().limit(1).toList();
    }

    private List<String> selectDisk(Role role, String leaderName) {
        if (rolesWithDataLoss.contains(role)) {
            return List.of();
        }
        String corruptNode = corruptNodes.get(role);
        return corruptNode != null ? List.of(corruptNode) : selectNode(role, leaderName);
    }

    private Fault createFault(FaultType type, List<String> nodeNames, Duration delay) {
        String nodeName = nodeNames.get(0);
        if (type.destroysData()) {
            recordDataLoss(type, nodeName);
        }
        // The square favors short faults, which race with failure detection.
        long durationMillis = (long) (Math.pow(random.nextDouble(), 2) * maxDuration.toMillis());
        return new Fault(
                type,
                nodeNames,
                type.isPartition() ? selectPeers(nodeName) : List.of(),
                delay,
                Duration.ofMillis(durationMillis),
                random.nextLong());
    }

    private void recordDataLoss(FaultType type, String nodeName) {
        Role role = Objects.requireNonNull(rolesByNode.get(nodeName));
        rolesWithDataLoss.add(role);
        if (type == FaultType.CORRUPTION) {
            corruptNodes.put(role, nodeName);
        } else if (type != FaultType.REWIND) {
            corruptNodes.remove(role);
        }
        if (type == FaultType.STORAGE_NODE_LOSS) {
            rolesByNode.remove(nodeName);
        }
    }

    /** Returns all other nodes, or a random part of them. */
    private List<String> selectPeers(String nodeName) {
        List<String> peers = new ArrayList<>(rolesByNode.keySet());
        peers.remove(nodeName);
        Collections.shuffle(peers, random);
        int peerCount = random.nextBoolean() ? peers.size() : 1 + random.nextInt(peers.size());
        return peers.stream().limit(peerCount).sorted().toList();
    }

    private List<String> findFreeNodes(Role role) {
        return rolesByNode.keySet().stream()
                .filter(name -> rolesByNode.get(name) == role && !claimedNodes.contains(name))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
