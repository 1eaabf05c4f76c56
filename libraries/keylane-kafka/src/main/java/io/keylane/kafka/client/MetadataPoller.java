package io.keylane.kafka.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Asks all brokers for metadata at the same time, so that none can delay the answers of the others. In each round, one
 * of them in turn also describes the topics. Thread ownership: the thread of the {@link ClusterMonitor}.
 */
final class MetadataPoller {
    private static final long RESPONSE_TIMEOUT_MILLIS = 1000;
    private static final long OUTAGE_TIMEOUT_MILLIS = 2000;

    /** A broker whose request quota is exceeded is asked again after this multiple of its throttle time, so that fetches get the quota. */
    private static final int THROTTLE_FACTOR = 5;

    private static final class Probe {
        @Nullable
        BrokerCall call;

        @Nullable
        KafkaException refusal;

        boolean hasLastCallSucceeded;
        boolean hasCompletedCall;

        /** The time of the first call after the last response, or {@link Long#MAX_VALUE}. */
        long unansweredMillis = Long.MAX_VALUE;

        long nextCallMillis;
    }

    private final BrokerConnections connections;
    private final List<String> bootstrapServers;
    private final ClusterMetadata metadata = new ClusterMetadata();

    /** Bootstrap servers have negative ids. */
    private final Map<Integer, Probe> probesByNodeId = new HashMap<>();

    /** The time at which each partition without a leader was first seen so. */
    private final Map<TopicPartition, Long> leaderLossMillis = new HashMap<>();

    private long nowMillis;
    private long lastBrokerResponseMillis;
    private int roundCount;
    private boolean hasProbedAllBrokers;

    MetadataPoller(BrokerConnections connections, List<String> bootstrapServers) {
        this.connections = connections;
        this.bootstrapServers = bootstrapServers;
    }

    static String describeOutage(String address) {
        return "Kafka at %s is unreachable".formatted(address);
    }

    void advanceClock(long elapsedMillis) {
        nowMillis += elapsedMillis;
    }

    void startRound(List<String> topics) {
        List<Node> responsiveNodes = listResponsiveNodes();
        Node describingNode = responsiveNodes.isEmpty()
                ? null
                : responsiveNodes.get(Math.floorMod(roundCount++, responsiveNodes.size()));
        Set<Integer> nodeIds = new HashSet<>();
        for (Node node : metadata.getNodes()) {
            nodeIds.add(node.id());
            startProbe(node, describingNode == null || node.equals(describingNode) ? topics : List.of());
        }
        probesByNodeId.keySet().removeIf(id -> id >= 0 && !nodeIds.contains(id));
        for (int index = 0; responsiveNodes.isEmpty() && index < bootstrapServers.size(); index++) {
            String address = bootstrapServers.get(index);
            String host = Utils.getHost(address);
            Integer port = Utils.getPort(address);
            if (host == null || port == null) {
                throw new ConfigException(
                        "bootstrapServers has the address '%s', expected HOST:PORT".formatted(address));
            }
            startProbe(new Node(-1 - index, host, port), List.of());
        }
    }

    /** Returns whether there was any response. */
    boolean collectResponses() {
        boolean hasResponse = false;
        for (Map.Entry<Integer, Probe> entry : probesByNodeId.entrySet()) {
            Probe probe = entry.getValue();
            if (probe.call != null && probe.call.isDone()) {
                MetadataResponse response = probe.call.getResponse(MetadataResponse.class);
                probe.refusal = probe.call.findRefusal();
                probe.call = null;
                probe.hasCompletedCall = true;
                probe.hasLastCallSucceeded = response != null;
                if (response != null) {
                    hasResponse = true;
                    probe.unansweredMillis = Long.MAX_VALUE;
                    probe.nextCallMillis = nowMillis + (long) THROTTLE_FACTOR * response.throttleTimeMs();
                    if (entry.getKey() >= 0) {
                        lastBrokerResponseMillis = Math.max(lastBrokerResponseMillis, probe.nextCallMillis);
                    }
                    metadata.addResponse(entry.getKey(), response);
                }
            }
        }
        return hasResponse;
    }

