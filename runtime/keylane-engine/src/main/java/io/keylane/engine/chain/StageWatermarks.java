package io.keylane.engine.chain;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.state.State;
import io.keylane.engine.client.StateClient;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.ControlMessage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Stores the watermark of each stage in each shard. A checkpoint names only the last stage's. An earlier stage that
 * resumed from that would see expired state again, and reopen windows that have fired.
 *
 * <pre>
 * value: format version, repeated (operator id, watermark (signed))
 * </pre>
 *
 * It names operators, because their stages may differ between versions of a job.
 */
final class StageWatermarks {
    private static final int FORMAT_VERSION = 1;

    private final int[] shards;

    /** Indexed by stage. */
    private final int[][] operatorIds;

    /** Indexed by stage, then by key group. */
    private final long[][] watermarks;

    private final Map<Integer, ByteReader> storedCells = new HashMap<>();

    StageWatermarks(int taskIndex, ControlMessage.Assignment assignment, JobGraph graph) {
        int[] owners = assignment.keyGroupOwners();
        shards = IntStream.range(0, owners.length)
                .filter(shard -> owners[shard] == taskIndex)
                .toArray();
        operatorIds = new int[TaskFactory.countExchanges(graph) + 1][];
        Arrays.setAll(operatorIds, stage -> graph.getKeyedOperators(stage).stream()
                .mapToInt(node ->
                        assignment.catalog().getStateId(((Operation.Process<?, ?, ?>) node.operation()).name(), ""))
                .toArray());
        watermarks = new long[operatorIds.length][];
        Arrays.setAll(watermarks, stage -> assignment.keyGroupWatermarks().clone());
    }

    /** Reads the entry of each shard, and then runs {@code onLoaded}, which must call {@link #decodeWatermarks}. */
    void loadWatermarks(StateClient client, Runnable onLoaded) {
        for (int shard : shards) {
            client.readEntry(new StateClient.Read() {
                @Override
                public int getShard() {
                    return shard;
                }

                @Override
                public byte[] getKey() {
                    return StorageKeys.getStageWatermarkKey();
                }

                @Override
                public void handleCell(byte[] array, int offset, int length) {
                    storedCells.put(shard, new ByteReader(array, offset, length));
                    if (storedCells.size() == shards.length) {
                        onLoaded.run();
                    }
                }
            });
        }
        client.flushReads();
    }

    void decodeWatermarks() {
        for (int shard : shards) {
            Map<Integer, Long> stored = decodeCell(Objects.requireNonNull(storedCells.remove(shard)));
            long checkpointWatermark = watermarks[0][shard];
            for (int stage = watermarks.length - 2; stage > 0; stage--) {
                // Starting above an operator's own watermark would skip its timers.
                OptionalLong own = IntStream.of(operatorIds[stage])
                        .filter(stored::containsKey)
                        .mapToLong(stored::get)
                        .min();
                watermarks[stage][shard] = Math.max(checkpointWatermark, own.orElse(checkpointWatermark));
            }
        }
    }

    long[] getWatermarks(int stage) {
        return watermarks[stage].clone();
    }

    /** Appends the entry of {@code shard} if any of {@code stageWatermarks} is above the stored one. */
    void writeEntry(int shard, long[] stageWatermarks, ByteWriter entries) {
        boolean hasChanged = false;
        ByteWriter value = new ByteWriter();
        value.writeByte(FORMAT_VERSION);
        for (int stage = 1; stage < watermarks.length; stage++) {
            hasChanged |= stageWatermarks[stage] > watermarks[stage][shard];
            watermarks[stage][shard] = Math.max(watermarks[stage][shard], stageWatermarks[stage]);
            for (int operatorId : operatorIds[stage]) {
                value.writeVarLong(operatorId);
                value.writeSignedVarLong(watermarks[stage][shard]);
            }
        }
        if (hasChanged) {
            byte[] key = StorageKeys.getStageWatermarkKey();
            Entries.writeKey(entries, key, 0, key.length);
            Entries.writeCell(entries, value.getArray(), 0, value.getSize(), State.NO_EXPIRY);
        }
    }

    private static Map<Integer, Long> decodeCell(ByteReader reader) {
        Map<Integer, Long> stored = new HashMap<>();
        EntryCursor cell = new EntryCursor();
        cell.readCell(reader);
        if (cell.isPresent()) {
            int version = reader.reset(reader.getArray(), cell.getValueOffset(), cell.getValueLength())
                    .readByte();
            if (version != FORMAT_VERSION) {
                throw new MalformedBytesException(
                        "The stage watermarks have version=%d, expected %d".formatted(version, FORMAT_VERSION));
            }
            while (reader.getRemainingBytes() > 0) {
                stored.put(reader.readVarInt(), reader.readSignedVarLong());
            }
        }
        return stored;
    }
}
