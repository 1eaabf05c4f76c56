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
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/** Answers the reads of all storage nodes with the delays of the latency profile {@code remote}. It identifies a key by its hash, and has no object per entry. */
final class MemoryStorage implements Transport {
    /** The reads of a request whose delays end in the same tick share a response. */
    private static final long TICK_NANOS = 2_000_000;

    private static final int USUAL_TICK_COUNT = 5;
    private static final int SLOW_TICK_COUNT = 27;
    private static final double SLOW_PROBABILITY = 0.012;
    private static final byte TIMER_PREFIX = StorageKeys.getTimerUpperBound(0)[0];
    private static final XXHash64 HASH = XXHashFactory.fastestJavaInstance().hash64();

    private final EventLoop loop;
    private final ThreadCost cost;
    private final SplittableRandom random = new SplittableRandom(0);
    private final Map<Integer, SortedSet<byte[]>> timersByShard = new HashMap<>();
    private final Consumer<StorageMessage> responseHandler;
    private final Long2IntOpenHashMap offsetsByHash = new Long2IntOpenHashMap(1 << 23);
    /** Cells with a length prefix. The absent cell is at offset 0. */
    private final ByteWriter cells = new ByteWriter(256 << 20);

    private long readCount;
    private long writeCount;

    MemoryStorage(EventLoop loop, ThreadCost cost, Consumer<StorageMessage> responseHandler) {
        this.loop = loop;
        this.cost = cost;
        this.responseHandler = responseHandler;
        cells.writeVarLong(1);
        Entries.writeAbsentCell(cells);
    }

    /** Includes hedges. */
    long getReadCount() {
        return readCount;
    }

    long getWriteCount() {
        return writeCount;
    }

    void applyEntries(int shard, byte[] entries) {
        EntryCursor entry = new EntryCursor();
        for (ByteReader reader = new ByteReader(entries); reader.getRemainingBytes() > 0; ) {
            entry.readEntry(reader);
            writeCount++;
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
            if (message instanceof StorageMessage.ReadRequest request) {
                answerReads(request);
            } else {
                scheduleResponse(drawTickCount(), answerScan((StorageMessage.ScanRequest) message));
            }
        });
    }

    private int drawTickCount() {
        return random.nextDouble() < SLOW_PROBABILITY ? SLOW_TICK_COUNT : random.nextInt(2, USUAL_TICK_COUNT + 1);
    }

    private void scheduleResponse(int tickCount, StorageMessage response) {
        loop.schedule(tickCount * TICK_NANOS, () -> responseHandler.accept(response));
    }

    private void answerReads(StorageMessage.ReadRequest request) {
        Map<Integer, ByteWriter> resultsByTickCount = new HashMap<>();
        ByteReader cell = new ByteReader(cells.getArray());
        for (ByteReader reads = new ByteReader(request.reads()); reads.getRemainingBytes() > 0; ) {
            ByteWriter results = resultsByTickCount.computeIfAbsent(drawTickCount(), unused -> new ByteWriter());
            readCount++;
            results.writeVarLong(reads.readVarLong());
            reads.readVarInt(); // The shard.
            int keyLength = reads.readVarInt();
            int offset = offsetsByHash.get(HASH.hash(request.reads(), reads.skipBytes(keyLength), keyLength, 0));
            int cellLength = cell.reset(cells.getArray(), offset, cells.getSize() - offset)
                    .readVarInt();
            results.writeBytes(cells.getArray(), cell.getPosition(), cellLength);
        }
        resultsByTickCount.forEach((tickCount, results) -> scheduleResponse(
                tickCount,
                new StorageMessage.ReadResponse(request.client(), StorageMessage.Status.OK, results.toByteArray())));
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
