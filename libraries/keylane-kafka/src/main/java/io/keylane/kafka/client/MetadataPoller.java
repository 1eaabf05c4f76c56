package io.keylane.kafka.client;

import java.util.Comparator;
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
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks all brokers for metadata at the same time, so that none can delay the answers of the others. In each round, one
 * of them in turn also describes the topics. Thread ownership: the thread of the {@link ClusterMonitor}.
 */
final class MetadataPoller {
    private static final Logger LOGGER = LoggerFactory.getLogger(MetadataPoller.class);
    private static final long RESPONSE_TIMEOUT_MILLIS = 1000;
    private static final long OUTAGE_TIMEOUT_MILLIS = 2000;

    /** How long silent bootstrap servers delay a process's start while no cluster has a majority. */
    private static final long SELECTION_TIMEOUT_MILLIS = 4000;

    private final BrokerConnections connections;
    private final ClusterContext context;
    private final BootstrapServers bootstrapServers;
    private final ClusterMetadata metadata = new ClusterMetadata();

    /** Bootstrap servers have negative ids. */
    private final Map<Integer, BrokerProbe> probesByNodeId = new HashMap<>();

    /** The time at which each partition without a leader was first seen so. */
    private final Map<TopicPartition, Long> leaderLossMillis = new HashMap<>();

    /** The last round in which each broker has described the topics. */
    private final Map<Integer, Long> describingRoundsByNodeId = new HashMap<>();

    /** Until the cluster is selected, the last response of each bootstrap server. */
    private final Map<Integer, MetadataResponse> bootstrapResponses = new HashMap<>();

    private boolean hasLoggedTie;
    private long nowMillis;
    private long lastBrokerResponseMillis;
    private long roundCount;
    private boolean hasProbedAllBrokers;

    MetadataPoller(BrokerConnections connections, ClusterContext context, BootstrapServers bootstrapServers) {
        this.context = context;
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
        Node describingNode = responsiveNodes.stream()
                .filter(node -> getProbe(node).canStartCall(nowMillis))
                .min(Comparator.comparing(node -> describingRoundsByNodeId.getOrDefault(node.id(), 0L)))
                .orElse(null);
        if (describingNode != null) {
            describingRoundsByNodeId.put(describingNode.id(), ++roundCount);
        }
        Set<Integer> nodeIds = new HashSet<>();
        for (Node node : metadata.getNodes()) {
            nodeIds.add(node.id());
            startProbe(node, responsiveNodes.isEmpty() || node.equals(describingNode) ? topics : List.of());
        }
        probesByNodeId.keySet().removeIf(id -> id >= 0 && !nodeIds.contains(id));
        if (responsiveNodes.isEmpty()) {
            bootstrapServers.resolveNodes().forEach(node -> startProbe(node, List.of()));
        } else {
            probesByNodeId
                    .entrySet()
                    .removeIf(entry -> entry.getKey() < 0 && entry.getValue().canStartCall(nowMillis));
        }
    }

    /** Returns whether the metadata may have changed. */
    boolean collectResponses() {
        boolean hasResponse = false;
        for (Map.Entry<Integer, BrokerProbe> entry : probesByNodeId.entrySet()) {
            MetadataResponse response = entry.getValue().pollResponse(nowMillis);
            if (response != null && response.topLevelError() == Errors.REBOOTSTRAP_REQUIRED) {
                restartBootstrap();
                return true;
            } else if (response == null || !BrokerProbe.isUsable(response)) {
                continue;
            }
            if (context.findClusterId() == null) {
                bootstrapResponses.put(entry.getKey(), response);
            } else {
                hasResponse = true;
                if (entry.getKey() >= 0) {
                    lastBrokerResponseMillis =
                            Math.max(lastBrokerResponseMillis, entry.getValue().getNextCallMillis());
                }
                addResponse(entry.getKey(), response);
            }
        }
        return hasResponse || (!bootstrapResponses.isEmpty() && trySelectCluster());
    }

    private void addResponse(int nodeId, MetadataResponse response) {
        if (context.isForeign(response)) {
            // The socket is older than the selection.
            connections.disconnectNodes(node -> node.id() == nodeId);
        } else {
            metadata.addResponse(nodeId, response);
        }
    }

