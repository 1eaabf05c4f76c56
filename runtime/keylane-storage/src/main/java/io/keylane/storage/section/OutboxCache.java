package io.keylane.storage.section;

import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.log.LogEntry;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The newest outboxes of the shards whose sections lanes have requested. The key is the log record, so an aborted epoch cannot pass for a committed one.
 *
 * <p>Thread ownership: the main loop.
 */
final class OutboxCache {
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private record Key(long sequenceNumber, int shard) {}

    private final long maxBytes;
    private final BitSet requestedShards = new BitSet();
    private final Map<Key, byte[]> outboxes = new LinkedHashMap<>();
    private long byteCount;

    OutboxCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void includeShard(int shard) {
        requestedShards.set(shard);
    }

    void addSegment(Segment segment, LogEntry entry) {
        if (!requestedShards.get(segment.shard()) || countBytes(segment.outbox()) > maxBytes) {
            return;
        }
        outboxes.put(new Key(entry.getSequenceNumber(), segment.shard()), segment.outbox());
        byteCount += countBytes(segment.outbox());
        for (Iterator<byte[]> oldest = outboxes.values().iterator(); byteCount > maxBytes; oldest.remove()) {
            byteCount -= countBytes(oldest.next());
        }
    }

    byte @Nullable [] findOutbox(int shard, LogEntry entry) {
        return outboxes.get(new Key(entry.getSequenceNumber(), shard));
    }

    void clear() {
        requestedShards.clear();
        outboxes.clear();
        byteCount = 0;
    }

    private static long countBytes(byte[] outbox) {
        return (long) ENTRY_OVERHEAD_BYTES + outbox.length;
    }
}
