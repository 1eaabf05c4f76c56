package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.DataFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Divides the keys of a new run into {@link Section sections}, and builds their filters. Not thread-safe. */
final class SectionWriter {
    private final RunLayout runLayout;
    private final ByteWriter smallFilters = new ByteWriter();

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

    /** {@code hashes} is scratch space. */
    SectionWriter(DataFile file, int runSalt, RunLayout layout, LongArrayList hashes) {
        this.file = file;
        this.runSalt = runSalt;
        this.hashes = hashes;
        retainableBytes = layout.maxFilterBytes();
        runLayout = layout;
        hashes.clear();
    }

    /** Precedes {@link #addHash}. The key is in {@code table}, and shares {@code sharedLength} bytes with the previous. */
    void addKey(byte[] key, int offset, int length, int sharedLength, int table) {
        if (hashes.size() == runLayout.sectionKeyCount()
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
        if (KeySample.getWeight(hash, cellLength, runLayout.sampleShift()) != 0) {
            sampledHashes.add(KeySample.rehash(hash));
        }
    }

    private void finishSection() {
        if (hashes.isEmpty()) {
            return;
        }
        boolean isCompact = runLayout.isCompact();
        long[][] arrays =
                isCompact ? RibbonFilter.createPlanes(hashes) : new long[][] {BloomFilter.createFilter(hashes)};
        hashes.clear();
        Section.Layout layout =
                new Section.Layout(keyClass, firstTable, lastTable, arrays[0].length, isCompact ? arrays.length : 0, 0);
        retainableBytes -= layout.getDiskBytes();
        filters.add(isCompact || (layout.hasOwnExtent() && retainableBytes < 0) ? BloomFilter.MATCH_ALL : arrays[0]);
        ByteWriter buffer = layout.hasOwnExtent()
                ? new ByteWriter((int) DataFile.roundToPages(layout.getDiskBytes()))
                : smallFilters;
        for (int number = 0; number < arrays.length; number++) {
            int start = buffer.getSize();
            BloomFilter.writeFilter(buffer, arrays[number]);
            Checksums.appendChecksum(buffer, start, Section.computeSalt(runSalt, layouts.size()) + number);
        }
        long address = layout.hasOwnExtent() ? file.allocateExtent(layout.getDiskBytes()) : 0;
        layouts.add(layout.withAddress(address));
        if (layout.hasOwnExtent()) {
            file.writePages(address, buffer);
        }
    }

    /** Ends the last section. */
    RunDirectory createDirectory(
            Table[] tables, byte[] tableIndex, RunStatistics statistics, long[] tableHashes, long hashSeed) {
        finishSection();
        return new RunDirectory(
                tables,
                tableIndex,
                layouts,
                index.buildIndex(0),
                BloomFilter.createFilter(sampledHashes),
                runLayout.sampleShift(),
                statistics,
                tableHashes,
                OptionalLong.of(hashSeed));
    }

    /** Returns the filters that have no extent of their own, which follow the directory. */
    ByteWriter getSmallFilters() {
        return smallFilters;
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
