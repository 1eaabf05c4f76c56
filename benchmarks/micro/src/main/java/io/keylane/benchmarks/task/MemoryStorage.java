package io.keylane.benchmarks.task;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.Transport;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/** Answers the reads of all storage nodes after a fixed delay. It identifies a key by its hash, and has no object per entry. */
final class MemoryStorage implements Transport {
    private static final long LATENCY_NANOS = 6_000_000;
    private static final byte TIMER_PREFIX = StorageKeys.getTimerUpperBound(0)[0];
    private static final XXHash64 HASH = XXHashFactory.fastestJavaInstance().hash64();

    private final EventLoop loop;
    private final ThreadCost cost;
    private final Map<Integer, SortedSet<byte[]>> timersByShard = new HashMap<>();
    private final Consumer<StorageMessage> responseHandler;
    private final Long2IntOpenHashMap offsetsByHash = new Long2IntOpenHashMap(1 << 23);
    /** Cells with a length prefix. The absent cell is at offset 0. */
    private final ByteWriter cells = new ByteWriter(256 << 20);

    MemoryStorage(EventLoop loop, ThreadCost cost, Consumer<StorageMessage> responseHandler) {
        this.loop = loop;
        this.cost = cost;
        this.responseHandler = responseHandler;
        cells.writeVarLong(1);
        Entries.writeAbsentCell(cells);
    }

    void applyEntries(int shard, byte[] entries) {
        EntryCursor entry = new EntryCursor();
        for (ByteReader reader = new ByteReader(entries); reader.getRemainingBytes() > 0; ) {
            entry.readEntry(reader);
            if (entries[entry.getKeyOffset()] == TIMER_PREFIX) {
                byte[] key = Arrays.copyOfRange(entries, entry.getKeyOffset(), entry.getCellOffset());
                if (entry.isPresent()) {
                    getTimers(shard).add(key);
                } else {
                    getTimers(shard).remove(key);
                }
                continue;
            }
            offsetsByHash.put(HASH.hash(entries, entry.getKeyOffset(), entry.getKeyLength(), 0), cells.getSize());
            cells.writeSizedBytes(entries, entry.getCellOffset(), entry.getCellLength());
        }
    }

    @Override
    public void sendMessage(String nodeName, Message message) {
        cost.runExcluded(() -> {
            StorageMessage response = message instanceof StorageMessage.ReadRequest request
                    ? answerReads(request)
                    : answerScan((StorageMessage.ScanRequest) message);
            loop.schedule(LATENCY_NANOS, () -> responseHandler.accept(response));
        });
    }

    private StorageMessage answerReads(StorageMessage.ReadRequest request) {
        ByteWriter results = new ByteWriter(2 * request.reads().length);
        ByteReader cell = new ByteReader(cells.getArray());
        for (ByteReader reads = new ByteReader(request.reads()); reads.getRemainingBytes() > 0; ) {
            results.writeVarLong(reads.readVarLong());
            reads.readVarInt(); // The shard.
            int keyLength = reads.readVarInt();
            int offset = offsetsByHash.get(HASH.hash(request.reads(), reads.skipBytes(keyLength), keyLength, 0));
            int cellLength = cell.reset(cells.getArray(), offset, cells.getSize() - offset)
                    .readVarInt();
            results.writeBytes(cells.getArray(), cell.getPosition(), cellLength);
        }
        return new StorageMessage.ReadResponse(
                request.client(), StorageMessage.Status.OK, results.toByteArray(), false);
    }

    private StorageMessage answerScan(StorageMessage.ScanRequest request) {
        ByteWriter entries = new ByteWriter();
        Iterator<byte[]> keys = getTimers(request.shard())
                .subSet(request.fromKey(), request.toKey())
                .iterator();
        for (int count = 0; count < request.maxEntryCount() && keys.hasNext(); count++) {
            byte[] key = keys.next();
            Entries.writeKey(entries, key, 0, key.length);
            Entries.writeCell(entries, key, 0, 0, State.NO_EXPIRY);
        }
        return new StorageMessage.ScanResponse(
                request.client(),
                request.requestId(),
                StorageMessage.Status.OK,
                entries.toByteArray(),
                !keys.hasNext());
    }

    /** The job scans only for timers. */
    private SortedSet<byte[]> getTimers(int shard) {
        return timersByShard.computeIfAbsent(shard, unused -> new TreeSet<>(Arrays::compareUnsigned));
    }

    @Override
    public void setHandler(MessageHandler handler) {}

    @Override
    public void registerEndpoint(NodeEndpoint endpoint) {}

    @Override
    public long getBacklogBytes(String nodeName, TrafficClass trafficClass) {
        return 0;
    }

    @Override
    public boolean isConnected(String nodeName, TrafficClass trafficClass) {
        return true;
    }
}
