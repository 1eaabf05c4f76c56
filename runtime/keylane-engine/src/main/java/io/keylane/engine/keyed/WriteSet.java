package io.keylane.engine.keyed;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.collection.KeyRange;
import io.keylane.engine.epoch.EpochQueue;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.LargeRecordBudget;
import io.keylane.engine.timer.TimerChanges;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The effects of one invocation, until they are applied together. */
final class WriteSet {
    private static final byte[] ABSENT_CELL = {0};

    /** See {@link EpochQueue#SEGMENT_CHUNK_BYTES}. */
    private static final int CHUNK_BYTES = 2 << 20;

    /** Overwritten entries are removed once the effects times this would need a reservation. */
    private static final long DEDUPLICATION_FACTOR = 8;

    record TimerChange(byte[] timerKey, boolean isSet) {}

    /** Puts and deletes in the format of {@code Entries}. Only the last chunk may be empty. */
    final List<ByteWriter> entryChunks = new ArrayList<>(1);

    final List<TimerChange> timerChanges = new ArrayList<>();

    /** One for each cleared collection. They have no key that {@code entryChunks} has. */
    final List<StoredDeletes> storedDeletes = new ArrayList<>(0);

    /** Output in the outbox format. */
    final ByteWriter output = new ByteWriter();

    final List<AsyncEmission<?>> asyncEmissions = new ArrayList<>(0);

    private ByteWriter lastChunk = new ByteWriter();

    /** The size of the chunks before the last one. */
    private int fullChunkBytes;

    /** The cells up to {@code indexedBytes} of the chunk {@code indexedChunkIndex}; built only if a callback reads. */
    private @Nullable TreeMap<byte[], byte[]> cellsByKey;

    private int indexedChunkIndex;
    private int indexedBytes;

    /** The prefixes of the collections whose stored entries are hidden, until {@link PendingClear} deletes them. */
    private List<byte[]> clearedPrefixes = List.of();

    /** The same for ranges of storage keys. */
    private List<KeyRange> removedRanges = List.of();

    /** Replaces the invocation's input in its dead letter. */
    @Nullable
    Object deadLetterInput;

    /** Repeats the writes that a dead letter must not discard. */
    @Nullable
    Runnable deadLetterWrites;

    /** The result of {@link #getStateBytes} after overwritten entries were last removed. */
    private int deduplicatedBytes;

    /** The same, for the removals that precede a reservation. They do not postpone the check of the limits. */
    private int reservedStateBytes;

    private int entryCount;

    /** Whether the collection cache also keeps a copy of an entry. */
    private boolean hasTrackedEntry;

    private LargeRecordBudget.@Nullable Reservation reservation;
    private int timerBytes;
    private int storedDeleteBytes;

    WriteSet() {
        entryChunks.add(lastChunk);
    }

    /** Writes the key of an entry, and returns the writer for its cell. */
    ByteWriter beginEntry(byte[] key, int keyLength, boolean isTracked) {
        entryCount++;
        hasTrackedEntry |= isTracked;
        if (lastChunk.getSize() >= CHUNK_BYTES) {
            startChunk();
        }
        Entries.writeKey(lastChunk, key, 0, keyLength);
        return lastChunk;
    }

    void addTimerChange(byte[] timerKey, boolean isSet) {
        timerChanges.add(new TimerChange(timerKey, isSet));
        timerBytes += timerKey.length + TimerChanges.MAX_ENTRY_OVERHEAD_BYTES;
    }

    /** Returns the argument of {@link #isSmall}. */
    static long computeSmallBytes(EffectBudget budget, LargeRecordBudget largeRecords) {
        return Math.min(
                Math.min(
                        Math.min(budget.getMaxWriteBytes(), Segment.MAX_ENTRIES_BYTES),
                        EffectBudget.computeOverheadBytes(budget.getMaxWriteCount(true), true)),
                largeRecords.getMaxUnreservedBytes() / DEDUPLICATION_FACTOR);
    }

    /** If true, {@link #checkGrowth}, {@link #checkSize} and {@link #tryReserveMemory} would succeed without an effect. */
    boolean isSmall(long smallBytes) {
        return reservation == null
                && (long) getStateBytes()
                                + output.getSize()
                                + EffectBudget.computeOverheadBytes((long) entryCount + timerChanges.size(), true)
                        <= smallBytes;
    }

    /** Like {@link #checkSize}, but allows a quarter more after a check, so that frequent calls take linear time. */
    void checkGrowth(EffectBudget budget) {
        if (hasGrownSince(deduplicatedBytes)) {
            checkSize(budget);
        }
    }

    /** Throws if the last entries of all keys and the last changes of all timers exceed the limits of one record. */
    void checkSize(EffectBudget budget) {
        long maxBytes = budget.getMaxWriteBytes();
        long maxCount = budget.getMaxWriteCount(hasTrackedEntry || cellsByKey != null);
        if (getStateBytes() > Math.min(maxBytes, Segment.MAX_ENTRIES_BYTES)
                || entryCount + timerChanges.size() > maxCount) {
            removeOverwrittenEntries();
            deduplicatedBytes = getStateBytes();
            SizeLimits.checkWriteSize(getStateBytes(), storedDeleteBytes, maxBytes);
            SizeLimits.checkWriteCount(entryCount + timerChanges.size(), maxCount);
        }
    }