    /** @throws AuthenticationException if a broker has refused this client, and all have had time to answer without success */
    void checkAuthentication() {
        List<Probe> probes = metadata.getNodes().isEmpty()
                ? List.copyOf(probesByNodeId.values())
                : metadata.getNodes().stream().map(this::getProbe).toList();
        boolean hasNoUsableBroker = probes.stream()
                .allMatch(probe -> !probe.hasLastCallSucceeded
                        && (probe.hasCompletedCall || nowMillis - probe.unansweredMillis >= RESPONSE_TIMEOUT_MILLIS));
        for (Probe probe : probes) {
            if (hasNoUsableBroker && probe.refusal instanceof AuthenticationException failure) {
                throw failure;
            }
        }
    }

    /** The view is empty until all brokers have had time to answer, because the first answer may be stale. */
    ClusterView createView() {
        hasProbedAllBrokers |= !metadata.getNodes().isEmpty()
                && metadata.getNodes().stream()
                        .allMatch(node -> getProbe(node).hasCompletedCall || isSilent(node, RESPONSE_TIMEOUT_MILLIS));
        return hasProbedAllBrokers
                ? metadata.createView(
                        listResponsiveNodes().stream().map(Node::id).collect(Collectors.toSet()))
                : ClusterView.EMPTY;
    }

    /** Names the whole cluster, the partition leaders that do not answer or the partitions without a leader, or returns an empty string. */
    String findOutage(ClusterView view) {
        List<String> offlinePartitions = trackOfflinePartitions(view);
        if (nowMillis - lastBrokerResponseMillis >= OUTAGE_TIMEOUT_MILLIS) {
            return describeOutage(String.join(",", bootstrapServers))
                    + describeRefusal(probesByNodeId.values().stream());
        }
        List<Node> silentLeaders = view.brokers().values().stream()
                .filter(node -> isSilent(node, OUTAGE_TIMEOUT_MILLIS)
                        && view.topics().values().stream()
                                .flatMap(topic -> topic.partitions().stream())
                                .anyMatch(partition -> partition.leaderId() == node.id()))
                .toList();
        String addresses = silentLeaders.stream()
                .map(node -> Utils.formatAddress(node.host(), node.port()))
                .sorted()
                .collect(Collectors.joining(","));
        if (!addresses.isEmpty()) {
            return describeOutage(addresses)
                    + describeRefusal(silentLeaders.stream().map(this::getProbe));
        }
        return offlinePartitions.isEmpty()
                ? ""
                : "Kafka has no leader for partition %s%s"
                        .formatted(
                                offlinePartitions.get(0),
                                offlinePartitions.size() == 1
                                        ? ""
                                        : " and %d more".formatted(offlinePartitions.size() - 1));
    }

    private static String describeRefusal(Stream<Probe> probes) {
        return probes.flatMap(probe -> Stream.ofNullable(probe.refusal))
                .map(refusal -> ": " + refusal.getMessage())
                .findFirst()
                .orElse("");
    }

    /** Returns the partitions that have had no leader for {@link #OUTAGE_TIMEOUT_MILLIS}, sorted. */
    private List<String> trackOfflinePartitions(ClusterView view) {
        Set<TopicPartition> leaderless = new HashSet<>();
        view.topics().forEach((name, topic) -> {
            for (int index = 0; index < topic.partitions().size(); index++) {
                if (!view.brokers().containsKey(topic.partitions().get(index).leaderId())) {
                    leaderless.add(new TopicPartition(name, index));
                }
            }
        });
        leaderLossMillis.keySet().retainAll(leaderless);
        return leaderless.stream()
                .filter(partition -> nowMillis - leaderLossMillis.computeIfAbsent(partition, unused -> nowMillis)
                        >= OUTAGE_TIMEOUT_MILLIS)
                .map(TopicPartition::toString)
                .sorted()
                .toList();
    }

    private List<Node> listResponsiveNodes() {
        return metadata.getNodes().stream()
                .filter(node -> getProbe(node).hasLastCallSucceeded && !isSilent(node, RESPONSE_TIMEOUT_MILLIS))
                .toList();
    }

    private boolean isSilent(Node node, long timeoutMillis) {
        return nowMillis - getProbe(node).unansweredMillis >= timeoutMillis;
    }

    private void startProbe(Node node, List<String> topics) {
        Probe probe = getProbe(node);
        if (probe.call == null && nowMillis >= probe.nextCallMillis) {
            probe.call = connections.startCall(node, new MetadataRequest.Builder(topics, false));
            probe.unansweredMillis = Math.min(probe.unansweredMillis, nowMillis);
        }
    }

    private Probe getProbe(Node node) {
        return probesByNodeId.computeIfAbsent(node.id(), unused -> new Probe());
    }
}
