package io.keylane.engine.keyed;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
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

    /** The length of the key, and an empty cell. */
    private static final int TIMER_ENTRY_OVERHEAD_BYTES = 4;

    record TimerChange(byte[] timerKey, boolean isSet) {}

    /** Puts and deletes in the format of {@code Entries}. */
    final ByteWriter entries = new ByteWriter();

    final List<TimerChange> timerChanges = new ArrayList<>();

    /** Output in the outbox format. */
    final ByteWriter output = new ByteWriter();

    /** The cells of the first {@code indexedBytes} of {@code entries}; built only if a callback reads. */
    private @Nullable TreeMap<byte[], byte[]> cellsByKey;

    private int indexedBytes;

    /** The prefixes of the collections whose stored entries are hidden, until {@link PendingClear} deletes them. */
    private List<byte[]> clearedPrefixes = List.of();

    /** The result of {@link #getStateBytes} after overwritten entries were last removed. */
    private int deduplicatedBytes;

    private int timerBytes;

    void addTimerChange(byte[] timerKey, boolean isSet) {
        timerChanges.add(new TimerChange(timerKey, isSet));
        timerBytes += timerKey.length + TIMER_ENTRY_OVERHEAD_BYTES;
    }

    /** Like {@link #checkSize}, but allows a quarter more after a check, so that frequent calls take linear time. */
    void checkGrowth(long maxBytes) {
        if (getStateBytes() > deduplicatedBytes + deduplicatedBytes / 4) {
            checkSize(maxBytes);
        }
    }

    /** Throws if the last entries of all keys and the timer changes exceed {@code maxBytes}, which must not be above the size of a segment. */
    void checkSize(long maxBytes) {
        if (getStateBytes() > maxBytes) {
            EntryDeduplicator.removeOverwrittenEntries(entries);
            deduplicatedBytes = getStateBytes();
            indexedBytes = 0;
            SizeLimits.checkWriteSize(getStateBytes(), maxBytes);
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

    void addDelete(byte[] key) {
        Entries.writeKey(entries, key, 0, key.length);
        Entries.writeAbsentCell(entries);
    }

    long getCapacity() {
        return (long) entries.getArray().length + output.getArray().length;
    }

    void clear() {
        entries.truncate(0);
        output.truncate(0);
        timerChanges.clear();
        timerBytes = 0;
        deduplicatedBytes = 0;
        if (cellsByKey != null) {
            cellsByKey = null;
            indexedBytes = 0;
            clearedPrefixes = List.of();
        }
    }

    private int getStateBytes() {
        return entries.getSize() + timerBytes;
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
