package io.keylane.engine.task;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.PrefixDeletes;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Every committed version of every entry, so that a read can be answered as any replica might answer it. */
final class VersionedStorage {
    record Page(byte[] entries, boolean isLast) {}

    private static final byte[] ABSENT_CELL = {0};

    private static final class Shard {
        final NavigableMap<byte[], NavigableMap<Long, byte[]>> cells = new TreeMap<>(Arrays::compareUnsigned);
        final NavigableMap<Long, Long> watermarks = new TreeMap<>(Map.of(0L, Long.MIN_VALUE));
    }

    private final List<Shard> shards = new ArrayList<>();

    private long writeCount;

    VersionedStorage(int shardCount) {
        for (int shard = 0; shard < shardCount; shard++) {
            shards.add(new Shard());
        }
    }

    void applySegment(long epoch, long watermark, Segment segment) {
        Shard shard = shards.get(segment.shard());
        shard.watermarks.put(epoch, Math.max(watermark, getWatermark(segment.shard())));
        for (byte[] prefix : PrefixDeletes.listPrefixes(segment.entries())) {
            shard.cells
                    .subMap(prefix, StorageKeys.getPrefixEnd(prefix))
                    .values()
                    .forEach(versions -> versions.put(epoch, ABSENT_CELL));
        }
        byte[] entries = PrefixDeletes.selectOtherEntries(segment.entries());
        EntryCursor cursor = new EntryCursor();
        for (ByteReader reader = new ByteReader(entries); reader.getRemainingBytes() > 0; ) {
            cursor.readEntry(reader);
            writeCount++;
            byte[] key = copyRange(entries, cursor.getKeyOffset(), cursor.getKeyLength());
            shard.cells
                    .computeIfAbsent(key, unused -> new TreeMap<>())
                    .put(epoch, copyRange(entries, cursor.getCellOffset(), cursor.getCellLength()));
        }
    }

    long getWriteCount() {
        return writeCount;
    }

    long getWatermark(int shard) {
        return shards.get(shard).watermarks.lastEntry().getValue();
    }

    /** Returns the cell at {@code epoch}. If {@code isReclaimed}, one that is expired at that epoch is absent. */
    byte[] readCell(int shardIndex, byte[] key, long epoch, boolean isReclaimed) {
        Shard shard = shards.get(shardIndex);
        byte[] cell = findCell(shard.cells.getOrDefault(key, new TreeMap<>()), epoch);
        EntryCursor cursor = new EntryCursor();
        cursor.readCell(new ByteReader(cell));
        return isReclaimed && !cursor.isLive(shard.watermarks.floorEntry(epoch).getValue()) ? ABSENT_CELL : cell;
    }

    /** Scans as a {@code ScanRequest} does. {@code epochs} gives the version of each entry. */
    Page scanEntries(int shard, byte[] fromKey, byte[] toKey, int maxEntryCount, boolean isTail, LongSupplier epochs) {
        var cells = shards.get(shard).cells;
        var range = toKey.length == 0 ? cells.tailMap(fromKey, true) : cells.subMap(fromKey, true, toKey, false);
        TreeMap<byte[], byte[]> page = new TreeMap<>(Arrays::compareUnsigned);
        var remaining = (isTail ? range.descendingMap() : range).entrySet().iterator();
        while (remaining.hasNext() && page.size() < maxEntryCount) {
            var entry = remaining.next();
            byte[] cell = findCell(entry.getValue(), epochs.getAsLong());
            if (cell[0] != 0) {
                page.put(entry.getKey(), cell);
            }
        }
        ByteWriter writer = new ByteWriter();
        page.forEach((key, cell) -> {
            Entries.writeKey(writer, key, 0, key.length);
            writer.writeBytes(cell);
        });
        return new Page(writer.toByteArray(), !remaining.hasNext());
    }

    byte[] readLatestEntries(int shard) {
        return scanEntries(shard, new byte[0], new byte[0], Integer.MAX_VALUE, false, () -> Long.MAX_VALUE)
                .entries();
    }

    private static byte[] findCell(NavigableMap<Long, byte[]> versions, long epoch) {
        Map.Entry<Long, byte[]> version = versions.floorEntry(epoch);
        return version == null ? ABSENT_CELL : version.getValue();
    }

    private static byte[] copyRange(byte[] array, int offset, int length) {
        return Arrays.copyOfRange(array, offset, offset + length);
    }
}
