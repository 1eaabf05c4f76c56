package io.keylane.engine.keyed;

import io.keylane.api.function.UnattributedException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.Codecs;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.CollectionState;
import io.keylane.api.state.MapState;
import io.keylane.api.state.Page;
import io.keylane.api.state.PageRequest;
import io.keylane.api.state.State;
import io.keylane.engine.collection.Cell;
import io.keylane.engine.collection.CollectionCache;
import io.keylane.engine.collection.CollectionId;
import io.keylane.engine.collection.CollectionView;
import io.keylane.engine.collection.KeyRange;
import io.keylane.engine.collection.RangeReader;
import io.keylane.engine.collection.ScanBudget;
import io.keylane.protocol.TtlHistory;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A requested page. It is the stored entries once the invocation owns its key, under its writes before the request. */
final class PageRead<V, E> implements CollectionFuture<Page<E>> {
    /** Above this fraction of the limit, elements are decoded only once, so that their entries can be released. */
    private static final int LARGE_PAGE_DIVISOR = 4;

    private static final Cell RELEASED_CELL = new Cell(new byte[0], State.NO_EXPIRY);

    private final Invocation invocation;
    private final StateLoader loader;
    private final CollectionState<V, E> state;
    private final Serializer<V> serializer;
    private final PageRequest<E> request;
    private final byte[] prefix;
    private final TtlHistory ttl;

    /** The ranges of storage keys that the invocation removed before the request. */
    private final List<KeyRange> removedRanges;

    /** One more than the page holds, which shows whether it is the last. */
    private final int neededCount;

    /** A null cell is a delete. */
    private final TreeMap<byte[], @Nullable Cell> ownWrites = new TreeMap<>(Arrays::compareUnsigned);

    private final List<Map.Entry<byte[], Cell>> entries = new ArrayList<>();
    private final RangeReader storedEntries;
    private boolean isComplete;

    /** What the page counts in the budget for pending records: an estimate of its prefetch, and its entries. */
    private long chargedBytes;

    /** The heap size of {@code entries}. */
    private long entryBytes;

    private final ScanBudget.Reservation reservation;
    /** What the earlier pages of the same callback leave of the limit. */
    private long maxEntryBytes;

    private final long maxPageBytes;

    /** The decoded elements of a page that is too large for two copies. Each replaces its entry. */
    private final List<E> largePageElements = new ArrayList<>();

    /** Starts to prefetch. {@code writeSet} is null in a function's body. */
    PageRead(
            Invocation invocation,
            StateLoader loader,
            CollectionCache collections,
            ScanBudget.Reservation reservation,
            CollectionState<V, E> state,
            PageRequest<E> request,
            byte[] prefix,
            @Nullable WriteSet writeSet) {
        this.invocation = invocation;
        this.loader = loader;
        this.reservation = reservation;
        maxPageBytes = collections.getScanBudget().getMaxPageBytes();
        this.state = state;
        this.request = request;
        serializer = invocation.key.operator.getBoundState(state).valueSerializer();
        ttl = invocation.key.operator.getBoundState(state).ttl();
        neededCount = (int) Math.min(Integer.MAX_VALUE, request.maxElementCount() + 1L);
        boolean isCleared = writeSet != null && writeSet.isCleared(prefix);
        CollectionId id = new CollectionId(invocation.key.shard, prefix);
        this.prefix = prefix;
        removedRanges = writeSet == null ? List.of() : writeSet.getRemovedRanges();
        KeyRange range = KeyRange.fromRequest(request);
        storedEntries = new RangeReader(
                collections, id, range, request.isDescending(), isCleared ? 0 : neededCount, this::addStoredEntry);
        chargeBytes(storedEntries.prefetchEntries());
        if (writeSet != null) {
            NavigableMap<byte[], byte[]> cells = writeSet.findCells(range.addPrefix(prefix));
            copyOwnWrites(request.isDescending() ? cells.descendingMap() : cells);
        }
    }

