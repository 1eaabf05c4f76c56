package io.keylane.engine.routing;

import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.epoch.Epoch;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.keyed.Invocation;
import io.keylane.engine.keyed.KeyedOperator;
import io.keylane.engine.keyed.OperatorException;
import io.keylane.engine.keyed.OperatorKey;
import io.keylane.engine.keyed.TimerDispatcher;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.message.ExchangeMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Passes each keyed record to the task that owns its key: directly if that is this task, otherwise in a chunk. */
public final class RecordRouter {
    /** A local record is serialized only this often, to estimate the memory of pending records. */
    private static final int SIZE_SAMPLE_INTERVAL = 64;

    /** The input of one keyed operator. */
    public static final class Route {
        private final int index;
        private final KeyedOperator operator;
        private int recordsUntilSample;
        private int estimatedRecordBytes;

        private Route(int index, KeyedOperator operator) {
            this.index = index;
            this.operator = operator;
        }
    }

    private final int taskIndex;
    private final int[] keyGroupOwners;
    private final TimerDispatcher timerDispatcher;
    private final PrefetchWindow window;
    private final List<Route> routes = new ArrayList<>();
    private final ByteWriter[] chunkWriters;
    private final long[] recordCountsByKeyGroup;
    private final ChunkRecordEncoder encoder = new ChunkRecordEncoder();
    private final boolean hasOrigins;

    private final int[] chunkRecordCounts;
    private long bufferedBytes;

    public RecordRouter(
            int taskIndex,
            int[] keyGroupOwners,
            TimerDispatcher timerDispatcher,
            PrefetchWindow window,
            boolean hasOrigins) {
        this.hasOrigins = hasOrigins;
        this.window = window;
        this.taskIndex = taskIndex;
        this.keyGroupOwners = keyGroupOwners;
        this.timerDispatcher = timerDispatcher;
        recordCountsByKeyGroup = new long[keyGroupOwners.length];
        chunkWriters = new ByteWriter[Arrays.stream(keyGroupOwners).max().orElseThrow() + 1];
        chunkRecordCounts = new int[chunkWriters.length];
        Arrays.setAll(chunkWriters, task -> new ByteWriter(0));
    }

    public Route addOperator(KeyedOperator operator) {
        Route route = new Route(routes.size(), operator);
        routes.add(route);
        timerDispatcher.addOperator(operator);
        return route;
    }

    public void addForeignOperator(int operatorId) {
        timerDispatcher.addForeignOperator(operatorId);
    }

    public void routeRecord(Route route, Object record, Epoch epoch, int partition, long offset) {
        Operation.Process<Object, Object, Object> operation = route.operator.getOperation();
        Object key = encoder.encodeKey(operation, record);
        int keyHash = encoder.getKeyHash();
        int owner = keyGroupOwners[keyHash % keyGroupOwners.length];
        if (owner != taskIndex) {
            encoder.encodeRecord(operation, record);
            ByteWriter chunk = chunkWriters[owner];
            int oldSize = chunk.getSize();
            encoder.writeToChunk(chunk, route.index, partition, offset);
            chunkRecordCounts[owner]++;
            bufferedBytes += PendingBytes.countRecords(1, chunk.getSize() - oldSize);
            return;
        }
        byte[] keyBytes = encoder.copyKey();
        Object input = record;
        boolean needsCopy = !operation.recordSerializer().isImmutable();
        if (needsCopy || --route.recordsUntilSample <= 0) {
            int recordLength = encoder.encodeRecord(operation, record);
            route.recordsUntilSample = SIZE_SAMPLE_INTERVAL;
            route.estimatedRecordBytes = Math.max(recordLength, route.estimatedRecordBytes / 8 * 7);
            if (needsCopy) {
                input = operation.recordSerializer().read(encoder.readRecord());
            }
        }
        OperatorKey operatorKey = new OperatorKey(route.operator, keyBytes, keyHash, keyGroupOwners.length);
        recordCountsByKeyGroup[keyHash % keyGroupOwners.length]++;
        window.addRecord(
                new Invocation(
                        operatorKey,
                        epoch,
                        input,
                        partition,
                        offset,
                        Invocation.NO_SENDER,
                        keyBytes.length + route.estimatedRecordBytes),
                operation.keySerializer().isImmutable()
                        ? key
                        : operation.keySerializer().fromBytes(keyBytes));
    }

    /** Admits the next record of a chunk from the exchange. */
    void admitRecord(ByteReader chunk, Epoch epoch, int senderIndex) {
        int start = chunk.getPosition();
        KeyedOperator operator = routes.get(chunk.readVarInt()).operator;
        Operation.Process<Object, Object, Object> operation = operator.getOperation();
        byte[] keyBytes = chunk.readSizedBytes();
        int partition = chunk.readVarInt() - 1;
        long offset = chunk.readVarLong() - 1;
        int recordLength = chunk.readVarInt();
        int recordOffset = chunk.skipBytes(recordLength);
        byte[] origin = hasOrigins ? chunk.readSizedBytes() : null;
        Object key;
        Object input;
        try {
            key = operation.keySerializer().read(new ByteReader(keyBytes));
            input = operation.recordSerializer().read(new ByteReader(chunk.getArray(), recordOffset, recordLength));
        } catch (RuntimeException exception) {
            throw new OperatorException(operation.name(), operator.locateRecord(partition, offset), exception);
        }
        int keyHash = KeyGroups.hashKey(keyBytes, 0, keyBytes.length);
        OperatorKey operatorKey = new OperatorKey(operator, keyBytes, keyHash, keyGroupOwners.length);
        recordCountsByKeyGroup[keyHash % keyGroupOwners.length]++;
        Invocation invocation =
                new Invocation(operatorKey, epoch, input, partition, offset, senderIndex, chunk.getPosition() - start);
        invocation.setOrigin(origin);
        window.addRecord(invocation, key);
    }

    public long getRecordCount(int keyGroup) {
        return recordCountsByKeyGroup[keyGroup];
    }

    /** Returns the {@link PendingBytes} of the chunks that have not been taken. */
    public long getBufferedBytes() {
        return bufferedBytes;
    }

    /** All records since the last call must belong to {@code flowIndex}. */
    public List<ExchangeMessage.RecordChunk> takeChunks(long epoch, int flowIndex) {
        List<ExchangeMessage.RecordChunk> chunks = new ArrayList<>();
        for (int task = 0; bufferedBytes > 0; task++) {
            ByteWriter writer = chunkWriters[task];
            if (writer.getSize() > 0) {
                var chunk = new ExchangeMessage.RecordChunk(
                        task, epoch, writer.toByteArray(), chunkRecordCounts[task], flowIndex);
                chunks.add(chunk);
                bufferedBytes -= PendingBytes.countChunk(chunk);
                chunkRecordCounts[task] = 0;
                writer.truncate(0);
            }
        }
        return chunks;
    }
}
