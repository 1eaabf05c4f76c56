package io.keylane.storage.read;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.ReadBatch;
import io.keylane.store.StoreException;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the keys of several tasks with one call of the store, whose cost per key falls with the size of a batch.
 *
 * <p>Thread ownership: one reader.
 */
final class KeyReadBatch {
    private static final int MAX_RETAINED_BYTES = 256 << 10;

    private final StorageContext context;
    private final ReadResponder responder;
    private final List<KeyReadTask> tasks = new ArrayList<>();
    private final long[] storeShards;
    private final int[] keyOffsets;
    private final int[] keyLengths;
    private ByteWriter keys = new ByteWriter();
    private ByteWriter cells = new ByteWriter();
    private int keyCount;

    KeyReadBatch(StorageContext context, ReadResponder responder, int maxKeyCount) {
        this.context = context;
        this.responder = responder;
        storeShards = new long[maxKeyCount];
        keyOffsets = new int[maxKeyCount];
        keyLengths = new int[maxKeyCount];
    }

    void addTask(KeyReadTask task) {
        KeyReads source = task.getReads();
        int count = source.count;
        int start = source.keyOffsets[0];
        int end = source.keyOffsets[count - 1] + source.keyLengths[count - 1];
        for (int index = 0; index < count; index++) {
            keyOffsets[keyCount + index] = source.keyOffsets[index] - start + keys.getSize();
        }
        keys.writeBytes(source.keyBytes, start, end - start);
        task.copyStoreShards(storeShards, keyCount);
        System.arraycopy(source.keyLengths, 0, keyLengths, keyCount, count);
        keyCount += count;
        tasks.add(task);
    }

    /** Gives each task the cells of its keys, as far as one response's bytes reach, and then forgets the tasks. */
    void readCells() {
        if (keyCount > 0 && responder.hasResultBudget()) {
            int remainingCount = tryReadCells();
            ByteReader reader = new ByteReader(cells.getArray(), 0, cells.getSize());
            for (KeyReadTask task : tasks) {
                remainingCount -= task.acceptCells(reader, remainingCount);
            }
        }
        tasks.clear();
        keyCount = 0;
        keys = resetWriter(keys);
        cells = resetWriter(cells);
    }

    /** Returns the number of keys that were read. After corruption, each task finds out whether it is affected. */
    private int tryReadCells() {
        ReadBatch batch = new ReadBatch(keyCount, storeShards, keys.getArray(), keyOffsets, keyLengths, true);
        try {
            return context.getStore()
                    .readCells(batch, 0, context.getSettings().reads().responseBytes(), cells);
        } catch (StoreException exception) {
            context.recordCorruption(exception);
            return 0;
        }
    }

    private static ByteWriter resetWriter(ByteWriter writer) {
        writer.truncate(0);
        return writer.getArray().length > MAX_RETAINED_BYTES ? new ByteWriter() : writer;
    }
}
