package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterAccess;
import io.keylane.node.ClientEnvironment;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.RestoreFailure;
import io.keylane.protocol.message.RepairMessage.RestoreOffer;
import io.keylane.protocol.message.RepairMessage.RestoreStatus;
import io.keylane.protocol.message.RepairMessage.RunObject;
import io.keylane.protocol.message.RepairMessage.RunRedirect;
import io.keylane.protocol.message.RepairMessage.SnapshotRequest;
import io.keylane.protocol.message.RepairMessage.SnapshotResponse;
import io.keylane.protocol.message.RepairMessage.SnapshotSummary;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunRequest;
import io.keylane.protocol.message.RunMessage.RunResponse;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.savepoint.RestoreCursor;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Answers storage nodes' requests for the runs of a savepoint, as a peer with snapshots at {@code checkpoint} would. It sends
 * the pages of files, and redirects a node to objects.
 *
 * <p>Thread ownership: a loop of its own reads the files. Any thread may call the other methods.
 */
final class RestoreServer implements MessageHandler, AutoCloseable {
    /** Receives the events of all servers of a restore, on any thread. */
    interface Listener {
        void handleStatus(String nodeName, RestoreStatus status);

        /** The node cannot read an object. */
        void handleReadFailure(String nodeName, String reason);

        void recordBytes(long byteCount);

        void handleFailure(Throwable failure);
    }

    /** Enough for the node to prefetch small runs. */
    private static final int MAX_REDIRECTED_QUERY_COUNT = 64;

    private final RunSource source;
    private final SavepointRuns runs;
    private final CheckpointId checkpoint;
    private final Listener listener;
    private final ClientEnvironment environment;
    private final EventLoop fileLoop;

    private final Map<String, RestoreCursor> cursorsByNode = new ConcurrentHashMap<>();

    RestoreServer(ClusterAccess access, RunSource source, CheckpointId checkpoint, Listener listener) {
        this.source = source;
        this.runs = source.runs();
        this.checkpoint = checkpoint;
        this.listener = listener;
        environment =
                ClientEnvironment.open(access.securityDirectory(), access.isTlsEnabled(), listener::handleFailure);
        fileLoop = environment.createLoop("restore-files");
        environment.getTransport().setHandler(this);
    }

    void sendOffer(NodeEndpoint node, int jobId, int[] shards) {
        environment.getTransport().registerEndpoint(node);
        environment
                .getTransport()
                .sendMessage(node.name(), new RestoreOffer(jobId, 0, new JobProgress(List.of(checkpoint), 0), shards));
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        if (message instanceof RestoreStatus status) {
            listener.handleStatus(senderName, status);
        } else if (message instanceof RestoreFailure failure) {
            listener.handleReadFailure(senderName, failure.reason());
        } else if (message instanceof SnapshotRequest request) {
            List<SnapshotSummary> snapshots = request.queries().stream()
                    .map(query -> new SnapshotSummary(
                            query.shard(), checkpoint, Long.MIN_VALUE, runs.describeRuns(query.shard(), checkpoint)))
                    .toList();
            environment
                    .getTransport()
                    .sendMessage(
                            senderName,
                            new SnapshotResponse(
                                    request.jobId(), request.requestId(), JobProgress.NONE, snapshots, true));
        } else if (message instanceof RunRequest request) {
            fileLoop.execute(() -> {
                try {
                    environment.getTransport().sendMessage(senderName, answerRequest(senderName, request));
                } catch (IOException | StartupException exception) {
                    listener.handleFailure(exception);
                }
            });
        }
    }

    private Message answerRequest(String nodeName, RunRequest request) throws IOException {
        if (request.format().version() < runs.storeFormatVersion()) {
            throw new StartupException("The savepoint has store_format_version=%d, but %s reads only up to %d"
                    .formatted(
                            runs.storeFormatVersion(),
                            nodeName,
                            request.format().version()));
        }
        if (source.storage() instanceof SavepointBucket bucket) {
            return createRedirect(bucket, request);
        }
        List<RunPage> pages = cursorsByNode
                .computeIfAbsent(nodeName, name -> new RestoreCursor())
                .readPages(
                        request.queries(),
                        query -> source.openRun(ShardReplica.getIndex(query.shard()), query.runId()));
        listener.recordBytes(pages.stream().mapToLong(RunPage::countBytes).sum());
        return new RunResponse(request.requestId(), request.purpose(), pages);
    }

    private RunRedirect createRedirect(SavepointBucket bucket, RunRequest request) throws IOException {
        List<RunObject> objects = new ArrayList<>();
        for (RunQuery query :
                request.queries().stream().limit(MAX_REDIRECTED_QUERY_COUNT).toList()) {
            int shard = ShardReplica.getIndex(query.shard());
            SavedRun run = runs.getRun(shard, query.runId());
            objects.add(new RunObject(query, bucket.getRunName(shard, run).key(), run.fileBytes()));
        }
        return new RunRedirect(
                ShardReplica.getJobId(request.queries().get(0).shard()),
                request.requestId(),
                JobProgress.NONE,
                request.purpose(),
                bucket.getPrefix().bucket(),
                objects,
                source.key().bytes());
    }

    @Override
    public void close() throws IOException {
        environment.close();
        for (RestoreCursor cursor : cursorsByNode.values()) {
            cursor.close();
        }
    }
}