    /** Returns false if the effects may not grow further, and from then on even if they shrink. A shadow may never have large ones. */
    boolean tryReserveMemory(LargeRecordBudget budget, Invocation invocation) {
        if (entryCount + timerChanges.size() > 1
                && budget.needsReservation(DEDUPLICATION_FACTOR * computeEffectBytes())
                && hasGrownSince(reservedStateBytes)) {
            // A reservation lasts until the checkpoint, and overwritten entries do not. Below it, no budget counts
            // them.
            removeOverwrittenEntries();
            reservedStateBytes = getStateBytes();
        }
        long effectBytes = computeEffectBytes();
        if (reservation == null && !budget.needsReservation(effectBytes)) {
            return true;
        } else if (reservation == null) {
            reservation = new LargeRecordBudget.Reservation(
                    invocation.epoch.getNumber(), invocation.partition, invocation.offset);
        }
        return !invocation.isShadow && budget.tryReserve(reservation, effectBytes);
    }

    /** Returns the last cell that was written for {@code key}, or null. */
    byte @Nullable [] findCell(byte[] key) {
        byte[] cell = entryCount == 0 ? null : indexCells().get(key);
        return cell == null && (isCleared(key) || isRemoved(removedRanges, key)) ? ABSENT_CELL : cell;
    }

    /** Returns the cells that were written to {@code storageKeys}. */
    NavigableMap<byte[], byte[]> findCells(KeyRange storageKeys) {
        return storageKeys.selectEntries(indexCells());
    }

    /** Returns whether {@code key} starts with the prefix of a cleared collection. */
    boolean isCleared(byte[] key) {
        for (int index = 0; index < clearedPrefixes.size(); index++) {
            byte[] prefix = clearedPrefixes.get(index);
            if (key.length >= prefix.length && Arrays.equals(prefix, 0, prefix.length, key, 0, prefix.length)) {
                return true;
            }
        }
        return false;
    }

    /** Deletes the entries that were written to a collection, and hides its stored ones. */
    void clearCollection(byte[] prefix) {
        findCells(KeyRange.ALL.addPrefix(prefix)).keySet().forEach(this::addDelete);
        if (!isCleared(prefix)) {
            clearedPrefixes =
                    Stream.concat(clearedPrefixes.stream(), Stream.of(prefix)).toList();
        }
    }

    /** Deletes the entries that were written to {@code storageKeys}, and hides its stored ones. */
    void removeRange(KeyRange storageKeys) {
        findCells(storageKeys).keySet().forEach(this::addDelete);
        removedRanges =
                Stream.concat(removedRanges.stream(), Stream.of(storageKeys)).toList();
    }

    /** Returns an immutable list. */
    List<KeyRange> getRemovedRanges() {
        return removedRanges;
    }

    static boolean isRemoved(List<KeyRange> ranges, byte[] storageKey) {
        return !ranges.isEmpty() && ranges.stream().anyMatch(range -> range.containsKey(storageKey));
    }

    /** Follows the last callback. Deletes {@code key} unless the invocation has written it. After false, {@link #checkSize} throws. */
    boolean tryAddRangeDelete(byte[] key, EffectBudget budget) {
        if (!indexCells().containsKey(key)) {
            addDelete(key);
        }
        return indexCells().size() <= budget.getMaxWriteCount(true);
    }

    StoredDeletes createStoredDeletes(byte[] prefix) {
        StoredDeletes deletes = new StoredDeletes(prefix);
        storedDeletes.add(deletes);
        return deletes;
    }

    /** Follows the last callback. Returns the added bytes, which are 0 if the invocation has written or deleted {@code key}. */
    int addStoredDelete(StoredDeletes deletes, byte[] key) {
        int entryBytes = entryCount > 0 && indexCells().containsKey(key) ? 0 : deletes.addDelete(key);
        storedDeleteBytes += entryBytes;
        return entryBytes;
    }

    /** If the writes exceed {@code maxBytes}, each cleared collection that has deletes gets one prefix delete instead. */
    void limitStoredDeletes(long maxBytes) {
        if (getStateBytes() <= maxBytes) {
            return;
        }
        for (StoredDeletes deletes : storedDeletes) {
            long formerBytes = deletes.byteCount;
            if (formerBytes > 0 && !deletes.isPrefixDelete) {
                deletes.replaceWithPrefixDelete();
                storedDeleteBytes += (int) (deletes.byteCount - formerBytes);
            }
        }
    }

    /** Returns the overhead of the {@code addedCount} cache entries that this has become. The cache's budget bounds a few untracked ones. */
    long computeOverheadBytes(int addedCount) {
        boolean isTracked = hasTrackedEntry || storedDeleteBytes > 0;
        long byteCount = EffectBudget.computeOverheadBytes(addedCount, isTracked);
        return isTracked || byteCount >= EffectBudget.LARGE_EFFECT_BYTES ? byteCount : 0;
    }

