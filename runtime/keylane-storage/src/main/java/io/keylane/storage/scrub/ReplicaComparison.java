package io.keylane.storage.scrub;

import io.keylane.protocol.message.ScrubMessage.DigestRequest;
import io.keylane.protocol.message.ScrubMessage.DigestResponse;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Collects the digests of one shard's replicas at one checkpoint. Thread ownership: the main loop. */
final class ReplicaComparison {
    private final DigestRequest request;
    private final Map<String, Long> lastResponseNanos = new TreeMap<>();
    private final Map<String, String> digests = new TreeMap<>();
    private final Set<String> refusingNodes = new HashSet<>();
    private long readBytes;

    ReplicaComparison(DigestRequest request, List<String> nodeNames, long nowNanos) {
        this.request = request;
        nodeNames.forEach(name -> lastResponseNanos.put(name, nowNanos));
    }

    DigestRequest getRequest() {
        return request;
    }

    List<String> getNodeNames() {
        return List.copyOf(lastResponseNanos.keySet());
    }

    /** Returns the most that a node has read for its digest. */
    long getReadBytes() {
        return readBytes;
    }

    Map<String, String> getDigests() {
        return digests;
    }

    void addResponse(String nodeName, DigestResponse response, long nowNanos) {
        if (response.batchId() != request.batchId()
                || response.shard() != request.shard()
                || lastResponseNanos.replace(nodeName, nowNanos) == null) {
            return;
        }
        if (response.isRefused()) {
            refusingNodes.add(nodeName);
        } else if (!response.digest().isEmpty()) {
            digests.put(nodeName, response.digest());
            readBytes = Math.max(readBytes, response.readBytes());
        }
    }

    boolean hasAllDigests() {
        return digests.size() == lastResponseNanos.size();
    }

    /** Returns whether a node has refused, as one does once it repairs the shard, or was silent for {@code timeoutNanos}. */
    boolean isAbandoned(long nowNanos, long timeoutNanos) {
        return !refusingNodes.isEmpty()
                || lastResponseNanos.values().stream().anyMatch(nanos -> nowNanos - nanos >= timeoutNanos);
    }

    /** Returns the nodes whose digest no other node has: none, one, or all three. */
    List<String> findDivergentNodes() {
        return digests.keySet().stream()
                .filter(name -> Collections.frequency(digests.values(), digests.get(name)) == 1)
                .toList();
    }
}
