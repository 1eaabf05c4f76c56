package io.keylane.transfer.savepoint;

import io.keylane.storage.scrub.ReplicaDigest;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Finds the replicas from which a savepoint may copy one shard. It computes only the digests that it needs. */
final class SourceSelection {
    private final Function<String, Optional<ReplicaDigest>> digestReader;
    private final Map<String, Optional<ReplicaDigest>> digestsByNode = new LinkedHashMap<>();
    private final Optional<String> majority;

    /**
     * @param digestReader returns nothing for a node that does not serve the shard
     * @throws IOException if the replicas differ and have no majority
     */
    SourceSelection(int shard, List<String> nodeNames, Function<String, Optional<ReplicaDigest>> digestReader)
            throws IOException {
        this.digestReader = digestReader;
        for (String nodeName : nodeNames) {
            if (getDigest(nodeName)
                    .filter(digest -> ReplicaDigest.isConfirmed(digest.value(), listDigests()))
                    .isPresent()) {
                break;
            }
        }
        majority = ReplicaDigest.findMajority(listDigests());
        if (majority.isEmpty() && !listDigests().isEmpty()) {
            throw new IOException(
                    "Cannot save shard=%d: its replicas on %s have different entries, and no two independent ones agree. Start the missing storage nodes, or stop the faulty one"
                            .formatted(
                                    shard,
                                    nodeNames.stream()
                                            .filter(name -> getDigest(name).isPresent())
                                            .toList()));
        }
    }

    /** Returns whether the replica on {@code nodeName} has the entries of the majority. */
    boolean isSource(String nodeName) {
        return majority.isPresent()
                && getDigest(nodeName).map(ReplicaDigest::value).equals(majority);
    }

    private Optional<ReplicaDigest> getDigest(String nodeName) {
        return digestsByNode.computeIfAbsent(nodeName, digestReader);
    }

    private List<ReplicaDigest> listDigests() {
        return digestsByNode.values().stream().flatMap(Optional::stream).toList();
    }
}
