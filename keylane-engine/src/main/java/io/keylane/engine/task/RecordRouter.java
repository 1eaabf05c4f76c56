package io.keylane.engine.task;

import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.epoch.Epoch;
import io.keylane.engine.keyed.Invocation;
import io.keylane.engine.keyed.KeyedExecutor;
import io.keylane.engine.keyed.KeyedOperator;
import io.keylane.engine.keyed.OperatorException;
import io.keylane.engine.keyed.OperatorKey;
import io.keylane.engine.keyed.SizeLimits;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.message.ExchangeMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Passes each keyed record to the task that owns its key: directly if that is this task, otherwise in a chunk.
 *
 * <pre>
 * chunk: repeated (operator index, key length, key, partition, offset, record length, record)
 * </pre>
 */
final class RecordRouter {
    /** A local record is serialized only this often, to estimate the memory of pending records. */
    private static final int SIZE_SAMPLE_INTERVAL = 64;

    /** The input of one keyed operator. */
    static final class Route {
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
    private final KeyedExecutor executor;
    private final PrefetchWindow window;
    private final List<Route> routes = new ArrayList<>();
    private final ByteWriter[] chunkWriters;
    private final long[] recordCountsByKeyGroup;
    private final ByteWriter scratchWriter = new ByteWriter();
    private final ByteReader valueReader = new ByteReader(new byte[0]);
    private long bufferedBytes;

    RecordRouter(int taskIndex, int[] keyGroupOwners, KeyedExecutor executor, PrefetchWindow window) {
        this.window = window;
        this.taskIndex = taskIndex;
        this.keyGroupOwners = keyGroupOwners;
        this.executor = executor;
        recordCountsByKeyGroup = new long[keyGroupOwners.length];
        chunkWriters = new ByteWriter[Arrays.stream(keyGroupOwners).max().orElseThrow() + 1];
        Arrays.setAll(chunkWriters, task -> new ByteWriter(0));
    }

    Route addOperator(KeyedOperator operator) {
        Route route = new Route(routes.size(), operator);
        routes.add(route);
        executor.addOperator(operator);
        return route;
    }

    void routeRecord(Route route, Object record, Epoch epoch, int partition, long offset) {
        Operation.Process<Object, Object, Object> operation = route.operator.getOperation();
        Object key = Objects.requireNonNull(operation.keySelector().apply(record), "The key selector returned null");
        scratchWriter.truncate(0);
        operation.keySerializer().write(key, scratchWriter);
        int keyLength = scratchWriter.getSize();
        SizeLimits.checkKeySize("key", keyLength);
        int keyHash = KeyGroups.hashKey(scratchWriter.getArray(), 0, keyLength);
        int owner = keyGroupOwners[keyHash % keyGroupOwners.length];
        if (owner != taskIndex) {
            serializeRecord(route, record);
            appendToChunk(chunkWriters[owner], route, keyLength, partition, offset);
            return;
        }
        byte[] keyBytes = scratchWriter.toByteArray();
        Object input = record;
        boolean needsCopy = !operation.recordSerializer().isImmutable();
        if (needsCopy || --route.recordsUntilSample <= 0) {
            int recordLength = serializeRecord(route, record);
            route.recordsUntilSample = SIZE_SAMPLE_INTERVAL;
            route.estimatedRecordBytes = Math.max(recordLength, route.estimatedRecordBytes / 8 * 7);
            if (needsCopy) {
                input = operation
                        .recordSerializer()
                        .read(valueReader.reset(scratchWriter.getArray(), keyLength, recordLength));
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
                        keyLength + route.estimatedRecordBytes),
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
        int partition = chunk.readVarInt();
        long offset = chunk.readVarLong();
        int recordLength = chunk.readVarInt();
        int recordOffset = chunk.skipBytes(recordLength);
        Object key;
        Object input;
        try {
            key = operation.keySerializer().read(valueReader.reset(keyBytes, 0, keyBytes.length));
            input = operation.recordSerializer().read(valueReader.reset(chunk.getArray(), recordOffset, recordLength));
        } catch (RuntimeException exception) {
            throw new OperatorException(operation.name(), partition, offset, exception);
        }
        int keyHash = KeyGroups.hashKey(keyBytes, 0, keyBytes.length);
        OperatorKey operatorKey = new OperatorKey(operator, keyBytes, keyHash, keyGroupOwners.length);
        recordCountsByKeyGroup[keyHash % keyGroupOwners.length]++;
        window.addRecord(
                new Invocation(operatorKey, epoch, input, partition, offset, senderIndex, chunk.getPosition() - start),
                key);
    }

    long getRecordCount(int keyGroup) {
        return recordCountsByKeyGroup[keyGroup];
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    List<ExchangeMessage.RecordChunk> takeChunks(long epoch) {
        List<ExchangeMessage.RecordChunk> chunks = new ArrayList<>();
        for (int task = 0; bufferedBytes > 0; task++) {
            ByteWriter writer = chunkWriters[task];
            if (writer.getSize() > 0) {
                chunks.add(new ExchangeMessage.RecordChunk(task, epoch, writer.toByteArray()));
                bufferedBytes -= writer.getSize();
                writer.truncate(0);
            }
        }
        return chunks;
    }

    /** Appends the record to {@code scratchWriter}, after its key, and returns its length. */
    private int serializeRecord(Route route, Object record) {
        int start = scratchWriter.getSize();
        route.operator.getOperation().recordSerializer().write(record, scratchWriter);
        int recordLength = scratchWriter.getSize() - start;
        SizeLimits.checkValueSize("keyed record", recordLength);
        return recordLength;
    }

    private void appendToChunk(ByteWriter chunk, Route route, int keyLength, int partition, long offset) {
        int oldSize = chunk.getSize();
        chunk.writeVarLong(route.index);
        chunk.writeSizedBytes(scratchWriter.getArray(), 0, keyLength);
        chunk.writeVarLong(partition);
        chunk.writeVarLong(offset);
        chunk.writeSizedBytes(scratchWriter.getArray(), keyLength, scratchWriter.getSize() - keyLength);
        bufferedBytes += chunk.getSize() - oldSize;
    }
}
