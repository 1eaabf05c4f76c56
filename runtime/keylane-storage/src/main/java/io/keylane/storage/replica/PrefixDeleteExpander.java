package io.keylane.storage.replica;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.PageRequest;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.PrefixDeletes;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.store.ScanRange;
import io.keylane.store.StateStore;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Replaces the {@link PrefixDeletes} of a segment with deletes of single entries, one page at a time. All replicas of a shard have
 * the same entries before a segment, and so apply the same deletes.
 *
 * <p>Thread ownership: the apply loop.
 */
final class PrefixDeleteExpander {
    private static final int MAX_PAGE_ENTRY_COUNT = 1 << 17;
    private static final int MAX_PAGE_BYTES = 4 << 20;

    private final StateStore store;
    private final long storeShard;
    private final Consumer<byte[]> partConsumer;

    /** {@code partConsumer} is that of {@link StateStore#applySegmentParts}, so scans do not see the parts that it has received. */
    PrefixDeleteExpander(StateStore store, long storeShard, Consumer<byte[]> partConsumer) {
        this.store = store;
        this.storeShard = storeShard;
        this.partConsumer = partConsumer;
    }

    void addPart(byte[] entries) {
        List<byte[]> prefixes = PrefixDeletes.listPrefixes(entries);
        prefixes.forEach(this::addDeletes);
        partConsumer.accept(prefixes.isEmpty() ? entries : PrefixDeletes.selectOtherEntries(entries));
    }

    private void addDeletes(byte[] prefix) {
        byte[] fromKey = prefix;
        byte[] toKey = StorageKeys.getPrefixEnd(prefix);
        ByteWriter page = new ByteWriter();
        ByteWriter deletes = new ByteWriter();
        while (true) {
            page.truncate(0);
            deletes.truncate(0);
            ScanRange range = new ScanRange(
                    fromKey,
                    toKey,
                    MAX_PAGE_ENTRY_COUNT,
                    MAX_PAGE_BYTES,
                    cellBytes -> true,
                    /* isTail= */ false,
                    /* omitsValues= */ true);
            boolean isLast = store.scanEntries(storeShard, range, page);
            EntryCursor entry = new EntryCursor();
            for (ByteReader reader = new ByteReader(page.getArray(), 0, page.getSize());
                    reader.getRemainingBytes() > 0; ) {
                entry.readEntry(reader);
                Entries.writeKey(deletes, page.getArray(), entry.getKeyOffset(), entry.getKeyLength());
                Entries.writeAbsentCell(deletes);
            }
            partConsumer.accept(deletes.toByteArray());
            if (isLast) {
                return;
            }
            fromKey = PageRequest.computeNextKey(
                    Arrays.copyOfRange(page.getArray(), entry.getKeyOffset(), entry.getCellOffset()));
        }
    }
}
