package io.keylane.storage.scrub;

import io.keylane.protocol.message.ControlMessage.StorageJobDirective;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.protocol.message.ScrubMessage.DigestRequest;
import io.keylane.protocol.message.ScrubMessage.DigestResponse;
import io.keylane.storage.replica.JobControl;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Collects the digests of one shard's replicas at one checkpoint. Thread ownership: the main loop. */
final class ReplicaComparison {

    private final Map<String, Long> lastResponseNanos = new TreeMap<>();
    private final Map<String, ReplicaDigest> digests = new TreeMap<>();
    private final Set<String> refusingNodes = new HashSet<>();
    private final Map<String, List<RunSummary>> listings = new TreeMap<>();
    private DigestRequest request;
    private long readBytes;

    ReplicaComparison(DigestRequest request, List<String> nodeNames, long nowNanos) {
        this.request = request;
        nodeNames.forEach(name -> lastResponseNanos.put(name, nowNanos));
    }

    /** The scrub reads all runs. A copy first asks for their summaries. */
    static DigestRequest createRequest(JobControl control, long batchId, int shard, long epoch, boolean isForCopy) {
        StorageJobDirective directive = control.getLatestDirective();
        return new DigestRequest(
                batchId,
                directive.jobId(),
                shard,
                epoch,
                directive.completed().attempt(),
                directive.expiryLimit(),
                isForCopy,
                0,
                isForCopy ? null : DigestScope.ALL_RUNS);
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

    Map<String, ReplicaDigest> getDigests() {
        return digests;
    }

    List<List<RunSummary>> getListings() {
        return List.copyOf(listings.values());
    }

    /** Returns whether the node has sent what the current round asks for. */
    boolean hasAnswered(String nodeName) {
        return request.scope() == null ? listings.containsKey(nodeName) : digests.containsKey(nodeName);
    }

    void startNextRound(DigestScope scope) {
        request = request.createNextRound(scope);
        digests.clear();
    }

    void addResponse(String nodeName, DigestResponse response, long nowNanos) {
        if (response.batchId() != request.batchId()
                || response.shard() != request.shard()
                || lastResponseNanos.replace(nodeName, nowNanos) == null) {
            return;
        }
        if (response.isRefused()) {
            refusingNodes.add(nodeName);
        } else if (response.runs() != null) {
            listings.put(nodeName, response.runs());
        } else if (response.round() == request.round() && !response.digest().isEmpty()) {
            digests.put(nodeName, new ReplicaDigest(response.digest(), response.isUnverified()));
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

    boolean hasRefused(String nodeName) {
        return refusingNodes.contains(nodeName);
    }

    boolean isSilent(String nodeName, long nowNanos, long timeoutNanos) {
        return nowNanos - lastResponseNanos.getOrDefault(nodeName, nowNanos) >= timeoutNanos;
    }

    /**
     * Returns the nodes whose digest is not that of the majority, which are all if there is none. Without a majority,
     * it returns only an unverified replica that equals a verified one: that would keep the error after the faulty node is replaced.
     */
    List<String> findDivergentNodes() {
        Optional<String> majority = ReplicaDigest.findMajority(digests.values());
        List<String> copies = digests.entrySet().stream()
                .filter(entry -> entry.getValue().isUnverified()
                        && digests.containsValue(
                                new ReplicaDigest(entry.getValue().value(), false)))
                .map(Map.Entry::getKey)
                .toList();
        if (majority.isEmpty() && copies.size() == 1) {
            return copies;
        }
        return digests.entrySet().stream()
                .filter(entry -> !majority.equals(Optional.of(entry.getValue().value())))
                .map(Map.Entry::getKey)
                .toList();
    }
}
