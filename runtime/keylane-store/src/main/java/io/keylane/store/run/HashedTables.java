package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.store.disk.Checksums;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.memory.PagePool;
import io.keylane.store.memory.PagedBytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds and drops the <i>hashed copies</i> of often read tables, outside the heap. A lookup in a copy loads about five
 * cache lines, and one in the table's index and block about 25. Not thread-safe; the caller is in a read epoch.
 *
 * <pre>
 * copy:   offset of each bucket and of their end (4 bytes each), buckets
 * bucket: the {@link Entries entries} whose hash selects it, checksum
 * </pre>
 */
public final class HashedTables {
    /** Copying this many entries costs about what one lookup in the copy saves. */
    static final int ENTRIES_PER_LOOKUP = 24;

    private static final int TABLE_BYTES_PER_BUCKET = 96;

    /** A larger entry would make the other lookups of its bucket slower than those in a block. */
    private static final int MAX_ENTRY_BYTES = 2 << 10;

    /** Bounds the copy of a table whose long keys share prefixes. */
    private static final int MAX_COPY_BYTES_PER_TABLE_BYTE = 4;

    private static final int NO_ENTRY = -1;

    private final KeyHasher hasher;
    private final PagePool pool;
    private final IntArrayList entryOffsets = new IntArrayList();

    /** For each entry, the previous one of its bucket. */
    private final IntArrayList links = new IntArrayList();

    private final ByteWriter entries = new ByteWriter();
    private final ByteWriter bucketOffsets = new ByteWriter();
    private final ByteWriter buckets = new ByteWriter();

    public HashedTables(KeyHasher hasher, PagePool pool) {
        this.hasher = hasher;
        this.pool = pool;
    }

    static int selectBucket(Table table, long hash) {
        return (int) (((hash >>> Integer.SIZE) * getBucketCount(table)) >>> Integer.SIZE);
    }

    private static int getBucketCount(Table table) {
        return table.dataBytes / TABLE_BYTES_PER_BUCKET + 1;
    }

    /**
     * Copies one table of {@code run} whose lookups have cost as much as its copy will. Returns false if there is none.
     * A table that gets no copy must qualify again.
     */
    public boolean copyNextTable(Run run) {
        for (int number = 0; number < run.tables.length; number++) {
            Table table = run.tables[number];
            if (table.hashedCopy == null && table.lookupCount > table.breakEvenLookupCount) {
                table.lookupCount = 0;
                table.hashedCopy = tryBuildCopy(table, RunCursor.openTableCursor(run, number));
                return true;
            }
        }
        return false;
    }

    private @Nullable PagedBytes tryBuildCopy(Table table, SortedCursor cursor) {
        int[] lastEntries = new int[getBucketCount(table)];
        Arrays.fill(lastEntries, NO_ENTRY);
        entries.truncate(0);
        entryOffsets.clear();
        links.clear();
        while (cursor.advance()) {
            if (cursor.getKeyLength() + cursor.getCellLength() > MAX_ENTRY_BYTES
                    || entries.getSize() / MAX_COPY_BYTES_PER_TABLE_BYTE > table.dataBytes) {
                table.breakEvenLookupCount = Integer.MAX_VALUE;
                return null;
            }
            int bucket = selectBucket(table, hasher.hashKey(cursor.getKeyArray(), cursor.getKeyOffset(), cursor.getKeyLength()));
            links.add(lastEntries[bucket]);
            lastEntries[bucket] = entryOffsets.size();
            entryOffsets.add(entries.getSize());
            Entries.writeKey(entries, cursor.getKeyArray(), cursor.getKeyOffset(), cursor.getKeyLength());
            entries.writeBytes(cursor.getCellArray(), cursor.getCellOffset(), cursor.getCellLength());
        }
        entryOffsets.add(entries.getSize());
        return tryWriteBuckets(table, lastEntries);
    }

    private @Nullable PagedBytes tryWriteBuckets(Table table, int[] lastEntries) {
        int firstOffset = (lastEntries.length + 1) * Integer.BYTES;
        bucketOffsets.truncate(0);
        buckets.truncate(0);
        for (int bucket = 0; bucket < lastEntries.length; bucket++) {
            int start = buckets.getSize();
            bucketOffsets.writeInt(firstOffset + start);
            for (int entry = lastEntries[bucket]; entry != NO_ENTRY; entry = links.getInt(entry)) {
                int offset = entryOffsets.getInt(entry);
                buckets.writeBytes(entries.getArray(), offset, entryOffsets.getInt(entry + 1) - offset);
            }
            Checksums.appendChecksum(buckets, start, table.getSalt(bucket));
        }
        bucketOffsets.writeInt(firstOffset + buckets.getSize());
        bucketOffsets.writeBytes(buckets.getArray(), 0, buckets.getSize());
        return new PagedBytes(pool).tryAppendBytes(bucketOffsets.getArray(), 0, bucketOffsets.getSize());
    }

    /** Drops the copies that no lookup has used since the previous call. */
    public static void dropUnusedCopies(Run run) {
        for (Table table : run.tables) {
            if (table.hashedCopy != null) {
                if (table.lookupCount < 0) {
                    table.dropHashedCopy();
                }
                table.lookupCount = -1;
            }
        }
    }

    public static void dropCopies(Run run) {
        Arrays.stream(run.tables).forEach(Table::dropHashedCopy);
    }

    public static long sumCopyBytes(Run run) {
        long byteCount = 0;
        for (Table table : run.tables) {
            PagedBytes copy = table.hashedCopy;
            byteCount += copy == null ? 0 : copy.getLength();
        }
        return byteCount;
    }
}
