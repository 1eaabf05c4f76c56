package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterAccess;
import io.keylane.node.StartupException;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.RunUploadResponse;
import io.keylane.protocol.message.RepairMessage.RunVerificationRequest;
import io.keylane.protocol.message.RepairMessage.UploadState;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Has each object verified by a storage node of its shard, so that the rate grows with the cluster. Only a command can read a directory. */
public final class NodeVerifier extends RunVerifier implements AutoCloseable {
    private final ClusterAccess access;
    private final int jobId;
    private final Placement placement;

    /** They are asked last, because each of their failures takes all attempts of a request. */
    private final Set<String> failedNodes = ConcurrentHashMap.newKeySet();

    private @Nullable BackupConnection connection;

    NodeVerifier(ClusterAccess access, int jobId, Placement placement) {
        this.access = access;
        this.jobId = jobId;
        this.placement = placement;
    }

    @Override
    int getStreamCount(SavepointStorage storage) throws IOException {
        return storage instanceof SavepointBucket
                ? RunUploader.STREAMS_PER_NODE * placement.nodes().size()
                : super.getStreamCount(storage);
    }

    @Override
    void verifyRun(SavepointStorage storage, int shard, SavedRun run, DataKey key) throws IOException {
        if (!(storage instanceof SavepointBucket bucket)) {
            super.verifyRun(storage, shard, run, key);
            return;
        }
        ObjectName name = bucket.getRunName(shard, run);
        String failure = "No storage node of shard=%d has verified %s".formatted(shard, name);
        for (String nodeName : listReplicaNames(shard)) {
            RunUploadResponse result = requestVerification(nodeName, name, run, key);
            if (result != null && result.state() == UploadState.COMPLETE) {
                return;
            } else if (result != null && result.state() == UploadState.DAMAGED) {
                throw new StartupException(result.failure());
            } else if (result != null && result.state() == UploadState.FAILED) {
                failedNodes.add(nodeName);
                failure = nodeName + ": " + result.failure();
            }
        }
        throw new ObjectStoreException(failure);
    }

    private List<String> listReplicaNames(int shard) {
        Set<String> lastNodes = Set.copyOf(failedNodes);
        return IntStream.range(0, Placement.REPLICA_COUNT)
                .mapToObj(index -> placement
                        .nodes()
                        .get(placement.getReplica(shard, index))
                        .name())
                .sorted(Comparator.comparing(lastNodes::contains))
                .toList();
    }

    /** Returns null if the node is unreachable. */
    private @Nullable RunUploadResponse requestVerification(String nodeName, ObjectName name, SavedRun run, DataKey key)
            throws IOException {
        BackupConnection nodes = openConnection();
        while (!Thread.currentThread().isInterrupted()) {
            var request = new RunVerificationRequest(
                    jobId,
                    nodes.createRequestId(),
                    JobProgress.NONE,
                    run.parseId(),
                    name.bucket(),
                    name.key(),
                    run.fileBytes(),
                    key.bytes());
            RunUploadResponse response = nodes.sendRequest(nodeName, request, RunUploadResponse.class)
                    .orElse(null);
            if (response == null || response.state() != UploadState.RUNNING) {
                return response;
            }
        }
        throw new InterruptedIOException("The verification of %s was interrupted".formatted(name));
    }

    private synchronized BackupConnection openConnection() {
        if (connection == null) {
            connection = new BackupConnection(access, placement, ConcurrentHashMap.newKeySet());
        }
        return connection;
    }

    @Override
    public synchronized void close() {
        if (connection != null) {
            connection.close();
        }
    }
}
