package io.keylane.store.testing;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.TaggedExpiry;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunFormat;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.store.LargeCells;
import io.keylane.store.PageDigest;
import io.keylane.store.ReadBatch;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardImport;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StateStore;
import io.keylane.store.StoreException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * A deterministic store without threads or files. Only
 * {@link #requestFlush}, {@link #deleteShard} and {@link #finishImports} change what survives {@link #simulateCrash}.
 * {@link #close} does nothing, so one instance can serve as the disk of a node that restarts.
 */
public final class MemoryStateStore implements StateStore {
    private final NavigableMap<Long, Shard> shards = new TreeMap<>();
    private final NavigableMap<Long, Shard> durableShards = new TreeMap<>();
    private final Set<Long> corruptShards = new TreeSet<>();
    private final Set<Long> divergentShards = new TreeSet<>();
    private final Set<Long> unverifiedShards = new TreeSet<>();
    private final NavigableMap<Long, MemoryImport> imports = new TreeMap<>();
    private boolean isFailing;
    private boolean isFlushSuspended;
    private boolean isFlushRequested;

    /** Once {@code isShared}, a shard is immutable, and a change replaces it with a copy. */
    private static final class Shard {
        private final NavigableMap<byte[], byte[]> cells = new TreeMap<>(Arrays::compareUnsigned);
        private ShardPosition position = ShardPosition.INITIAL;
        private long minExpiry = Long.MAX_VALUE;
        private boolean isShared;

        private boolean scanTail(ScanRange range, ByteWriter entries) {
            byte[] pageStart = range.toKey();
            int entryCount = 0;
            int byteCount = 0;
            var earlier = cells.subMap(range.fromKey(), true, range.toKey(), false)
                    .descendingMap()
                    .entrySet()
                    .iterator();
            while (earlier.hasNext() && !range.isPageFull(entryCount++, byteCount)) {
                var entry = earlier.next();
                pageStart = entry.getKey();
                byteCount += pageStart.length + entry.getValue().length;
            }
            scanEntries(new ScanRange(pageStart, range.toKey(), Integer.MAX_VALUE, Integer.MAX_VALUE), entries);
            return !earlier.hasNext();
        }

        private boolean scanEntries(ScanRange range, ByteWriter entries) {
            if (range.isTail()) {
                return scanTail(range, entries);
            }
            int startSize = entries.getSize();
            int entryCount = 0;
            for (var entry : cells.tailMap(range.fromKey(), true).entrySet()) {
                if (range.toKey().length > 0 && Arrays.compareUnsigned(entry.getKey(), range.toKey()) >= 0) {
                    break;
                }
                if (range.isPageFull(entryCount++, entries.getSize() - startSize)
                        || !range.tryAdmitCell(entry.getValue().length)) {
                    return false;
                }
                Entries.writeKey(entries, entry.getKey(), 0, entry.getKey().length);
                range.appendCell(entries, entry.getValue(), 0, entry.getValue().length);
            }
            return true;
        }

        private void deleteExpiredEntries() {
            minExpiry = Long.MAX_VALUE;
            EntryCursor cursor = new EntryCursor();
            for (var iterator = cells.values().iterator(); iterator.hasNext(); ) {
                cursor.readCell(new ByteReader(iterator.next()));
                if (cursor.isLive(position.watermark())) {
                    minExpiry = Math.min(minExpiry, TaggedExpiry.getTime(cursor.getExpiry()));
                } else {
                    iterator.remove();
                }
            }
        }
    }

    /** Discards everything that is not durable. */
    public synchronized void simulateCrash() {
        shards.clear();
        shards.putAll(durableShards);
        imports.clear();
        isFlushRequested = false;
    }

    /** Returns an independent store with what a crash would leave now, such as an old copy of the disk. */
    public synchronized MemoryStateStore copyDurableState() {
        MemoryStateStore copy = new MemoryStateStore();
        copy.durableShards.putAll(durableShards);
        copy.corruptShards.addAll(corruptShards);
        copy.divergentShards.addAll(divergentShards);
        copy.unverifiedShards.addAll(unverifiedShards);
        copy.simulateCrash();
        return copy;
    }

    /** Makes reads and scans of {@code shard} report corruption until it is deleted. */
    public synchronized void corruptShard(long shard) {
        corruptShards.add(shard);
    }

    /** While {@code isFailing}, reads, scans and changes report a disk failure. */
    public synchronized void setFailing(boolean isFailing) {
        this.isFailing = isFailing;
    }

    /** While {@code isFlushSuspended}, a requested flush stays pending. */
    public synchronized void setFlushSuspended(boolean isFlushSuspended) {
        this.isFlushSuspended = isFlushSuspended;
        if (isFlushRequested) {
            requestFlush();
        }
    }

    public synchronized int getEntryCount() {
        return shards.values().stream().mapToInt(shard -> shard.cells.size()).sum();
    }

    @Override
    public synchronized long[] listShards() {
        return shards.keySet().stream()
                .filter(shard -> !getPosition(shard).equals(ShardPosition.INITIAL))
                .mapToLong(Long::longValue)
                .toArray();
    }

    @Override
    public synchronized ShardPosition getPosition(long shard) {
        return shards.containsKey(shard) ? shards.get(shard).position : ShardPosition.INITIAL;
    }

    @Override
    public synchronized ShardPosition getDurablePosition(long shard) {
        return durableShards.containsKey(shard) ? durableShards.get(shard).position : ShardPosition.INITIAL;
    }

    @Override
    public synchronized void checkRunning() {
        checkDisk();
    }

    @Override
    public synchronized boolean isDamaged(long shard) {
        return divergentShards.contains(shard);
    }

    @Override
    public synchronized void markDivergent(long shard) {
        checkDisk();
        if (durableShards.containsKey(shard)) {
            divergentShards.add(shard);
        }
    }

    @Override
    public synchronized boolean isUnverified(long shard) {
        return unverifiedShards.contains(shard);
    }

    @Override
    public synchronized void markVerified(long shard) {
        unverifiedShards.remove(shard);
    }

    @Override
    public synchronized void applySegment(long shard, ShardPosition position, byte[] entries) {
        checkDisk();
        Shard target = getMutableShard(shard);
        EntryCursor cursor = new EntryCursor();
        for (ByteReader reader = new ByteReader(entries); reader.getRemainingBytes() > 0; ) {
            cursor.readEntry(reader);
            byte[] key = Arrays.copyOfRange(entries, cursor.getKeyOffset(), cursor.getCellOffset());
            if (cursor.isPresent()) {
                target.cells.put(key, Arrays.copyOfRange(entries, cursor.getCellOffset(), reader.getPosition()));
                target.minExpiry = Math.min(target.minExpiry, TaggedExpiry.getTime(cursor.getExpiry()));
            } else {
                target.cells.remove(key);
            }
        }
        target.position = position;
        if (target.minExpiry <= position.watermark()) {
            target.deleteExpiredEntries();
        }
    }

    @Override
    public void applySegmentParts(long shard, ShardPosition position, Consumer<Consumer<byte[]>> parts) {
        ByteWriter entries = new ByteWriter();
        parts.accept(entries::writeBytes);
        applySegment(shard, position, entries.toByteArray());
    }

    private Shard getMutableShard(long shard) {
        Shard current = shards.computeIfAbsent(shard, key -> new Shard());
        if (!current.isShared) {
            return current;
        }
        Shard copy = new Shard();
        copy.cells.putAll(current.cells);
        copy.position = current.position;
        copy.minExpiry = current.minExpiry;
        shards.put(shard, copy);
        return copy;
    }

    @Override
    public synchronized void requestFlush() {
        isFlushRequested = isFlushSuspended || isFailing;
        if (!isFlushRequested) {
            Arrays.stream(listShards()).forEach(this::persistShard);
        }
    }

    private void persistShard(long shard) {
        Shard current = Objects.requireNonNull(shards.get(shard));
        current.isShared = true;
        durableShards.put(shard, current);
    }

    @Override
    public synchronized void deleteShard(long shard) {
        checkDisk();
        shards.remove(shard);
        durableShards.remove(shard);
        corruptShards.remove(shard);
        divergentShards.remove(shard);
        unverifiedShards.remove(shard);
        imports.remove(shard);
    }

    @Override
    public RunFormat getRunFormat() {
        return new RunFormat(0, 0);
    }

    @Override
    public synchronized ShardImport openImport(long shard, ShardPosition position, List<RunSummary> runs) {
        checkDisk();
        MemoryImport newImport = new MemoryImport(shard, position, runs.get(0));
        imports.put(shard, newImport);
        return newImport;
    }

    @Override
    public synchronized void finishImports(List<ShardImport> completeImports) {
        checkDisk();
        for (ShardImport complete : completeImports) {
            if (imports.remove(complete.getShard(), complete)) {
                deleteShard(complete.getShard());
                ((MemoryImport) complete).applyTo(this);
                persistShard(complete.getShard());
                if (((MemoryImport) complete).isUnverified()) {
                    unverifiedShards.add(complete.getShard());
                }
            }
        }
    }

    @Override
    public synchronized long[] listImports() {
        return imports.keySet().stream().mapToLong(Long::longValue).toArray();
    }

    @Override
    public synchronized void discardImports(List<Long> discardedShards) {
        discardedShards.forEach(imports::remove);
    }

    @Override
    public synchronized int readCells(ReadBatch batch, int startIndex, int maxBytes, ByteWriter cells) {
        int startSize = cells.getSize();
        int index = startIndex;
        for (; index < batch.keyCount() && cells.getSize() - startSize < Math.max(1, maxBytes); index++) {
            int offset = batch.keyOffsets()[index];
            byte[] key = Arrays.copyOfRange(batch.keyBytes(), offset, offset + batch.keyLengths()[index]);
            byte[] cell = getReadableShard(batch.shards()[index]).cells.get(key);
            if (cell == null) {
                Entries.writeAbsentCell(cells);
            } else {
                LargeCells.appendCell(cells, cell, 0, cell.length, batch.abbreviatesLargeCells());
            }
        }
        return index;
    }

    @Override
    public synchronized boolean scanEntries(long shard, ScanRange range, ByteWriter entries) {
        return getReadableShard(shard).scanEntries(range, entries);
    }

    @Override
    public synchronized ShardSnapshot openSnapshot(long shard) {
        Shard source = shards.getOrDefault(shard, new Shard());
        source.isShared = true;
        return new ShardSnapshot() {
            @Override
            public ShardPosition getPosition() {
                return source.position;
            }

            @Override
            public boolean scanEntries(ScanRange range, ByteWriter entries) {
                synchronized (MemoryStateStore.this) {
                    checkReadable(shard);
                }
                return source.scanEntries(range, entries);
            }

            @Override
            public long verifyChecksums(long maxBytes) {
                synchronized (MemoryStateStore.this) {
                    checkReadable(shard);
                }
                return 0;
            }

            @Override
            public PageDigest digestEntries(DigestScope scope, long expiryLimit, byte[] fromKey, int maxBytes) {
                return MemoryImport.digestEntries(this, expiryLimit, fromKey, maxBytes);
            }

            @Override
            public List<RunSummary> listRuns() {
                return List.of(MemoryImport.describeRun(this));
            }

            @Override
            public RunPage readRun(RunQuery query, long maxBytes) {
                return MemoryImport.readRun(this, query, maxBytes);
            }

            @Override
            public void close() {}
        };
    }

    private Shard getReadableShard(long shard) {
        checkReadable(shard);
        return shards.containsKey(shard) ? shards.get(shard) : new Shard();
    }

    private void checkReadable(long shard) {
        checkDisk();
        if (corruptShards.contains(shard)) {
            throw new StoreException("Injected corruption in shard=" + shard, true, null);
        }
    }

    private void checkDisk() {
        if (isFailing) {
            throw new StoreException("Injected disk failure", false, null);
        }
    }

    @Override
    public void close() {}
}
