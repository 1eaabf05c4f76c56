package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.store.StoreException;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.DataFile;
import io.keylane.store.disk.Extent;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.key.SortedCursor;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable sorted sequence of one shard's entries. Any thread may read it, until {@link #freeExtents}. */
public final class Run {
    /** Approximate heap sizes of the objects of a run, a table, a section and a slice. */
    private static final int RUN_OBJECT_BYTES = 800;

    private static final int TABLE_OBJECT_BYTES = 60;
    private static final int SECTION_OBJECT_BYTES = 120;
    private static final int SLICE_OBJECT_BYTES = 120;

    private final RunReference reference;

    private final AtomicInteger referenceCount = new AtomicInteger(1);

    final @Nullable RunSlice[] slicesByClass = new RunSlice[Section.KEY_CLASS_COUNT];

    final List<RunSlice> slices;

    /** Only the {@link MetadataPlanner} uses this. */
    boolean isPlanned;

    /** The lock of the store guards this, and the manifest records it. */
    private RunBoundary boundary = RunBoundary.INITIAL;

    /** No entry is newer, whereas flushes without entries and purges advance {@code boundary}. */
    private volatile CheckpointId firstEndCheckpoint = CheckpointId.INITIAL;

    /** Changes hold the lock of the store, and the manifest records it. */
    private volatile long reclaimedExpiry = Long.MIN_VALUE;

    /** The lock of the store guards this. */
    private boolean isRelocated;

    /** The hasher of the filters, unless it is the store's, as after a restore. It is set before any lookup. */
    private @Nullable KeyHasher foreignHasher;

    private final long contentHash;
    private final long endAddress;

    final RunDirectory directory;
    final DataFile file;
    final IndexCache indexes;
    final Table[] tables;
    final byte[] tableIndex;
    final Section[] sections;

    Run(DataFile file, IndexCache indexes, RunReference reference, RunDirectory directory) {
        this.file = file;
        this.indexes = indexes;
        this.reference = reference;
        this.directory = directory;
        tables = directory.tables();
        tableIndex = directory.tableIndex();
        sections = new Section[directory.sections().size()];
        long smallFilterAddress = reference.address() + reference.directoryBytes();
        for (int number = 0; number < sections.length; number++) {
            Section.Layout layout = directory.sections().get(number);
            long address = layout.hasOwnExtent() ? layout.address() : smallFilterAddress;
            smallFilterAddress += layout.hasOwnExtent() ? 0 : layout.getDiskBytes();
            sections[number] = new Section(layout, address, Section.computeSalt(reference.salt(), number));
        }
        for (int first = 0, last = 0; last < sections.length; last++) {
            int keyClass = sections[last].layout.keyClass();
            if (last + 1 == sections.length || sections[last + 1].layout.keyClass() != keyClass) {
                slicesByClass[keyClass] = new RunSlice(this, first, last);
                first = last + 1;
            }
        }
        slices = Arrays.stream(slicesByClass).filter(Objects::nonNull).toList();
        endAddress = listExtents().stream()
                .mapToLong(extent -> extent.address + extent.byteCount)
                .max()
                .orElseThrow();
        contentHash = Arrays.stream(directory.tableHashes())
                .reduce((hash, tableHash) -> HashCommon.murmurHash3(hash) + tableHash)
                .orElse(RunParts.getRunId(reference, directory.statistics()));
    }

    /** Writes the directory of a new run, whose sections have {@code filters} in memory. {@code buffer} is empty. */
    static Run createRun(
            DataFile file,
            IndexCache indexes,
            RunDirectory directory,
            int salt,
            ByteWriter smallFilters,
            List<long[]> filters,
            ByteWriter buffer) {
        directory.writeTo(buffer);
        Checksums.appendChecksum(buffer, 0, salt);
        int directoryBytes = buffer.getSize();
        buffer.writeBytes(smallFilters.getArray(), 0, smallFilters.getSize());
        RunReference reference = new RunReference(file.writeExtent(buffer), directoryBytes, salt);
        Run run = new Run(file, indexes, reference, directory);
        for (int number = 0; number < filters.size(); number++) {
            run.sections[number].setFilter(filters.get(number));
        }
        return run;
    }

