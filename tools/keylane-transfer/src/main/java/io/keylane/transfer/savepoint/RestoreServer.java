package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterAccess;
import io.keylane.node.ClientEnvironment;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.RestoreOffer;
import io.keylane.protocol.message.RepairMessage.RestoreStatus;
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
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Answers storage nodes' requests for the runs of a savepoint, as a peer with snapshots at {@code checkpoint} would.
 *
 * <p>Thread ownership: a loop of its own reads the files. Any thread may call the other methods.
 */
final class RestoreServer implements MessageHandler, AutoCloseable {
    /** Receives the events of all servers of a restore, on any thread. */
    interface Listener {
        void handleStatus(String nodeName, RestoreStatus status);

        void recordBytes(long byteCount);

        void handleFailure(Throwable failure);
    }

    private record OpenFile(Path path, RunFile file) {}

    private final Path directory;
    private final SavepointRuns runs;
    private final CheckpointId checkpoint;
    private final Listener listener;
    private final ClientEnvironment environment;
    private final EventLoop fileLoop;

    /** A node copies one run at a time. */
    private final Map<String, OpenFile> openFilesByNode = new ConcurrentHashMap<>();

    RestoreServer(
            ClusterAccess access, Path directory, SavepointRuns runs, CheckpointId checkpoint, Listener listener) {
        this.directory = directory;
        this.runs = runs;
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
                    List<RunPage> pages = readPages(senderName, request);
                    environment
                            .getTransport()
                            .sendMessage(senderName, new RunResponse(request.requestId(), request.purpose(), pages));
                } catch (IOException | StartupException exception) {
                    listener.handleFailure(exception);
                }
            });
        }
    }

    private List<RunPage> readPages(String nodeName, RunRequest request) throws IOException {
        if (request.format().version() < runs.storeFormatVersion()) {
            throw new StartupException("The savepoint has store_format_version=%d, but %s reads only up to %d"
                    .formatted(
                            runs.storeFormatVersion(),
                            nodeName,
                            request.format().version()));
        }
        List<RunPage> pages = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < RunPage.MAX_BYTES && pages.size() < request.queries().size()) {
            RunPage page = readPage(nodeName, request.queries().get(pages.size()));
            pages.add(page);
            byteCount += page.countBytes();
        }
        listener.recordBytes(byteCount);
        return pages;
    }

    private RunPage readPage(String nodeName, RunQuery query) throws IOException {
        Path path = RunFile.getPath(directory, ShardReplica.getIndex(query.shard()), query.runId());
        OpenFile open = openFilesByNode.get(nodeName);
        if (open == null || !open.path.equals(path) || open.file.getNextPartIndex() > query.partIndex()) {
            if (open != null) {
                open.file.close();
            }
            open = new OpenFile(path, RunFile.openForReading(path, query.runId()));
            openFilesByNode.put(nodeName, open);
        }
        return open.file.readPage(query.partIndex());
    }

    @Override
    public void close() throws IOException {
        environment.close();
        for (OpenFile open : openFilesByNode.values()) {
            open.file.close();
        }
    }
}
