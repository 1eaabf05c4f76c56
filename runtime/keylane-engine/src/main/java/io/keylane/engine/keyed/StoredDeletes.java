package io.keylane.engine.keyed;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.PrefixDeletes;
import java.util.ArrayList;
import java.util.List;

/** The deletes of the stored entries of one cleared collection. They are in chunks, so that no large array grows. */
final class StoredDeletes {
    private static final int CHUNK_BYTES = 48 << 10;

    final byte[] prefix;

    /** Each has whole entries in the format of {@link Entries}. */
    final List<ByteWriter> chunks = new ArrayList<>(1);

    long byteCount;

    /** Whether storage finds the keys itself. See {@link PrefixDeletes}. */
    boolean isPrefixDelete;

    StoredDeletes(byte[] prefix) {
        this.prefix = prefix;
    }

    void replaceWithPrefixDelete() {
        chunks.clear();
        byteCount = 0;
        isPrefixDelete = true;
        addDelete(PrefixDeletes.createKey(prefix));
    }

    /** Returns the size of the added entry. */
    int addDelete(byte[] storageKey) {
        if (chunks.isEmpty() || chunks.get(chunks.size() - 1).getSize() >= CHUNK_BYTES) {
            chunks.add(new ByteWriter());
        }
        ByteWriter chunk = chunks.get(chunks.size() - 1);
        int oldSize = chunk.getSize();
        Entries.writeKey(chunk, storageKey, 0, storageKey.length);
        Entries.writeAbsentCell(chunk);
        int entryBytes = chunk.getSize() - oldSize;
        byteCount += entryBytes;
        return entryBytes;
    }
}
