package io.keylane.store.rocksdb;

import static io.keylane.store.rocksdb.RocksDbKeys.encodeKey;
import static io.keylane.store.rocksdb.RocksDbKeys.encodeMetadataKey;
import static io.keylane.store.rocksdb.RocksDbKeys.encodeShardStart;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.ReadBatch;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StateStore;
import io.keylane.store.StoreException;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;
import org.slf4j.LoggerFactory;

/**
 * All shards in one column family without a write-ahead log. A flush therefore persists a prefix of the write batches,
 * and each batch holds its shard's metadata. Changes hold this object's monitor.
 */
public final class RocksDbStateStore implements StateStore {
    private static final long SWEEP_INTERVAL_SECONDS = 60;
    private static final int SWEEP_PAGE_ENTRY_COUNT = 1024;
    private static final byte[] NO_KEY = {};

    private final Map<Long, ShardMetadata> shards = new ConcurrentHashMap<>();
    private final Object flushLock = new Object();
    private final ScheduledExecutorService background = Executors.newScheduledThreadPool(2);
    private final List<AutoCloseable> resources = new ArrayList<>();
    private final RocksDB database;
    private final WriteOptions writeOptions;
    private volatile Map<Long, ShardMetadata> durableShards = Map.of();

    private interface DatabaseAction {
        void run() throws RocksDBException;
    }

