package io.keylane.engine.chain;

import io.keylane.api.function.Timer;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.exchange.ExchangeReceiver;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.engine.task.TaskListener;
import io.keylane.protocol.message.ExchangeMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects the records of each epoch for one fragment, and delivers them in the order of their origins, followed by the
 * epoch's watermark. A sender gets its credit back when the fragment has finished the whole epoch.
 */
final class FragmentInput {
    private record ReceivedChunk(int senderIndex, byte[] records, long pendingBytes) {}

    /** The origin of a record within {@code chunk}. The record follows it. */
    private record SortKey(byte[] chunk, int fromOffset, int toOffset) implements Comparable<SortKey> {
        @Override
        public int compareTo(SortKey other) {
            return Arrays.compareUnsigned(chunk, fromOffset, toOffset, other.chunk, other.fromOffset, other.toOffset);
        }
    }

    /** The credit that is due once the fragment has finished {@code deliveredBytes} in total. */
    private record EpochCredit(long deliveredBytes, Map<Integer, Long> bytesBySender) {}

    private final int taskIndex;
    private final TaskListener listener;
    private final Map<Long, List<ReceivedChunk>> chunksByEpoch = new HashMap<>();
    private final ArrayDeque<EpochCredit> credits = new ArrayDeque<>();
    private long watermark = Long.MIN_VALUE;
    private long deliveredBytes;
    private long finishedBytes;
    private boolean isEnded;

    FragmentInput(int taskIndex, TaskListener listener) {
        this.taskIndex = taskIndex;
        this.listener = listener;
    }

    void addChunk(int senderIndex, ExchangeMessage.RecordChunk chunk) {
        chunksByEpoch
                .computeIfAbsent(chunk.epoch(), unused -> new ArrayList<>())
                .add(new ReceivedChunk(senderIndex, chunk.records(), PendingBytes.countChunk(chunk)));
    }

    void setWatermark(long newWatermark) {
        watermark = newWatermark;
    }

    /** Returns whether the fragment has received the watermark that ends bounded input. */
    boolean isEnded() {
        return isEnded;
    }

    void deliverEpoch(long epoch, ExchangeReceiver fragment) {
        List<ReceivedChunk> chunks = chunksByEpoch.remove(epoch);
        if (chunks != null) {
            deliverRecords(epoch, sortRecords(chunks), fragment);
            Map<Integer, Long> bytesBySender = new TreeMap<>();
            chunks.forEach(chunk -> bytesBySender.merge(chunk.senderIndex(), chunk.pendingBytes(), Long::sum));
            credits.addLast(new EpochCredit(deliveredBytes, bytesBySender));
        }
        isEnded |= WatermarkEncoding.decodeWatermark(watermark) == Timer.END_OF_INPUT_MILLIS;
        fragment.receiveWatermark(watermark);
        fragment.receiveBarrier(epoch);
    }

    void addFinishedBytes(long byteCount) {
        finishedBytes += byteCount;
        while (!credits.isEmpty() && credits.getFirst().deliveredBytes() <= finishedBytes) {
            credits.removeFirst()
                    .bytesBySender()
                    .forEach((senderIndex, creditBytes) -> listener.returnInputCredit(0, senderIndex, creditBytes));
        }
    }

    private static List<SortKey> sortRecords(List<ReceivedChunk> chunks) {
        List<SortKey> keys = new ArrayList<>();
        for (ReceivedChunk chunk : chunks) {
            for (ByteReader reader = new ByteReader(chunk.records()); reader.getRemainingBytes() > 0; ) {
                int originOffset = reader.skipBytes(reader.readVarInt());
                keys.add(new SortKey(chunk.records(), originOffset, reader.getPosition()));
                reader.skipBytes(reader.readVarInt());
            }
        }
        Collections.sort(keys);
        return keys;
    }

    /** Writes each record followed by its origin. */
    private void deliverRecords(long epoch, List<SortKey> keys, ExchangeReceiver fragment) {
        ByteWriter writer = new ByteWriter();
        ByteReader reader = new ByteReader(new byte[0]);
        int firstIndex = 0;
        for (int index = 0; index < keys.size(); index++) {
            SortKey key = keys.get(index);
            int recordLength = reader.reset(key.chunk(), key.toOffset(), key.chunk().length - key.toOffset())
                    .readVarInt();
            writer.writeBytes(key.chunk(), reader.getPosition(), recordLength);
            writer.writeSizedBytes(key.chunk(), key.fromOffset(), key.toOffset() - key.fromOffset());
            if (writer.getSize() >= FragmentRouter.MAX_CHUNK_BYTES || index == keys.size() - 1) {
                var chunk = new ExchangeMessage.RecordChunk(
                        taskIndex, epoch, writer.toByteArray(), index + 1 - firstIndex, 0);
                firstIndex = index + 1;
                deliveredBytes += PendingBytes.countChunk(chunk);
                fragment.receiveChunk(0, chunk);
                writer.truncate(0);
            }
        }
    }
}
