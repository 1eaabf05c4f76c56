package io.keylane.stateclient;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.StorageMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads single entries, in one request per node and flush. Thread ownership: the client's loop. */
final class EntryReader {
    private static final int MAX_REQUEST_BYTES = 256 << 10;

    private static final int BATCH_SIZE = 128;

    private final ClientContext context;
    private final ReplicaSelector selector;
    private final boolean isShared;
    private final LargeEntryReader largeEntryReader;
    private final RequestTable<StateClient.Read> table;

    private final ResponseUrgency urgency;
    private final EntryCursor cursor = new EntryCursor();
    private final long[] readIds = new long[BATCH_SIZE];
    private final int[] cellOffsets = new int[BATCH_SIZE];
    private final int[] cellLengths = new int[BATCH_SIZE];

    /** Consumes the loads that only serve as prefetches. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    private CheckpointId floor;
    private boolean isFlushScheduled;
    private boolean isClosed;

    EntryReader(
            ClientContext context,
            ReplicaSelector selector,
            LargeEntryReader largeEntryReader,
            int taskCount,
            CheckpointId floor) {
        this.largeEntryReader = largeEntryReader;
        this.context = context;
        this.selector = selector;
        this.isShared = taskCount > 1;
        this.floor = floor;
        this.urgency = new ResponseUrgency(context.loop());
        this.table = new RequestTable<>(
                context,
                selector,
                Math.multiplyExact(taskCount, context.settings().maxReadsInFlight()),
                new BatchSender());
    }

    /** A replica may answer from any later checkpoint anyway, so the highest floor of all tasks suits each. */
    void raiseFloor(CheckpointId newFloor) {
        if (newFloor.isAfter(floor)) {
            floor = newFloor;
        }
    }

    long getNanos() {
        return context.loop().getNanos();
    }

    /** Adds a read to the next request for its node. A flush must follow. */
    void startRead(StateClient.Read read, RemoteStateClient client, long nowNanos) {
        urgency.countRead(read, 1);
        table.startRequest(read.getShard(), read, client, nowNanos);
    }

    void addWaitingTasks(int count) {
        urgency.addWaitingTasks(count);
        urgency.updateUrgency(table);
    }

    boolean isResponseUrgent() {
        return urgency.isUrgent();
    }

    /** Sends the started reads. If tasks share this reader, those whose rounds are queued add their reads first. */
    void requestFlush() {
        if (!isShared) {
            flushRequests();
        } else if (!isFlushScheduled) {
            isFlushScheduled = true;
            context.loop().execute(this::flushRequests);
        }
    }

    void handleSessionReset(String nodeName) {
        table.handleSessionReset(nodeName);
    }

    void handleResponse(StorageMessage.ReadResponse response, long arrivalNanos) {
        long nowNanos = context.loop().getNanos();
        if (response.isStateOnDevice()) {
            selector.markStateOnDevice();
        }
        ByteReader results = new ByteReader(response.results());
        while (results.getRemainingBytes() > 0 && !isClosed) {
            if (response.status() == StorageMessage.Status.OK) {
                completeBatch(results, arrivalNanos, nowNanos);
            } else if (response.status() == StorageMessage.Status.TOO_LARGE) {
                readLargeEntry(results.readVarLong(), results.readVarInt(), nowNanos);
            } else {
                table.handleRefusal(results.readVarLong(), nowNanos);
            }
        }
        requestFlush();
    }

    void close() {
        isClosed = true;
        table.cancelTimer();
    }

    private void flushRequests() {
        isFlushScheduled = false;
        if (!isClosed) {
            table.flushRequests(getNanos());
        }
    }

    private StateClient.@Nullable Read completeRead(long readId, long arrivalNanos) {
        StateClient.Read read = table.completeRequest(readId, arrivalNanos);
        if (read != null) {
            urgency.countRead(read, -1);
        }
        return read;
    }

    private void readLargeEntry(long readId, int cellBytes, long nowNanos) {
        StateClient.Read read = completeRead(readId, nowNanos);
        if (read == null) {
            return;
        }
        RemoteStateClient client = table.getLastClient();
        long startNanos = nowNanos - table.getLastLatencyNanos();
        largeEntryReader.readEntry(new LargeEntryReader.Request(read, floor, cellBytes, (array, offset, length) -> {
            if (client.completeRead(getNanos() - startNanos, getNanos())) {
                read.handleCell(array, offset, length);
            }
            requestFlush();
        }));
    }

    /** Completes the next reads in several passes, so that their accesses to slots and requests overlap. */
    private void completeBatch(ByteReader results, long arrivalNanos, long nowNanos) {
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
            StateClient.Read read = completeRead(readIds[index], arrivalNanos);
            if (read != null && table.getLastClient().completeRead(table.getLastLatencyNanos(), nowNanos)) {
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
            urgency.updateUrgency(table);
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