    /** Continues as {@link RangeReader#readEntries} does. It must be called until it returns true. */
    boolean readEntries(long watermark, long earlierPageBytes, Runnable onComplete) {
        maxEntryBytes = Math.max(0, maxPageBytes - earlierPageBytes);
        if (!storedEntries.readEntries(ttl.toCellWatermark(watermark), reservation, onComplete)) {
            return false;
        }
        if (!ownWrites.isEmpty()) {
            ownWrites.forEach((key, cell) -> {
                if (cell != null) {
                    entries.add(Map.entry(key, cell));
                }
            });
            Comparator<byte[]> order = Arrays::compareUnsigned;
            entries.sort(Map.Entry.comparingByKey(request.isDescending() ? order.reversed() : order));
        }
        isComplete = true;
        return true;
    }

    /** The declared serializer of a map key may refuse what it has stored, as it would in input. */
    @SuppressWarnings("unchecked") // The elements of a map are its entries.
    private E createElement(ByteReader entryKey, V value) {
        return state instanceof MapState<?, ?> map
                ? (E) Map.entry(
                        Codecs.readStoredValue(
                                invocation.key.operator.getBoundState(map).getMapKeySerializer(), entryKey),
                        value)
                : state.createElement(entryKey, value);
    }

    @Override
    public Page<E> get() {
        if (!isComplete || !invocation.isCallbackRunning) {
            throw StateRead.createEarlyAccessException();
        }
        if (entryBytes > maxEntryBytes) {
            // The record is valid on a larger heap, so it must not become a dead letter.
            throw new UnattributedException(new IllegalStateException(
                    "The requested elements of state '%s' need, with the other pages of their callback, over %d bytes, half of the worker's heap. Raise -Xmx, or read them in smaller pages"
                            .formatted(state.getName(), maxPageBytes)));
        }
        int elementCount = Math.min(entries.size(), request.maxElementCount());
        boolean isLarge = entryBytes + maxPageBytes - maxEntryBytes > maxPageBytes / LARGE_PAGE_DIVISOR;
        List<E> elements = isLarge ? largePageElements : new ArrayList<>(elementCount);
        for (int index = elements.size(); index < elementCount; index++) {
            Map.Entry<byte[], Cell> entry = entries.get(index);
            elements.add(createElement(
                    new ByteReader(entry.getKey()),
                    Codecs.readStoredValue(
                            serializer, new ByteReader(entry.getValue().value()))));
            if (isLarge) {
                entries.set(index, Map.entry(entry.getKey(), RELEASED_CELL));
            }
        }
        return new Page<>(
                isLarge ? new ArrayList<>(elements) : elements,
                entries.size() > elementCount
                        ? request.continueAfter(entries.get(elementCount - 1).getKey())
                        : null);
    }

    long getEntryBytes() {
        return entryBytes;
    }

    void releaseBytes() {
        chargeBytes(-chargedBytes);
    }

    private void chargeBytes(long byteCount) {
        chargedBytes += byteCount;
        loader.addPageBytes(byteCount);
    }

    private int addStoredEntry(byte[] key, Cell cell) {
        boolean isRemoved =
                !removedRanges.isEmpty() && WriteSet.isRemoved(removedRanges, StorageKeys.concatenate(prefix, key));
        if (!isRemoved && !ownWrites.containsKey(key) && ttl.isUnexpired(cell.expiry(), invocation.expiryWatermark)) {
            entries.add(Map.entry(key, cell));
            int byteCount = CollectionView.getByteCount(key, cell);
            entryBytes += byteCount;
            reservation.addBytes(byteCount);
            chargeBytes(byteCount);
        }
        if (entryBytes > maxEntryBytes) {
            entries.clear();
            return 0;
        }
        return neededCount - entries.size();
    }

    /** Writes after the last needed entry cannot change the page. */
    private void copyOwnWrites(Map<byte[], byte[]> cells) {
        int liveCount = 0;
        EntryCursor cursor = new EntryCursor();
        for (Map.Entry<byte[], byte[]> write : cells.entrySet()) {
            cursor.readCell(new ByteReader(write.getValue()));
            boolean isLive = ttl.isLive(cursor, invocation.expiryWatermark);
            ownWrites.put(
                    Arrays.copyOfRange(write.getKey(), prefix.length, write.getKey().length),
                    isLive ? Cell.copyCell(write.getValue(), cursor) : null);
            if (isLive && ++liveCount == neededCount) {
                return;
            }
        }
    }
}
