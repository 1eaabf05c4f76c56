package io.keylane.stateclient;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.StorageMessage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Reads scan pages and outboxes for tasks, the publisher and tools. It retries on all replicas until a request succeeds.
 *
 * <p>Thread ownership: the context's loop. Each callback runs once, within {@link #handleResponse}.
 */
public final class PageReader {
    private record PageRequest(
            int shard, LongFunction<StorageMessage> messageFactory, Consumer<StorageMessage> callback) {}

    private final ClientContext context;
    private final ReplicaSelector selector;
    private final RequestTable<PageRequest> table;
    private final ArrayDeque<PageRequest> waitingRequests = new ArrayDeque<>();
    private boolean isClosed;

    /** The endpoints of {@code placement} must be registered with the transport. */
    public PageReader(ClientContext context, Placement placement) {
        this(context, new ReplicaSelector(context, placement));
    }

    PageReader(ClientContext context, ReplicaSelector selector) {
        this.context = context;
        this.selector = selector;
        this.table = new RequestTable<>(
                context,
                selector,
                context.settings().maxReadsInFlight(),
                (nodeId, requestId, request) -> context.transport()
                        .sendMessage(
                                selector.getNode(nodeId).getName(),
                                request.messageFactory().apply(requestId)));
    }

    /** Reads one page, with the parameters of {@link StorageMessage.ScanRequest}. */
    public void scanEntries(
            int shard,
            CheckpointId floor,
            boolean isPinned,
            byte[] fromKey,
            byte[] toKey,
            int maxEntryCount,
            StateClient.PageCallback callback) {
        scanEntries(shard, floor, isPinned, fromKey, toKey, maxEntryCount, 0, false, callback);
    }

    /** Reads one page that ends at {@code maxBytes}. */
    void scanEntries(
            int shard,
            CheckpointId floor,
            boolean isPinned,
            byte[] fromKey,
            byte[] toKey,
            int maxEntryCount,
            int maxBytes,
            boolean isTail,
            StateClient.PageCallback callback) {
        submitScan(
                shard,
                requestId -> new StorageMessage.ScanRequest(
                        context.client(),
                        requestId,
                        shard,
                        floor,
                        isPinned,
                        fromKey,
                        toKey,
                        maxEntryCount,
                        maxBytes,
                        isTail,
                        null),
                callback);
    }

    /** Reads one page of {@code search}, at {@code floor} or a later checkpoint. */
    public void searchKeys(
            int shard,
            CheckpointId floor,
            byte[] fromKey,
            byte[] toKey,
            int maxEntryCount,
            StorageMessage.KeySearch search,
            StateClient.PageCallback callback) {
        submitScan(
                shard,
                requestId -> new StorageMessage.ScanRequest(
                        context.client(),
                        requestId,
                        shard,
                        floor,
                        false,
                        fromKey,
                        toKey,
                        maxEntryCount,
                        0,
                        false,
                        search),
                callback);
    }

    private void submitScan(int shard, LongFunction<StorageMessage> messageFactory, StateClient.PageCallback callback) {
        submitRequest(new PageRequest(shard, messageFactory, response -> {
            var page = (StorageMessage.ScanResponse) response;
            callback.handlePage(page.entries(), page.isLast());
        }));
    }

    /** Reads one page, with the parameters of {@link StorageMessage.OutboxRequest}. It has only whole outboxes. */
    public void readOutboxes(
            int shard, long afterEpoch, CheckpointId through, Consumer<StorageMessage.OutboxResponse> callback) {
        readOutboxParts(shard, afterEpoch, through, new ArrayList<>(), callback);
    }

    /** Receives a scan or outbox response for the context's client, and ignores other messages. */
    public void handleResponse(StorageMessage response) {
        if (response instanceof StorageMessage.ScanResponse page) {
            handlePage(page.requestId(), page.status(), response);
        } else if (response instanceof StorageMessage.OutboxResponse page) {
            boolean isIntact = page.outboxes().stream().allMatch(StorageMessage.Outbox::isIntact);
            handlePage(page.requestId(), isIntact ? page.status() : StorageMessage.Status.UNAVAILABLE, response);
        }
    }

    public void handleDisconnect(String nodeName) {
        selector.handleDisconnect(nodeName);
    }

    public void handleSessionReset(String nodeName) {
        table.handleSessionReset(nodeName);
    }

    public void updatePlacement(Placement placement) {
        selector.updatePlacement(placement);
    }

    public void close() {
        isClosed = true;
        table.cancelTimer();
    }

    /** {@code parts} has the first parts of the outbox that follows {@code afterEpoch}. */
    private void readOutboxParts(
            int shard,
            long afterEpoch,
            CheckpointId through,
            List<byte[]> parts,
            Consumer<StorageMessage.OutboxResponse> callback) {
        int firstPartIndex = parts.size();
        submitRequest(new PageRequest(
                shard,
                requestId -> new StorageMessage.OutboxRequest(
                        context.client(), requestId, shard, afterEpoch, through, firstPartIndex),
                response -> {
                    var page = (StorageMessage.OutboxResponse) response;
                    List<StorageMessage.Outbox> outboxes = joinParts(parts, page.outboxes());
                    if (page.throughEpoch() == afterEpoch && !parts.isEmpty()) {
                        readOutboxParts(shard, afterEpoch, through, parts, callback);
                    } else {
                        callback.accept(new StorageMessage.OutboxResponse(
                                page.client(), page.requestId(), page.status(), page.throughEpoch(), outboxes));
                    }
                }));
    }

    /** Returns the outboxes that {@code received} completes, and leaves the parts of an incomplete one in {@code parts}. */
    private static List<StorageMessage.Outbox> joinParts(List<byte[]> parts, List<StorageMessage.Outbox> received) {
        List<StorageMessage.Outbox> outboxes = new ArrayList<>();
        for (StorageMessage.Outbox part : received) {
            if (part.partIndex() != parts.size()) {
                throw new IllegalStateException("The outbox of epoch=%d has partIndex=%d, expected %d"
                        .formatted(part.epoch(), part.partIndex(), parts.size()));
            }
            parts.add(part.bytes());
            if (!part.hasMoreParts()) {
                ByteBuffer bytes = ByteBuffer.allocate(
                        parts.stream().mapToInt(array -> array.length).sum());
                parts.forEach(bytes::put);
                parts.clear();
                outboxes.add(new StorageMessage.Outbox(part.epoch(), bytes.array()));
            }
        }
        return outboxes;
    }

    private void submitRequest(PageRequest request) {
        if (!isClosed) {
            waitingRequests.addLast(request);
            startWaitingRequests(context.loop().getNanos());
        }
    }

    private void handlePage(long requestId, StorageMessage.Status status, StorageMessage response) {
        if (isClosed) {
            return;
        }
        long nowNanos = context.loop().getNanos();
        PageRequest completedRequest = null;
        if (status == StorageMessage.Status.OK) {
            completedRequest = table.completeRequest(requestId, nowNanos);
        } else {
            table.handleRefusal(requestId, nowNanos);
        }
        startWaitingRequests(nowNanos);
        if (completedRequest != null) {
            completedRequest.callback().accept(response);
        }
    }

    private void startWaitingRequests(long nowNanos) {
        while (!waitingRequests.isEmpty() && !table.isFull()) {
            PageRequest request = waitingRequests.removeFirst();
            table.startRequest(request.shard(), request, nowNanos);
        }
        table.flushRequests(nowNanos);
    }
}
