package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.store.disk.DataFile;
import io.keylane.store.key.SortedCursor;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** An immutable sorted sequence of one shard's entries. Any thread may read it, until {@link #freeExtents}. */
public final class Run {
    /** Approximate heap sizes of the objects of a run and of a table. */
    private static final int RUN_OBJECT_BYTES = 512;

    private static final int TABLE_OBJECT_BYTES = 72;

    private final RunReference reference;
    private final RunDirectory directory;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private volatile BloomFilter filter;

    final DataFile file;
    final IndexCache indexes;
    final Table[] tables;
    final byte[] tableIndex;

    Run(DataFile file, IndexCache indexes, RunReference reference, RunDirectory directory, BloomFilter filter) {
        this.file = file;
        this.indexes = indexes;
        this.reference = reference;
        this.directory = directory;
        this.filter = filter;
        tables = directory.tables();
        tableIndex = directory.tableIndex();
    }

    /** Opens a run of the manifest, without its filter, and reserves its extents. */
    public static Run openRun(DataFile file, IndexCache indexes, RunReference reference) {
        file.checkRange(reference.address(), reference.directoryBytes());
        byte[] bytes = file.readVerifiedBytes(reference.address(), reference.directoryBytes(), reference.salt());
        RunDirectory directory = RunDirectory.readFrom(new ByteReader(bytes), reference.salt());
        file.reserveExtent(reference.address(), directory.getExtentBytes(reference.directoryBytes()));
        for (Table table : directory.tables()) {
            file.reserveExtent(table.address, table.getExtentBytes());
        }
        return new Run(file, indexes, reference, directory, BloomFilter.MATCH_ALL);
    }

    public RunReference getReference() {
        return reference;
    }

    public RunStatistics getStatistics() {
        return directory.statistics();
    }

    /** Returns zero if the run may hold a key with this hash. */
    public long getMissingFilterBits(long hash) {
        return filter.getMissingBits(hash);
    }

    BloomFilter getFilter() {
        return filter;
    }

    Table findTable(byte[] key, int offset, int length) {
        return tables[SparseIndex.findPart(tableIndex, key, offset, length)];
    }

    /** Returns the entries from {@code fromKey} on. */
    public SortedCursor openCursor(byte[] fromKey) {
        return new RunCursor(this, fromKey);
    }

    public long getDirectoryMemoryBytes() {
        return RUN_OBJECT_BYTES + tableIndex.length + (long) TABLE_OBJECT_BYTES * tables.length;
    }

    /** Returns the memory that the filter needs, whether or not it is loaded. */
    public long getFilterBytes() {
        return (long) Long.BYTES * directory.filterWordCount();
    }

    public boolean isFilterLoaded() {
        return filter != BloomFilter.MATCH_ALL;
    }

    public void loadFilter() {
        filter = BloomFilter.readFrom(
                file,
                getFilterAddress(reference),
                ~reference.salt(),
                directory.filterWordCount(),
                directory.filterBitsPerWord());
    }

    static long getFilterAddress(RunReference reference) {
        return reference.address() + DataFile.roundToPages(reference.directoryBytes());
    }

    public void unloadFilter() {
        filter = BloomFilter.MATCH_ALL;
    }

    /** A new run has one reference. */
    public void addReference() {
        referenceCount.incrementAndGet();
    }

    /** Returns whether that was the last reference. */
    public boolean removeReference() {
        return referenceCount.decrementAndGet() == 0;
    }

    public void freeExtents() {
        freeTables(file, indexes, Arrays.asList(tables));
        file.freeExtent(reference.address(), directory.getExtentBytes(reference.directoryBytes()));
    }

    static void freeTables(DataFile file, IndexCache indexes, List<Table> tables) {
        for (Table table : tables) {
            indexes.removeIndex(table);
            file.freeExtent(table.address, table.getExtentBytes());
        }
    }
}