    /** Opens a run of the manifest, without its filters, and reserves its extents. A failure reserves none. */
    public static Run openRun(DataFile file, IndexCache indexes, RunReference reference) {
        if (reference.equals(RunReference.LOST)) {
            throw StoreException.createCorruption("a run was lost before the last start");
        }
        file.checkRange(reference.address(), reference.directoryBytes());
        byte[] bytes = file.readVerifiedBytes(reference.address(), reference.directoryBytes(), reference.salt());
        Run run = new Run(file, indexes, reference, RunDirectory.readFrom(bytes, bytes.length, reference.salt()));
        file.reserveExtents(run.listExtents());
        return run;
    }

    /** Returns the extents of the directory with the small filters, of the tables, and of the other filters. */
    List<Extent> listExtents() {
        List<Extent> extents = new ArrayList<>();
        extents.add(
                new Extent(reference.address(), Math.toIntExact(directory.getExtentBytes(reference.directoryBytes()))));
        extents.addAll(Arrays.asList(tables));
        directory.sections().stream()
                .filter(Section.Layout::hasOwnExtent)
                .forEach(section -> extents.add(new Extent(section.address(), section.getDiskBytes())));
        return extents;
    }

    /** Returns the size that the data file must have for this run. */
    public long getEndAddress() {
        return endAddress;
    }

    /** Returns whether the run was written to lower its address. Another attempt might not succeed either. */
    public boolean isRelocated() {
        return isRelocated;
    }

    public void markRelocated() {
        isRelocated = true;
    }

    public RunReference getReference() {
        return reference;
    }

    /** Returns the checkpoint that this run and the older ones of its shard represent together. */
    public CheckpointId getEndCheckpoint() {
        return boundary.end();
    }

    public RunBoundary getBoundary() {
        return boundary;
    }

    public void setBoundary(RunBoundary newBoundary) {
        boundary = newBoundary;
        if (firstEndCheckpoint.equals(CheckpointId.INITIAL)) {
            firstEndCheckpoint = newBoundary.end();
        }
    }

    /** Needs no lock. */
    public boolean mayHaveChangesAfter(CheckpointId checkpoint) {
        CheckpointId end = firstEndCheckpoint;
        return end.isAfter(checkpoint) || end.equals(CheckpointId.INITIAL);
    }

    /**
     * Returns the highest watermark that the shard has flushed since this run was its newest. Entries that are expired at
     * it count as deleted. An older run of the shard never has a lower one.
     */
    public long getReclaimedExpiry() {
        return reclaimedExpiry;
    }

    public synchronized void raiseReclaimedExpiry(long watermark) {
        reclaimedExpiry = Math.max(reclaimedExpiry, watermark);
    }

    public RunStatistics getStatistics() {
        return directory.statistics();
    }

    /** Returns a hash of the entries and tombstones. For a run of an earlier format, only its copies have the same. */
    public long getContentHash() {
        return contentHash;
    }

    /** Returns false for an earlier format, whose filters only the stores with the writer's hash seed can use. */
    public boolean hasHashSeed() {
        return directory.hashSeed().isPresent();
    }

    /** Declares the hasher from which the callers' key hashes come. */
    public void setStoreHasher(KeyHasher hasher) {
        long seed = directory.hashSeed().orElse(hasher.seed());
        foreignHasher = seed == hasher.seed() ? null : new KeyHasher(seed);
    }

    public boolean hasForeignFilters() {
        return foreignHasher != null;
    }

    /** Returns the hash for this run's filters of a key that has {@code storeHash} in the store. */
    long getFilterHash(byte[] key, int offset, int length, long storeHash) {
        return foreignHasher == null ? storeHash : foreignHasher.hashKey(key, offset, length);
    }

