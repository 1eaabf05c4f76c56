package io.keylane.engine.chain;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.stateclient.ReadBatch;
import io.keylane.stateclient.StateClient;
import java.util.Map;
import java.util.TreeMap;

/**
 * Reads the entry in which the first release stored the watermarks of a chained job's operators in each shard. Checkpoints
 * now hold them in their {@link EventTimeState}, so nothing writes that entry.
 *
 * <pre>
 * value: format version, repeated (operator id, watermark (signed))
 * </pre>
 */
public final class StoredFragmentWatermarks {
    private static final int FORMAT_VERSION = 1;

    private final Map<Integer, ByteReader> cellsByShard = new TreeMap<>();

    /** Reads the entry of each of {@code shards}, and then runs {@code onLoaded}. */
    void loadCells(int[] shards, StateClient client, Runnable onLoaded) {
        client.readEntries(new ReadBatch() {
            @Override
            public int getReadCount() {
                return shards.length;
            }

            @Override
            public int getShard(int readIndex) {
                return shards[readIndex];
            }

            @Override
            public byte[] getKey(int readIndex) {
                return StorageKeys.getFragmentWatermarkKey();
            }

            @Override
            public void handleCell(int readIndex, byte[] array, int offset, int length) {
                addCell(shards[readIndex], new ByteReader(array, offset, length));
                if (cellsByShard.size() == shards.length) {
                    onLoaded.run();
                }
            }
        });
        client.flushReads();
    }

    public void addCell(int shard, ByteReader cell) {
        cellsByShard.put(shard, cell);
    }

    /** Consumes the cells, and returns {@code state} with their watermarks. */
    public EventTimeState raiseWatermarks(EventTimeState state, StateCatalog catalog, long[] keyGroupWatermarks) {
        Map<Integer, long[]> watermarksByOperatorId = new TreeMap<>();
        long expiryLimit = state.expiryLimit();
        for (Map.Entry<Integer, ByteReader> cell : cellsByShard.entrySet()) {
            int shard = cell.getKey();
            for (ByteReader reader = openValue(cell.getValue()); reader.getRemainingBytes() > 0; ) {
                int operatorId = reader.readVarInt();
                long watermark = reader.readSignedVarLong();
                if (watermark > keyGroupWatermarks[shard]) {
                    watermarksByOperatorId.computeIfAbsent(operatorId, unused -> keyGroupWatermarks.clone())[shard] =
                            watermark;
                    expiryLimit = Math.max(expiryLimit, watermark);
                }
            }
        }
        EventTimeState raised =
                new EventTimeState(state.operators(), expiryLimit, state.reclaimProgress(), state.readTimes());
        for (Map.Entry<Integer, long[]> entry : watermarksByOperatorId.entrySet()) {
            raised = raised.raiseWatermarks(new EventTimeState.OperatorEntry(
                    catalog.schemas().get(entry.getKey()).operator(), EventTimeState.Kind.EFFECTIVE, entry.getValue()));
        }
        return raised;
    }

    /** Returns what follows the format version, or nothing if the cell is absent. */
    private static ByteReader openValue(ByteReader reader) {
        EntryCursor cell = new EntryCursor();
        cell.readCell(reader);
        if (!cell.isPresent()) {
            return new ByteReader(new byte[0]);
        }
        int version = reader.reset(reader.getArray(), cell.getValueOffset(), cell.getValueLength())
                .readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedBytesException(
                    "The fragment watermarks have version=%d, expected %d".formatted(version, FORMAT_VERSION));
        }
        return reader;
    }
}
