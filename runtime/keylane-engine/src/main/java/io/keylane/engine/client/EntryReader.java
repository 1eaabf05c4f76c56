package io.keylane.engine.client;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.StorageMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Reads single entries, in one request per node and flush. Thread ownership: the client's loop. */
final class EntryReader {
    private static final int MAX_REQUEST_BYTES = 256 << 10;

    /** The latency of one in this many reads is recorded. */
    private static final int LATENCY_SAMPLE_INTERVAL = 61;

    private static final int BATCH_SIZE = 128;

    private final ClientContext context;
    private final ReplicaSelector selector;
    private final ClientMeters meters;
    private final RequestTable<StateClient.Read> table;
    private final ArrayDeque<StateClient.Read> waitingReads = new ArrayDeque<>();
    private final EntryCursor cursor = new EntryCursor();
    private final long[] readIds = new long[BATCH_SIZE];
    private final int[] cellOffsets = new int[BATCH_SIZE];
    private final int[] cellLengths = new int[BATCH_SIZE];

    /** Consumes the loads that only serve as prefetches. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    private CheckpointId floor;
    private long startedReadCount;
    private long completedReadCount;
    private boolean isWaitingForSlots;
    private boolean isClosed;

    EntryReader(ClientContext context, ReplicaSelector selector, ClientMeters meters, CheckpointId floor) {
        this.context = context;
        this.selector = selector;
        this.meters = meters;
        this.floor = floor;
        this.table = new RequestTable<>(context, selector, context.settings().maxReadsInFlight(), new BatchSender());
    }

    void raiseFloor(CheckpointId newFloor) {
        if (newFloor.isAfter(floor)) {
            floor = newFloor;
        }
    }

    void queueRead(StateClient.Read read) {
        waitingReads.addLast(read);
    }

    void flushReads() {
        if (!waitingReads.isEmpty() && !isClosed) {
            long nowNanos = context.loop().getNanos();
            startWaitingReads(nowNanos);
            table.flushRequests(nowNanos);
        }
    }

    void handleResponse(StorageMessage.ReadResponse response) {
        long nowNanos = context.loop().getNanos();
        ByteReader results = new ByteReader(response.results());
        while (results.getRemainingBytes() > 0 && !isClosed) {
            if (response.status() == StorageMessage.Status.OK) {
                completeBatch(results, nowNanos);
            } else {
                table.handleRefusal(results.readVarLong(), nowNanos);
            }
        }
        if (!isClosed) {
            // Callbacks may have run for long, and a read's timeout starts when it is sent.
            nowNanos = context.loop().getNanos();
            if (isWaitingForSlots) {
                startWaitingReads(nowNanos);
            }
            table.flushRequests(nowNanos);
        }
    }

    void close() {
        isClosed = true;
        table.cancelTimer();
    }

    private void startWaitingReads(long nowNanos) {
        while (!waitingReads.isEmpty() && !table.isFull()) {
            StateClient.Read read = waitingReads.removeFirst();
            table.startRequest(read.getShard(), read, nowNanos);
            startedReadCount++;
        }
        isWaitingForSlots = !waitingReads.isEmpty();
    }

    /** Completes the next reads in several passes, so that their accesses to slots and requests overlap. */
    private void completeBatch(ByteReader results, long nowNanos) {
        int resultCount = 0;
        for (; resultCount < BATCH_SIZE && results.getRemainingBytes() > 0; resultCount++) {
            readIds[resultCount] = results.readVarLong();
            cursor.readCell(results);
            cellOffsets[resultCount] = cursor.getCellOffset();
            cellLengths[resultCount] = cursor.getCellLength();
        }
        int bits = 0;
        for (int index = 0; index < resultCount; index++) {
            StateClient.Read read = table.findRequest(readIds[index]);
            bits += read == null ? 0 : read.getShard();
        }
        prefetchSink += bits;
        for (int index = 0; index < resultCount && !isClosed; index++) {
            StateClient.Read read = table.completeRequest(readIds[index], nowNanos);
            if (read != null) {
                if (completedReadCount++ % LATENCY_SAMPLE_INTERVAL == 0) {
                    meters.recordReadLatency(table.getLastLatencyNanos());
                }
                read.handleCell(results.getArray(), cellOffsets[index], cellLengths[index]);
            }
        }
    }

    private final class BatchSender implements RequestTable.Sender<StateClient.Read> {
        private final List<ByteWriter> batchesByNodeId = new ArrayList<>();

        @Override
        public void sendRequest(int nodeId, long requestId, StateClient.Read read) {
            while (batchesByNodeId.size() <= nodeId) {
                batchesByNodeId.add(new ByteWriter());
            }
            ByteWriter batch = batchesByNodeId.get(nodeId);
            byte[] key = read.getKey();
            batch.writeVarLong(requestId);
            batch.writeVarLong(read.getShard());
            batch.writeSizedBytes(key, 0, key.length);
            if (batch.getSize() >= MAX_REQUEST_BYTES) {
                sendBatch(nodeId);
            }
        }

        @Override
        public void flushRequests() {
            for (int nodeId = 0; nodeId < batchesByNodeId.size(); nodeId++) {
                sendBatch(nodeId);
            }
            meters.updateReadCounts(
                    table.getRequestCount(), startedReadCount, table.getHedgeCount(), table.getRetryCount());
        }

        private void sendBatch(int nodeId) {
            ByteWriter batch = batchesByNodeId.get(nodeId);
            if (batch.getSize() > 0) {
                var request = new StorageMessage.ReadRequest(context.client(), floor, batch.toByteArray());
                context.transport().sendMessage(selector.getNode(nodeId).getName(), request);
                batch.truncate(0);
            }
        }
    }
}
