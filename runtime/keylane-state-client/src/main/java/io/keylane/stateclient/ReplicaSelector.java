package io.keylane.stateclient;

import io.keylane.protocol.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the replica for a request. Replica 0 is preferred, so that each entry is cached on one node only. Nodes have
 * a client-local id that survives placement changes.
 */
final class ReplicaSelector {
    private final ClientContext context;
    private final List<NodeHealth> nodes = new ArrayList<>();
    private final Map<String, Integer> nodeIds = new HashMap<>();
    private Placement placement;
    private int[] placementNodeIds;
    private boolean isStateOnDevice;

    ReplicaSelector(ClientContext context, Placement placement) {
        this.context = context;
        this.placement = placement;
        this.placementNodeIds = resolveNodeIds(placement);
    }

    void updatePlacement(Placement newPlacement) {
        placement = newPlacement;
        placementNodeIds = resolveNodeIds(newPlacement);
    }

    void markStateOnDevice() {
        isStateOnDevice = true;
    }

    /**
     * Returns whether the other replicas lack filters, and need several device reads per key. Moving many requests to them
     * would overload them, and so move their own requests too.
     */
    boolean isStateOnDevice() {
        return isStateOnDevice;
    }

    NodeHealth getNode(int nodeId) {
        return nodes.get(nodeId);
    }

    void handleDisconnect(String nodeName) {
        Integer nodeId = nodeIds.get(nodeName);
        if (nodeId != null) {
            getNode(nodeId).avoidNode(context.loop().getNanos());
        }
    }

    /** Returns the id of the node for the first transmission of a request. */
    int selectFirstNode(int shard, long nowNanos) {
        for (int replicaIndex = 0; replicaIndex < Placement.REPLICA_COUNT; replicaIndex++) {
            int nodeId = getReplicaNodeId(shard, replicaIndex);
            if (getNode(nodeId).admitRequest(nowNanos)) {
                return nodeId;
            }
        }
        return getReplicaNodeId(shard, 0);
    }

    /**
     * Returns the id of the node that follows {@code previousNodeId} among the shard's replicas. Without
     * {@code skipsAvoidedNode}, repeated calls visit every replica.
     */
    int selectNextNode(int shard, int previousNodeId, boolean skipsAvoidedNode) {
        int previousIndex = Placement.REPLICA_COUNT - 1;
        while (previousIndex >= 0 && getReplicaNodeId(shard, previousIndex) != previousNodeId) {
            previousIndex--;
        }
        for (int distance = 1; skipsAvoidedNode && distance <= Placement.REPLICA_COUNT; distance++) {
            int nodeId = getReplicaNodeId(shard, (previousIndex + distance) % Placement.REPLICA_COUNT);
            if (nodeId != previousNodeId && !getNode(nodeId).isAvoided()) {
                return nodeId;
            }
        }
        return getReplicaNodeId(shard, (previousIndex + 1) % Placement.REPLICA_COUNT);
    }

    private int getReplicaNodeId(int shard, int replicaIndex) {
        return placementNodeIds[placement.getReplica(shard, replicaIndex)];
    }

    private int[] resolveNodeIds(Placement newPlacement) {
        return newPlacement.nodes().stream()
                .mapToInt(endpoint -> nodeIds.computeIfAbsent(endpoint.name(), this::addNode))
                .toArray();
    }

    private int addNode(String name) {
        nodes.add(new NodeHealth(
                name, context.settings().probeIntervalNanos(), context.loop().getNanos()));
        return nodes.size() - 1;
    }
}
