package io.keylane.coordinator.health;

import io.keylane.coordinator.state.StoredIncident;
import io.keylane.protocol.Placement;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects few workers without which all others reach the leader, their connectors, storage and each other. */
public final class Connectivity {
    /** {@code connectorOutage} is empty if the worker reaches its sources and sinks. */
    public record WorkerView(String name, boolean isMember, List<String> unreachableNodes, String connectorOutage) {}

    private Connectivity() {}

    /**
     * Returns the symptoms by worker name. It is empty if all workers have one, because no exclusion would help.
     *
     * @param workers those that the leader hears
     * @param availableStorage the storage nodes that the leader hears
     */
    public static Map<String, Symptom> findSymptoms(
            List<WorkerView> workers, String leaderName, Placement placement, Predicate<String> availableStorage) {
        Map<String, Symptom> symptoms = new TreeMap<>();
        Map<String, WorkerView> remaining = new TreeMap<>();
        for (WorkerView worker : workers) {
            Symptom symptom = findOwnSymptom(worker, leaderName, placement, availableStorage);
            if (symptom == null) {
                remaining.put(worker.name(), worker);
            } else {
                symptoms.put(worker.name(), symptom);
            }
        }
        if (remaining.isEmpty()) {
            symptoms.clear();
        }
        coverBrokenLinks(remaining, symptoms);
        return symptoms;
    }

    private static @Nullable Symptom findOwnSymptom(
            WorkerView worker, String leaderName, Placement placement, Predicate<String> availableStorage) {
        if (!worker.connectorOutage().isEmpty()) {
            return new Symptom(StoredIncident.Cause.CONNECTOR_UNREACHABLE, "reports: " + worker.connectorOutage());
        } else if (worker.unreachableNodes().contains(leaderName)) {
            return new Symptom(
                    StoredIncident.Cause.LEADER_UNREACHABLE, "does not hear the leader '%s'".formatted(leaderName));
        }
        List<String> missing =
                worker.unreachableNodes().stream().filter(availableStorage).toList();
        boolean lacksQuorum = !missing.isEmpty()
                && listReplicaSets(placement).anyMatch(replicas -> {
                    long availableCount =
                            replicas.stream().filter(availableStorage).count();
                    long missingCount =
                            replicas.stream().filter(missing::contains).count();
                    return availableCount >= Placement.WRITE_QUORUM
                            && availableCount - missingCount < Placement.WRITE_QUORUM;
                });
        return lacksQuorum
                ? new Symptom(StoredIncident.Cause.STORAGE_UNREACHABLE, "cannot reach the storage nodes " + missing)
                : null;
    }

    /** Returns the node names of each set in which a segment needs a quorum. A joint move has two. */
    private static Stream<List<String>> listReplicaSets(Placement placement) {
        return Stream.concat(
                IntStream.range(0, placement.getShardCount())
                        .mapToObj(shard -> listReplicas(placement, shard, node -> node)),
                placement.moves().stream()
                        .filter(Placement.ShardMove::isJoint)
                        .map(move -> listReplicas(
                                placement, move.shard(), node -> node == move.fromNode() ? move.toNode() : node)));
    }

    private static List<String> listReplicas(Placement placement, int shard, IntUnaryOperator replacement) {
        return IntStream.range(0, Placement.REPLICA_COUNT)
                .map(index -> replacement.applyAsInt(placement.getReplica(shard, index)))
                .mapToObj(node -> placement.nodes().get(node).name())
                .toList();
    }

    /** Removes workers until no broken link remains: first those without tasks, then the one with the most. */
    private static void coverBrokenLinks(Map<String, WorkerView> workers, Map<String, Symptom> symptoms) {
        NavigableMap<String, Set<String>> brokenLinks = new TreeMap<>();
        for (WorkerView worker : workers.values()) {
            for (String peerName : worker.unreachableNodes()) {
                if (workers.containsKey(peerName)) {
                    brokenLinks
                            .computeIfAbsent(worker.name(), name -> new TreeSet<>())
                            .add(peerName);
                    brokenLinks
                            .computeIfAbsent(peerName, name -> new TreeSet<>())
                            .add(worker.name());
                }
            }
        }
        Comparator<String> byPriority = Comparator.<String, Boolean>comparing(
                        name -> !Objects.requireNonNull(workers.get(name)).isMember())
                .thenComparingInt(
                        name -> brokenLinks.getOrDefault(name, Set.of()).size());
        while (!brokenLinks.isEmpty()) {
            String name = Collections.max(brokenLinks.descendingKeySet(), byPriority);
            symptoms.put(
                    name,
                    new Symptom(
                            StoredIncident.Cause.PEER_UNREACHABLE,
                            "cannot reach the workers " + brokenLinks.remove(name)));
            brokenLinks.values().removeIf(peers -> peers.remove(name) && peers.isEmpty());
        }
    }
}