    /** The first answer may be that of another cluster at a reused address, so the one with most bootstrap servers is selected. */
    private boolean trySelectCluster() {
        bootstrapResponses.keySet().removeIf(nodeId -> !getProbe(nodeId).hasLastCallSucceeded());
        Map<String, Long> countsById = bootstrapResponses.values().stream()
                .collect(Collectors.groupingBy(ClusterContext::getClusterId, Collectors.counting()));
        long maxCount = countsById.values().stream().reduce(0L, Math::max);
        if (maxCount == 0
                || (2 * maxCount <= probesByNodeId.size()
                        && !probesByNodeId.values().stream()
                                .allMatch(probe -> probe.hasCompletedCall()
                                        || probe.isSilent(nowMillis, SELECTION_TIMEOUT_MILLIS)))) {
            return false;
        }
        countsById.values().removeIf(count -> count < maxCount);
        if (countsById.size() > 1) {
            if (!hasLoggedTie) {
                LOGGER.warn(
                        "Waiting, because bootstrapServers={} reach several Kafka clusters equally: {}",
                        bootstrapServers.formatAddresses(),
                        countsById.keySet());
            }
            hasLoggedTie = true;
            return false;
        }
        context.setClusterId(countsById.keySet().iterator().next());
        bootstrapResponses.forEach(this::addResponse);
        bootstrapResponses.clear();
        return true;
    }

    void addLeaderHint(LeaderHint hint) {
        metadata.addLeaderHint(hint);
    }

    /** Returns that of the slowest broker that answers. */
    BrokerLatency getLatency() {
        return probesByNodeId.values().stream()
                .map(BrokerProbe::getLatency)
                .reduce(BrokerLatency.ZERO, BrokerLatency::mergeMaxima);
    }

    /** Returns null unless a broker has refused this client, and all have had time to answer without success. */
    @Nullable
    KafkaException findAuthenticationFailure() {
        List<BrokerProbe> probes = metadata.getNodes().isEmpty()
                ? List.copyOf(probesByNodeId.values())
                : metadata.getNodes().stream().map(this::getProbe).toList();
        if (probes.stream().anyMatch(probe -> probe.hasLastCallSucceeded() || !hasHadTimeToAnswer(probe))) {
            return null;
        }
        return probes.stream()
                .map(BrokerProbe::findRefusal)
                .filter(AuthenticationException.class::isInstance)
                .findFirst()
                .orElse(null);
    }

    /** The view is empty until all brokers have had time to answer, because the first answer may be stale. */
    ClusterView createView() {
        hasProbedAllBrokers |= !metadata.getNodes().isEmpty()
                && metadata.getNodes().stream().allMatch(node -> hasHadTimeToAnswer(getProbe(node)));
        return hasProbedAllBrokers
                ? metadata.createView(
                        listResponsiveNodes().stream().map(Node::id).collect(Collectors.toSet()))
                : ClusterView.EMPTY;
    }

    /** Names the whole cluster, the partition leaders that do not answer or the partitions without a leader, or returns an empty string. */
    String findOutage(ClusterView view) {
        List<String> offlinePartitions = trackOfflinePartitions(view);
        if (findAuthenticationFailure() != null
                || (nowMillis - lastBrokerResponseMillis >= OUTAGE_TIMEOUT_MILLIS
                        && view.responsiveBrokers().isEmpty())) {
            return describeOutage(bootstrapServers.formatAddresses())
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

    private static String describeRefusal(Stream<BrokerProbe> probes) {
        return probes.flatMap(probe -> Stream.ofNullable(probe.findRefusal()))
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
                .filter(node -> getProbe(node).hasLastCallSucceeded() && !isSilent(node, RESPONSE_TIMEOUT_MILLIS))
                .toList();
    }

    private boolean isSilent(Node node, long timeoutMillis) {
        return getProbe(node).isSilent(nowMillis, timeoutMillis);
    }

    private boolean hasHadTimeToAnswer(BrokerProbe probe) {
        return probe.hasCompletedCall() || probe.isSilent(nowMillis, RESPONSE_TIMEOUT_MILLIS);
    }

    private void restartBootstrap() {
        connections.abandonCalls(node -> true);
        context.rebootstrapCount.incrementAndGet();
        metadata.clearBrokers();
        probesByNodeId.clear();
        hasProbedAllBrokers = false;
    }

    private void startProbe(Node node, List<String> topics) {
        BrokerProbe probe = getProbe(node);
        if (probe.canStartCall(nowMillis)) {
            probe.beginCall(
                    connections.startCall(new BrokerCall(node, new MetadataRequest.Builder(topics, false))), nowMillis);
        }
    }

    private BrokerProbe getProbe(Node node) {
        return getProbe(node.id());
    }

    private BrokerProbe getProbe(int nodeId) {
        return probesByNodeId.computeIfAbsent(nodeId, unused -> new BrokerProbe());
    }
}