    /** {@code tuning} may change the options before the database opens. */
    public RocksDbStateStore(Path directory, long cacheBytes, MeterRegistry meters, Consumer<Options> tuning) {
        RocksDB.loadLibrary();
        LRUCache cache = new LRUCache(cacheBytes, -1, false, 0.5);
        BloomFilter filter = new BloomFilter(10);
        WriteBufferManager writeBuffers = new WriteBufferManager(cacheBytes / 2, cache);
        Options options = new Options()
                .setCreateIfMissing(true)
                .setWriteBufferManager(writeBuffers)
                .setWriteBufferSize(cacheBytes / 4)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setMaxBackgroundJobs(4)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(cache)
                        .setFilterPolicy(filter)
                        .setCacheIndexAndFilterBlocks(true)
                        .setCacheIndexAndFilterBlocksWithHighPriority(true));
        tuning.accept(options);
        writeOptions = new WriteOptions().setDisableWAL(true);
        try {
            database = RocksDB.open(options, Files.createDirectories(directory).toString());
        } catch (RocksDBException | IOException e) {
            throw translateFailure(e);
        }
        resources.addAll(List.of(database, writeOptions, options, writeBuffers, filter, cache));
        loadMetadata();
        meters.gauge("keylane.store.shards", shards, Map::size);
        runInBackground(this::deleteExpiredEntries, SWEEP_INTERVAL_SECONDS);
    }

    private void loadMetadata() {
        try (RocksIterator iterator = database.newIterator()) {
            for (iterator.seek(encodeShardStart(RocksDbKeys.METADATA_SHARD)); iterator.isValid(); iterator.next()) {
                shards.put(ByteBuffer.wrap(iterator.key()).getLong(Long.BYTES), ShardMetadata.decode(iterator.value()));
            }
            runAction(iterator::status);
        }
        durableShards = Map.copyOf(shards);
        for (long shard : durableShards.keySet()) {
            if (getPosition(shard).equals(ShardPosition.INITIAL)) {
                deleteShard(shard);
            }
        }
    }

    @Override
    public long[] listShards() {
        return shards.keySet().stream()
                .filter(shard -> !getPosition(shard).equals(ShardPosition.INITIAL))
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
    }

    @Override
    public ShardPosition getPosition(long shard) {
        return shards.getOrDefault(shard, ShardMetadata.INITIAL).position();
    }

    @Override
    public ShardPosition getDurablePosition(long shard) {
        return durableShards.getOrDefault(shard, ShardMetadata.INITIAL).position();
    }

    @Override
    public synchronized void applySegment(long shard, ShardPosition position, byte[] entries) {
        long minExpiry = shards.getOrDefault(shard, ShardMetadata.INITIAL).minExpiry();
        try (WriteBatch batch = new WriteBatch()) {
            EntryCursor cursor = new EntryCursor();
            for (ByteReader reader = new ByteReader(entries); reader.getRemainingBytes() > 0; ) {
                cursor.readEntry(reader);
                byte[] key = encodeKey(shard, entries, cursor.getKeyOffset(), cursor.getKeyLength());
                if (cursor.isPresent()) {
                    batch.put(key, Arrays.copyOfRange(entries, cursor.getCellOffset(), reader.getPosition()));
                    minExpiry = Math.min(minExpiry, cursor.getExpiry());
                } else {
                    batch.delete(key);
                }
            }
            ShardMetadata metadata = new ShardMetadata(position, minExpiry);
            batch.put(encodeMetadataKey(shard), metadata.encode());
            database.write(writeOptions, batch);
            shards.put(shard, metadata);
        } catch (RocksDBException e) {
            throw translateFailure(e);
        }
    }

    @Override
    public void requestFlush() {
        runInBackground(this::flush, 0);
    }

    private void flush() {
        synchronized (flushLock) {
            Map<Long, ShardMetadata> flushedShards = Map.copyOf(shards);
            try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
                runAction(() -> database.flush(options));
            }
            durableShards = flushedShards;
        }
    }

    @Override
    public void deleteShard(long shard) {
        deleteShards(List.of(shard));
    }

    @Override
    public synchronized void deleteShards(List<Long> deletedShards) {
        try (WriteBatch batch = new WriteBatch()) {
            for (long shard : deletedShards) {
                batch.deleteRange(encodeShardStart(shard), encodeShardStart(shard + 1));
                batch.delete(encodeMetadataKey(shard));
            }
            database.write(writeOptions, batch);
        } catch (RocksDBException e) {
            throw translateFailure(e);
        }
        deletedShards.forEach(shards::remove);
        flush();
    }

    @Override
    public void importEntries(long shard, byte[] entries) {
        applySegment(shard, ShardPosition.INITIAL, entries);
    }

    @Override
    public void finishImport(Map<Long, ShardPosition> positions) {
        positions.forEach((shard, position) -> applySegment(shard, position, NO_KEY));
        flush();
    }

    @Override
    public void readCells(ReadBatch batch, ByteWriter cells) {
        List<byte[]> keys = new ArrayList<>(batch.keyCount());
        for (int index = 0; index < batch.keyCount(); index++) {
            keys.add(encodeKey(
                    batch.shards()[index], batch.keyBytes(), batch.keyOffsets()[index], batch.keyLengths()[index]));
        }
        // multiGetAsList reports a failed read as an absent key, so each key is read on its own.
        runAction(() -> {
            for (byte[] key : keys) {
                byte[] cell = database.get(key);
                if (cell == null) {
                    Entries.writeAbsentCell(cells);
                } else {
                    cells.writeBytes(cell);
                }
            }
        });
    }

    @Override
    public boolean scanEntries(long shard, ScanRange range, ByteWriter entries) {
        return scanAtSnapshot(null, shard, range, entries);
    }

    private boolean scanAtSnapshot(@Nullable Snapshot snapshot, long shard, ScanRange range, ByteWriter entries) {
        byte[] toKey = range.toKey();
        byte[] end = toKey.length == 0 ? encodeShardStart(shard + 1) : encodeKey(shard, toKey, 0, toKey.length);
        try (Slice upperBound = new Slice(end);
                ReadOptions options = new ReadOptions();
                RocksIterator iterator =
                        database.newIterator(options.setSnapshot(snapshot).setIterateUpperBound(upperBound))) {
            int startSize = entries.getSize();
            iterator.seek(encodeKey(shard, range.fromKey(), 0, range.fromKey().length));
            for (int entryCount = 0; iterator.isValid(); iterator.next(), entryCount++) {
                if (range.isPageFull(entryCount, entries.getSize() - startSize)) {
                    return false;
                }
                byte[] key = iterator.key();
                Entries.writeKey(entries, key, Long.BYTES, key.length - Long.BYTES);
                entries.writeBytes(iterator.value());
            }
            runAction(iterator::status);
            return true;
        }
    }

    @Override
    public ShardSnapshot openSnapshot(long shard) {
        Snapshot snapshot = database.getSnapshot();
        ShardPosition position = getPosition(shard);
        return new ShardSnapshot() {
            @Override
            public ShardPosition getPosition() {
                return position;
            }

            @Override
            public boolean scanEntries(ScanRange range, ByteWriter entries) {
                return scanAtSnapshot(snapshot, shard, range, entries);
            }

            @Override
            public void close() {
                if (database.isOwningHandle()) {
                    database.releaseSnapshot(snapshot);
                }
            }
        };
    }

    /** RocksJava has no compaction filter, so this scans each shard whose lowest expiry has passed. */
    private void deleteExpiredEntries() {
        for (long shard : listShards()) {
            if (shards.getOrDefault(shard, ShardMetadata.INITIAL).hasExpiredEntries()) {
                // Each page lowers the bound again. The stored bound may be too high after a crash during the scan.
                synchronized (this) {
                    shards.computeIfPresent(shard, (key, old) -> new ShardMetadata(old.position(), State.NO_EXPIRY));
                }
                byte[] fromKey = NO_KEY;
                while (fromKey != null && !background.isShutdown()) {
                    fromKey = deleteExpiredPage(shard, fromKey);
                }
            }
        }
        runInBackground(this::deleteExpiredEntries, SWEEP_INTERVAL_SECONDS);
    }

    private synchronized byte @Nullable [] deleteExpiredPage(long shard, byte[] fromKey) {
        ByteWriter page = new ByteWriter();
        boolean isLast = scanEntries(shard, new ScanRange(fromKey, NO_KEY, SWEEP_PAGE_ENTRY_COUNT, 1 << 20), page);
        ShardPosition position = getPosition(shard);
        ByteWriter deletions = new ByteWriter();
        EntryCursor cursor = new EntryCursor();
        long minExpiry = State.NO_EXPIRY;
        for (ByteReader reader = new ByteReader(page.getArray(), 0, page.getSize()); reader.getRemainingBytes() > 0; ) {
            cursor.readEntry(reader);
            if (cursor.isLive(position.watermark())) {
                minExpiry = Math.min(minExpiry, cursor.getExpiry());
            } else {
                Entries.writeKey(deletions, page.getArray(), cursor.getKeyOffset(), cursor.getKeyLength());
                Entries.writeAbsentCell(deletions);
            }
        }
        long pageExpiry = minExpiry;
        if (shards.computeIfPresent(
                        shard, (key, old) -> new ShardMetadata(position, Math.min(old.minExpiry(), pageExpiry)))
                != null) {
            applySegment(shard, position, deletions.toByteArray());
        }
        int keyOffset = cursor.getKeyOffset();
        return isLast
                ? null
                : Arrays.copyOf(
                        Arrays.copyOfRange(page.getArray(), keyOffset, keyOffset + cursor.getKeyLength()),
                        cursor.getKeyLength() + 1);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The action logs its failure, which the next write also reports.
    private void runInBackground(Runnable action, long delaySeconds) {
        Runnable loggedAction = () -> {
            try {
                action.run();
            } catch (StoreException e) {
                LoggerFactory.getLogger(RocksDbStateStore.class).error("Background store operation failed", e);
            }
        };
        background.schedule(loggedAction, delaySeconds, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        background.shutdownNow();
        try {
            background.awaitTermination(1, TimeUnit.HOURS);
            for (AutoCloseable resource : resources) {
                resource.close();
            }
        } catch (Exception e) {
            throw translateFailure(e);
        }
    }

    private static void runAction(DatabaseAction action) {
        try {
            action.run();
        } catch (RocksDBException e) {
            throw translateFailure(e);
        }
    }

    private static StoreException translateFailure(Exception cause) {
        boolean isCorruption = cause instanceof RocksDBException failure
                && failure.getStatus() != null
                && failure.getStatus().getCode() == Status.Code.Corruption;
        return new StoreException("RocksDB failed: " + cause.getMessage(), isCorruption, cause);
    }
}
