package io.keylane.coordinator.health;

import io.keylane.coordinator.admin.Incident;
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
import java.util.function.Predicate;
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
            return new Symptom(Incident.Cause.CONNECTOR_UNREACHABLE, "reports: " + worker.connectorOutage());
        } else if (worker.unreachableNodes().contains(leaderName)) {
            return new Symptom(
                    Incident.Cause.LEADER_UNREACHABLE, "does not hear the leader '%s'".formatted(leaderName));
        }
        List<String> missing =
                worker.unreachableNodes().stream().filter(availableStorage).toList();
        for (int shard = 0; shard < placement.getShardCount() && !missing.isEmpty(); shard++) {
            int availableCount = 0;
            int missingCount = 0;
            for (int index = 0; index < Placement.REPLICA_COUNT; index++) {
                String nodeName = placement
                        .nodes()
                        .get(placement.getReplica(shard, index))
                        .name();
                availableCount += availableStorage.test(nodeName) ? 1 : 0;
                missingCount += missing.contains(nodeName) ? 1 : 0;
            }
            if (availableCount >= Placement.WRITE_QUORUM && availableCount - missingCount < Placement.WRITE_QUORUM) {
                return new Symptom(Incident.Cause.STORAGE_UNREACHABLE, "cannot reach the storage nodes " + missing);
            }
        }
        return null;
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
                            Incident.Cause.PEER_UNREACHABLE, "cannot reach the workers " + brokenLinks.remove(name)));
            brokenLinks.values().removeIf(peers -> peers.remove(name) && peers.isEmpty());
        }
    }
}
