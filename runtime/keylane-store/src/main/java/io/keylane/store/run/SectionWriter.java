package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.DataFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Divides the keys of a new run into {@link Section sections}, and builds their filters. Not thread-safe. */
final class SectionWriter {
    private final int maxKeyCount;

    private final DataFile file;
    private final int runSalt;
    private final LongArrayList hashes;
    private final LongArrayList sampledHashes = new LongArrayList();
    private final SparseIndex.Builder index = new SparseIndex.Builder();
    private final List<Section.Layout> layouts = new ArrayList<>();
    private final List<long[]> filters = new ArrayList<>();
    private long retainableBytes;
    private int keyClass = -1;
    private int firstTable;
    private int lastTable;

    /** Beyond {@code maxFilterBytes}, large filters are only on the disk. {@code hashes} is scratch space. */
    SectionWriter(DataFile file, int runSalt, RunLayout layout, LongArrayList hashes) {
        this.file = file;
        this.runSalt = runSalt;
        this.hashes = hashes;
        retainableBytes = layout.maxFilterBytes();
        maxKeyCount = layout.sectionKeyCount();
        hashes.clear();
    }

    /** Precedes {@link #addHash}. The key is in {@code table}, and shares {@code sharedLength} bytes with the previous. */
    void addKey(byte[] key, int offset, int length, int sharedLength, int table) {
        if (hashes.size() == maxKeyCount
                || (sharedLength == 0 && Section.getKeyClass(key, offset, length) != keyClass)) {
            finishSection();
            index.addPart(key, offset, Math.min(length, sharedLength + 1), 0);
            keyClass = Section.getKeyClass(key, offset, length);
            firstTable = table;
        }
        lastTable = table;
    }

    void addHash(long hash, int cellLength) {
        hashes.add(hash);
        if (KeySample.getWeight(hash, cellLength) != 0) {
            sampledHashes.add(KeySample.rehash(hash));
        }
    }

    private void finishSection() {
        if (hashes.isEmpty()) {
            return;
        }
        long[] filter = BloomFilter.createFilter(hashes);
        hashes.clear();
        boolean hasOwnExtent = Section.Layout.needsOwnExtent(filter.length);
        int diskBytes = filter.length * Long.BYTES + Checksums.BYTES;
        long address = hasOwnExtent ? file.allocateExtent(diskBytes) : 0;
        layouts.add(new Section.Layout(keyClass, firstTable, lastTable, filter.length, address));
        retainableBytes -= diskBytes;
        filters.add(hasOwnExtent && retainableBytes < 0 ? BloomFilter.MATCH_ALL : filter);
        if (hasOwnExtent) {
            ByteWriter buffer = new ByteWriter((int) DataFile.roundToPages(diskBytes));
            appendFilter(buffer, filter, layouts.size() - 1);
            file.writePages(address, buffer);
        }
    }

    private void appendFilter(ByteWriter buffer, long[] filter, int sectionNumber) {
        int start = buffer.getSize();
        BloomFilter.writeFilter(buffer, filter);
        Checksums.appendChecksum(buffer, start, Section.computeSalt(runSalt, sectionNumber));
    }

    /** Ends the last section. */
    RunDirectory createDirectory(Table[] tables, byte[] tableIndex, RunStatistics statistics) {
        finishSection();
        return new RunDirectory(
                tables, tableIndex, layouts, index.buildIndex(0), BloomFilter.createFilter(sampledHashes), statistics);
    }

    /** Returns the filters that have no extent of their own, which follow the directory. */
    ByteWriter encodeSmallFilters() {
        ByteWriter buffer = new ByteWriter(Math.toIntExact(layouts.stream()
                .filter(layout -> !layout.hasOwnExtent())
                .mapToLong(Section.Layout::getDiskBytes)
                .sum()));
        for (int number = 0; number < layouts.size(); number++) {
            if (!layouts.get(number).hasOwnExtent()) {
                appendFilter(buffer, filters.get(number), number);
            }
        }
        return buffer;
    }

    List<long[]> getFilters() {
        return filters;
    }

    /** Frees what was written for a run that will not be finished. */
    void freeExtents() {
        Run.freeFilters(file, layouts);
        layouts.clear();
    }
}
