package io.keylane.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** Writes and reads a store with strings, in which each character is one byte. */
public final class StoreFixtures {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private StoreFixtures() {}

    /** Builds the entries of a segment. */
    public static final class Segment {
        private final ByteWriter writer = new ByteWriter();

        public Segment put(String key, String value) {
            return put(key, value, State.NO_EXPIRY);
        }

        public Segment put(String key, String value, long expiry) {
            Entries.writeKey(writer, toBytes(key), 0, key.length());
            Entries.writeCell(writer, toBytes(value), 0, value.length(), expiry);
            return this;
        }

        public Segment delete(String key) {
            Entries.writeKey(writer, toBytes(key), 0, key.length());
            Entries.writeAbsentCell(writer);
            return this;
        }

        public byte[] encode() {
            return writer.toByteArray();
        }
    }

    public static byte[] toBytes(String text) {
        return text.getBytes(ISO_8859_1);
    }

    /** Returns a position whose watermark equals its epoch. */
    public static ShardPosition createPosition(long epoch) {
        return new ShardPosition(new CheckpointId(1, epoch), epoch);
    }

    /** Returns the value that is live at the shard's watermark, or null. */
    public static String readValue(StateStore store, long shard, String key) {
        ByteWriter cells = new ByteWriter();
        byte[] keyBytes = toBytes("?" + key);
        store.readCells(new ReadBatch(1, new long[] {shard}, keyBytes, new int[] {1}, new int[] {key.length()}), cells);
        EntryCursor cursor = new EntryCursor();
        cursor.readCell(new ByteReader(cells.toByteArray()));
        return cursor.isLive(store.getPosition(shard).watermark()) ? decodeValue(cells, cursor) : null;
    }

    public static Map<String, String> scanShard(StateStore store, long shard) {
        return scanPages((range, page) -> store.scanEntries(shard, range, page), "", "", 100, store.getPosition(shard));
    }

    public static Map<String, String> scanSnapshot(ShardSnapshot snapshot) {
        return scanPages(snapshot::scanEntries, "", "", 100, snapshot.getPosition());
    }

    /** Returns the entries of all pages that are live at {@code position}, and checks their order and presence. */
    public static Map<String, String> scanPages(
            BiPredicate<ScanRange, ByteWriter> scanner,
            String fromKey,
            String toKey,
            int pageEntryCount,
            ShardPosition position) {
        Map<String, String> values = new LinkedHashMap<>();
        EntryCursor cursor = new EntryCursor();
        String lowerBound = fromKey;
        for (boolean isComplete = false; !isComplete; ) {
            ByteWriter page = new ByteWriter();
            isComplete =
                    scanner.test(new ScanRange(toBytes(lowerBound), toBytes(toKey), pageEntryCount, 1 << 16), page);
            for (ByteReader reader = new ByteReader(page.toByteArray()); reader.getRemainingBytes() > 0; ) {
                cursor.readEntry(reader);
                String key = new String(page.getArray(), cursor.getKeyOffset(), cursor.getKeyLength(), ISO_8859_1);
                if (key.compareTo(lowerBound) < 0 || !cursor.isPresent()) {
                    throw new AssertionError("Scan returned a tombstone or an unordered key=" + key);
                }
                if (cursor.isLive(position.watermark())) {
                    values.put(key, decodeValue(page, cursor));
                }
                lowerBound = key + "\0";
            }
        }
        return values;
    }

    public static void flushShard(StateStore store, long shard) {
        store.requestFlush();
        waitUntil(() -> store.getDurablePosition(shard).equals(store.getPosition(shard)));
    }

    public static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError("Condition is still false after timeout=" + TIMEOUT);
            }
            LockSupport.parkNanos(200_000);
        }
    }

    private static String decodeValue(ByteWriter source, EntryCursor cursor) {
        return new String(source.getArray(), cursor.getValueOffset(), cursor.getValueLength(), ISO_8859_1);
    }

    /** Adds entries as the released version's imports did, whose runs all get the same end. */
    public static void importEntries(StateStore store, long shard, byte[] entries) {
        store.applySegment(shard, ShardPosition.INITIAL, entries);
    }

    /** Ends {@link #importEntries}, and returns when the shards are durable. */
    public static void finishImport(StateStore store, Map<Long, ShardPosition> positions) {
        positions.forEach((shard, position) -> {
            store.applySegment(shard, position, new byte[0]);
            try (ShardSnapshot snapshot = store.openSnapshot(shard)) {
                snapshot.listRuns();
            }
        });
        store.finishImports(List.of());
    }

    public static ShardImport openImport(StateStore store, long shard, ShardSnapshot source) {
        return store.openImport(shard, source.getPosition(), source.listRuns());
    }

    /** Copies parts until the import is complete or has got {@code maxBytes}, and returns their size. */
    public static long copyParts(ShardSnapshot source, ShardImport target, long maxBytes) {
        long byteCount = 0;
        while (byteCount < maxBytes && !target.isComplete()) {
            List<RunQuery> queries = target.createQueries();
            if (!queries.isEmpty()) {
                RunPage page = source.readRun(queries.get(0), 1);
                target.acceptPage(queries.get(0), page);
                byteCount += page.countBytes();
            }
        }
        return byteCount;
    }

    /** Replaces {@code targetShard} with a copy of {@code sourceShard}, and returns the copied bytes. */
    public static long copyShard(StateStore source, long sourceShard, StateStore target, long targetShard) {
        try (ShardSnapshot snapshot = source.openSnapshot(sourceShard)) {
            ShardImport shardImport = openImport(target, targetShard, snapshot);
            long byteCount = copyParts(snapshot, shardImport, Long.MAX_VALUE);
            target.finishImports(List.of(shardImport));
            return byteCount;
        }
    }
}
