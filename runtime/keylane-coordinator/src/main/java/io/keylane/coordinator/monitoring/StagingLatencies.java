package io.keylane.coordinator.monitoring;

import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.StatusResponse.StorageNodeStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Finds the storage nodes that acknowledge segments much later than the others. Reads and quorums avoid such a node, but
 * it still receives all its segments.
 */
final class StagingLatencies {
    private static final int SAMPLE_COUNT = 5;
    private static final double MAX_LATENCY_RATIO = 2;
    private static final double MAX_EXTRA_MILLIS = 25;

    private final ArrayDeque<Map<String, Double>> samples = new ArrayDeque<>();

    /** {@code workerSamples} has each worker's mean latencies in the last second, in milliseconds by storage node. */
    void addSample(List<Map<String, Double>> workerSamples) {
        if (samples.size() == SAMPLE_COUNT) {
            samples.removeFirst();
        }
        samples.addLast(computeMedians(workerSamples));
    }

    /** Ignores the {@code nodes} that are down or under repair. */
    List<Finding> findSlowNodes(List<StorageNodeStatus> nodes) {
        Map<String, Double> millisByNode = computeMedians(samples);
        millisByNode
                .keySet()
                .retainAll(nodes.stream()
                        .filter(node -> node.describeFailure().isEmpty() && node.laggingShardCount() == 0)
                        .map(StorageNodeStatus::name)
                        .filter(name -> 2
                                        * samples.stream()
                                                .filter(sample -> sample.containsKey(name))
                                                .count()
                                > SAMPLE_COUNT)
                        .toList());
        List<Finding> findings = new ArrayList<>();
        double typicalMillis = millisByNode.isEmpty() ? 0 : computeMedian(millisByNode.values());
        millisByNode.forEach((name, millis) -> {
            if (millis > Math.max(MAX_LATENCY_RATIO * typicalMillis, typicalMillis + MAX_EXTRA_MILLIS)) {
                findings.add(Finding.Cause.STORAGE_SLOW.createFinding(
                        List.of(name),
                        "storage node '%s' acknowledges a write in %,.0f ms, and the others in %,.0f ms; check its disk, CPU and network",
                        name,
                        millis,
                        typicalMillis));
            }
        });
        return findings;
    }

    private static Map<String, Double> computeMedians(Collection<Map<String, Double>> maps) {
        return maps.stream()
                .flatMap(map -> map.entrySet().stream())
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey,
                        TreeMap::new,
                        Collectors.collectingAndThen(
                                Collectors.mapping(Map.Entry::getValue, Collectors.toList()),
                                StagingLatencies::computeMedian)));
    }

    /** Returns the lower median, which for two nodes is the faster one. */
    private static double computeMedian(Collection<Double> values) {
        return values.stream().sorted().toList().get((values.size() - 1) / 2);
    }
}