    /** Returns true also if the key's filter is not in memory. The caller is in a read epoch. */
    public boolean mayContainKey(byte[] key, int offset, int length, long hash) {
        RunSlice slice = slicesByClass[Section.getKeyClass(key, offset, length)];
        return slice != null && slice.mayContainKey(key, offset, length, hash);
    }

    /** Returns the number of this run's keys that a key stands for, which is 0 unless its {@link KeySample} has it. */
    public int getSampleWeight(SortedCursor entry, long storeHash) {
        long hash = getFilterHash(entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength(), storeHash);
        int weight = KeySample.getWeight(hash, entry.getCellLength(), directory.sampleShift());
        return weight != 0 && BloomFilter.mayContainHash(directory.sampleFilter(), KeySample.rehash(hash)) ? weight : 0;
    }

    /** Returns whether the {@link KeySample} has a key that it would not have selected with a small value. */
    public boolean hasLargeSample(SortedCursor entry, long storeHash) {
        long hash = getFilterHash(entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength(), storeHash);
        return KeySample.getWeight(hash, 0, directory.sampleShift()) == 0
                && KeySample.getWeight(hash, Integer.MAX_VALUE, directory.sampleShift()) != 0
                && BloomFilter.mayContainHash(directory.sampleFilter(), KeySample.rehash(hash))
                && mayContainKey(entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength(), storeHash);
    }

    boolean hasKeyClass(int keyClass) {
        return slicesByClass[keyClass] != null;
    }

    /** Loads what the search for a table reads first. The caller must consume the result. */
    long prefetchTableIndex() {
        return (long) tables.length + tableIndex[tableIndex.length / 3] + tableIndex[0];
    }

    public SortedCursor openCursor() {
        return RunCursor.openCursor(this).raiseReclaimedExpiry(reclaimedExpiry);
    }

    public long getDirectoryMemoryBytes() {
        return RUN_OBJECT_BYTES
                + (long) tableIndex.length
                + directory.sectionIndex().length
                + (long) Long.BYTES * directory.sampleFilter().length
                + (long) TABLE_OBJECT_BYTES * tables.length
                + (long) SECTION_OBJECT_BYTES * sections.length
                + (long) SLICE_OBJECT_BYTES * slices.size();
    }

    /** A new run has one reference. */
    public void addReference() {
        referenceCount.incrementAndGet();
    }

    /** Returns whether that was the last reference. */
    public boolean removeReference() {
        return referenceCount.decrementAndGet() == 0;
    }

    public List<RunSlice> getSlices() {
        return slices;
    }

    Stream<TableCache> streamTableCaches() {
        return slices.stream().map(slice -> slice.tableCache).filter(Objects::nonNull);
    }

    public boolean isCompact() {
        return directory.isCompact();
    }

    /** Also frees the run's memory outside the heap. */
    public void freeExtents() {
        Arrays.stream(sections).forEach(section -> section.limitPlanes(0));
        slices.forEach(RunSlice::dropIndex);
        slices.forEach(RunSlice::dropTables);
        freeTables(file, indexes, Arrays.asList(tables));
        freeFilters(file, directory.sections());
        file.freeExtent(reference.address(), directory.getExtentBytes(reference.directoryBytes()));
    }

    static void freeTables(DataFile file, IndexCache indexes, List<Table> tables) {
        for (Table table : tables) {
            indexes.removeIndex(table);
            file.freeExtent(table.address, table.byteCount);
        }
    }

    static void freeFilters(DataFile file, List<Section.Layout> sections) {
        sections.stream()
                .filter(Section.Layout::hasOwnExtent)
                .forEach(section -> file.freeExtent(section.address(), section.getDiskBytes()));
    }

    /** Returns the heap memory of the filters that are loaded now. */
    public long getFilterBytes() {
        return Arrays.stream(sections).mapToLong(Section::getResidentWordCount).sum() * Long.BYTES;
    }
}