    /** Returns false if {@link #computeOverheadBytes} is 0 for any number of added entries. */
    boolean mayHaveOverhead() {
        return storedDeleteBytes > 0 || computeOverheadBytes(entryCount) > 0;
    }

    int getStoredDeleteBytes() {
        return storedDeleteBytes;
    }

    private void addDelete(byte[] key) {
        Entries.writeAbsentCell(beginEntry(key, key.length, true));
    }

    long getCapacity() {
        return (long) lastChunk.getArray().length + output.getArray().length;
    }

    void clear() {
        deadLetterInput = null;
        deadLetterWrites = null;
        if (entryChunks.size() > 1) {
            entryChunks.subList(0, entryChunks.size() - 1).clear();
            fullChunkBytes = 0;
        }
        lastChunk.truncate(0);
        output.truncate(0);
        timerChanges.clear();
        asyncEmissions.clear();
        reservation = null;
        entryCount = 0;
        hasTrackedEntry = false;
        timerBytes = 0;
        storedDeletes.clear();
        storedDeleteBytes = 0;
        deduplicatedBytes = 0;
        reservedStateBytes = 0;
        if (cellsByKey != null) {
            cellsByKey = null;
            indexedChunkIndex = 0;
            indexedBytes = 0;
            clearedPrefixes = List.of();
            removedRanges = List.of();
        }
    }

    /** Returns at least the bytes that the invocation adds to its segment. */
    int getStateBytes() {
        return fullChunkBytes + lastChunk.getSize() + timerBytes + storedDeleteBytes;
    }

    private long computeEffectBytes() {
        return (long) getStateBytes()
                + output.getSize()
                + EffectBudget.computeOverheadBytes((long) entryCount + timerChanges.size(), hasTrackedEntry);
    }

    private boolean hasGrownSince(int formerBytes) {
        return getStateBytes() > formerBytes + formerBytes / 4;
    }

    private void removeOverwrittenEntries() {
        entryCount -= EntryDeduplicator.removeOverwrittenEntries(entryChunks, entryCount);
        compactChunks();
        indexedChunkIndex = 0;
        indexedBytes = 0;
        removeOverwrittenTimerChanges();
    }

    /** Keeps the last change of each timer. The sort is stable, and needs less memory than a set of the keys. */
    private void removeOverwrittenTimerChanges() {
        timerChanges.sort(Comparator.comparing(TimerChange::timerKey, Arrays::compareUnsigned));
        int keptCount = 0;
        for (int index = 0; index < timerChanges.size(); index++) {
            TimerChange change = timerChanges.get(index);
            if (index + 1 < timerChanges.size()
                    && Arrays.equals(
                            change.timerKey(), timerChanges.get(index + 1).timerKey())) {
                timerBytes -= change.timerKey().length + TimerChanges.MAX_ENTRY_OVERHEAD_BYTES;
            } else {
                timerChanges.set(keptCount++, change);
            }
        }
        timerChanges.subList(keptCount, timerChanges.size()).clear();
    }

    private void startChunk() {
        fullChunkBytes += lastChunk.getSize();
        lastChunk = new ByteWriter();
        entryChunks.add(lastChunk);
    }

    /** Frees the memory of removed entries. */
    private void compactChunks() {
        entryChunks.removeIf(chunk -> chunk.getSize() == 0);
        entryChunks.replaceAll(chunk -> {
            if (chunk.getSize() > chunk.getArray().length / 2) {
                return chunk;
            }
            ByteWriter copy = new ByteWriter(chunk.getSize());
            copy.writeBytes(chunk.getArray(), 0, chunk.getSize());
            return copy;
        });
        fullChunkBytes = entryChunks.stream().mapToInt(ByteWriter::getSize).sum();
        lastChunk = new ByteWriter();
        entryChunks.add(lastChunk);
    }

    private NavigableMap<byte[], byte[]> indexCells() {
        if (cellsByKey == null) {
            cellsByKey = new TreeMap<>(Arrays::compareUnsigned);
        }
        EntryCursor entry = new EntryCursor();
        for (int index = indexedChunkIndex; index < entryChunks.size(); index++) {
            ByteWriter chunk = entryChunks.get(index);
            byte[] bytes = chunk.getArray();
            int start = index == indexedChunkIndex ? indexedBytes : 0;
            for (ByteReader reader = new ByteReader(bytes, start, chunk.getSize() - start);
                    reader.getRemainingBytes() > 0; ) {
                entry.readEntry(reader);
                cellsByKey.put(
                        Arrays.copyOfRange(bytes, entry.getKeyOffset(), entry.getCellOffset()),
                        Arrays.copyOfRange(bytes, entry.getCellOffset(), reader.getPosition()));
            }
        }
        indexedChunkIndex = entryChunks.size() - 1;
        indexedBytes = lastChunk.getSize();
        return cellsByKey;
    }
}
