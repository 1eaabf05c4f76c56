package io.keylane.engine.keyed;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.timer.TimerChanges;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The effects of one invocation, until they are applied together. */
final class WriteSet {
    private static final byte[] ABSENT_CELL = {0};

    record TimerChange(byte[] timerKey, boolean isSet) {}

    /** Puts and deletes in the format of {@code Entries}. */
    final ByteWriter entries = new ByteWriter();

    final List<TimerChange> timerChanges = new ArrayList<>();

    /** One for each cleared collection. They have no key that {@code entries} has. */
    final List<StoredDeletes> storedDeletes = new ArrayList<>(0);

    /** Output in the outbox format. */
    final ByteWriter output = new ByteWriter();

    /** The cells of the first {@code indexedBytes} of {@code entries}; built only if a callback reads. */
    private @Nullable TreeMap<byte[], byte[]> cellsByKey;

    private int indexedBytes;

    /** The prefixes of the collections whose stored entries are hidden, until {@link PendingClear} deletes them. */
    private List<byte[]> clearedPrefixes = List.of();

    /** The result of {@link #getStateBytes} after overwritten entries were last removed. */
    private int deduplicatedBytes;

    private int entryCount;

    /** Whether the collection cache also keeps a copy of an entry. */
    private boolean hasTrackedEntry;

    private int timerBytes;
    private int storedDeleteBytes;

    /** Writes the key of an entry, and returns the writer for its cell. */
    ByteWriter beginEntry(byte[] key, int keyLength, boolean isTracked) {
        entryCount++;
        hasTrackedEntry |= isTracked;
        Entries.writeKey(entries, key, 0, keyLength);
        return entries;
    }

    void addTimerChange(byte[] timerKey, boolean isSet) {
        timerChanges.add(new TimerChange(timerKey, isSet));
        timerBytes += timerKey.length + TimerChanges.MAX_ENTRY_OVERHEAD_BYTES;
    }

    /** Like {@link #checkSize}, but allows a quarter more after a check, so that frequent calls take linear time. */
    void checkGrowth(EffectBudget budget) {
        if (getStateBytes() > deduplicatedBytes + deduplicatedBytes / 4) {
            checkSize(budget);
        }
    }

    /** Throws if the last entries of all keys and the timer changes exceed the limits of one record. */
    void checkSize(EffectBudget budget) {
        long maxBytes = budget.getMaxWriteBytes();
        long maxCount = budget.getMaxWriteCount(hasTrackedEntry || cellsByKey != null);
        if (getStateBytes() > maxBytes || entryCount + timerChanges.size() > maxCount) {
            entryCount -= EntryDeduplicator.removeOverwrittenEntries(entries);
            deduplicatedBytes = getStateBytes();
            indexedBytes = 0;
            SizeLimits.checkWriteSize(getStateBytes(), maxBytes);
            SizeLimits.checkWriteCount(entryCount + timerChanges.size(), maxCount);
        }
    }

    /** Returns the last cell that was written for {@code key}, or null. */
    byte @Nullable [] findCell(byte[] key) {
        byte[] cell = entries.getSize() == 0 ? null : indexCells().get(key);
        return cell == null && isCleared(key) ? ABSENT_CELL : cell;
    }

    /** Returns the cells that were written to a collection, from the entry key {@code fromKey} on, by storage key. */
    SortedMap<byte[], byte[]> findCells(byte[] prefix, byte[] fromKey) {
        return indexCells().subMap(StorageKeys.concatenate(prefix, fromKey), StorageKeys.getPrefixEnd(prefix));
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
        findCells(prefix, new byte[0]).keySet().forEach(this::addDelete);
        if (!isCleared(prefix)) {
            clearedPrefixes =
                    Stream.concat(clearedPrefixes.stream(), Stream.of(prefix)).toList();
        }
    }

    StoredDeletes createStoredDeletes(byte[] prefix) {
        StoredDeletes deletes = new StoredDeletes(prefix);
        storedDeletes.add(deletes);
        return deletes;
    }

    /** Follows the last callback. Returns the added bytes, which are 0 if the invocation has written or deleted {@code key}. */
    int addStoredDelete(StoredDeletes deletes, byte[] key) {
        int entryBytes = entries.getSize() > 0 && indexCells().containsKey(key) ? 0 : deletes.addDelete(key);
        storedDeleteBytes += entryBytes;
        return entryBytes;
    }

    int getStoredDeleteBytes() {
        return storedDeleteBytes;
    }

    private void addDelete(byte[] key) {
        Entries.writeAbsentCell(beginEntry(key, key.length, true));
    }

    long getCapacity() {
        return (long) entries.getArray().length + output.getArray().length;
    }

    void clear() {
        entries.truncate(0);
        output.truncate(0);
        timerChanges.clear();
        entryCount = 0;
        hasTrackedEntry = false;
        timerBytes = 0;
        storedDeletes.clear();
        storedDeleteBytes = 0;
        deduplicatedBytes = 0;
        if (cellsByKey != null) {
            cellsByKey = null;
            indexedBytes = 0;
            clearedPrefixes = List.of();
        }
    }

    /** Returns at least the bytes that the invocation adds to its segment. */
    int getStateBytes() {
        return entries.getSize() + timerBytes + storedDeleteBytes;
    }

    private SortedMap<byte[], byte[]> indexCells() {
        if (cellsByKey == null) {
            cellsByKey = new TreeMap<>(Arrays::compareUnsigned);
        }
        byte[] bytes = entries.getArray();
        EntryCursor entry = new EntryCursor();
        ByteReader reader = new ByteReader(bytes, indexedBytes, entries.getSize() - indexedBytes);
        while (reader.getRemainingBytes() > 0) {
            entry.readEntry(reader);
            cellsByKey.put(
                    Arrays.copyOfRange(bytes, entry.getKeyOffset(), entry.getCellOffset()),
                    Arrays.copyOfRange(bytes, entry.getCellOffset(), reader.getPosition()));
        }
        indexedBytes = entries.getSize();
        return cellsByKey;
    }
}
