package io.keylane.store.run;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one class in a run. It is the unit to which the {@link MetadataPlanner} gives memory.
 *
 * <p>Thread ownership: readers use the lookup methods in a read epoch. One task plans, and one at a time loads, with a
 * reference to the run, so never while it is freed.
 */
public final class RunSlice {
    private static final float[] BLOOM_FALSE_POSITIVE_RATES = {1, 0.24f, 0.03f, 0.003f};
    private static final int SPARSE_BYTES_PER_COMPACT_BYTE = 3;

    final Run run;
    final boolean isCompact;
    final int keyClass;
    final int firstTable;
    final int lastTable;
    volatile @Nullable CompactIndex index;
    /** Exists once the store is far larger than the page cache, if the key class is read. */
    volatile @Nullable TableCache tableCache;

    volatile int plannedLevel;
    volatile boolean isIndexPlanned;
    boolean isIndexUnreadable;

    /** An estimate until the index is first loaded. */
    long indexBytes;

    private final int firstSection;
    private final int lastSection;
    private final long wordCount;

    RunSlice(Run run, int firstSection, int lastSection) {
        this.run = run;
        this.firstSection = firstSection;
        this.lastSection = lastSection;
        isCompact = run.isCompact();
        keyClass = run.sections[firstSection].layout.keyClass();
        firstTable = run.sections[firstSection].layout.firstTable();
        lastTable = run.sections[lastSection].layout.lastTable();
        wordCount = getSections().stream()
                .mapToLong(section -> section.wholeWordCount)
                .sum();
        indexBytes = getTables().stream().mapToLong(Table::getIndexBytes).sum() / SPARSE_BYTES_PER_COMPACT_BYTE;
    }

    List<Section> getSections() {
        return Arrays.asList(run.sections).subList(firstSection, lastSection + 1);
    }

    List<Table> getTables() {
        return Arrays.asList(run.tables).subList(firstTable, lastTable + 1);
    }

    /** Returns true also if the key's filter is not in memory. */
    boolean mayContainKey(byte[] key, int offset, int length, long hash) {
        return findSection(key, offset, length).mayContainHash(run.getFilterHash(key, offset, length, hash));
    }

    Section findSection(byte[] key, int offset, int length) {
        return run.sections[
                firstSection == lastSection
                        ? firstSection
                        : SparseIndex.findPart(
                                run.directory.sectionIndex(), firstSection, lastSection, key, offset, length)];
    }

    int findTableNumber(byte[] key, int offset, int length) {
        return firstTable == lastTable
                ? firstTable
                : SparseIndex.findPart(run.tableIndex, firstTable, lastTable, key, offset, length);
    }

    float estimateKeyCount() {
        return (float) wordCount * (isCompact ? Long.SIZE : BloomFilter.KEYS_PER_WORD);
    }

    int getMaxLevel() {
        return isCompact ? run.sections[firstSection].layout.planeCount() : BloomFilter.MAX_LEVEL;
    }

    float getFalsePositiveRate(int level) {
        return isCompact ? 1f / (1 << level) : BLOOM_FALSE_POSITIVE_RATES[level];
    }

    long getFilterBytes(int level, int pageBytes) {
        if (level == 0) {
            return 0;
        }
        if (!isCompact) {
            return (wordCount * Long.BYTES) >> (BloomFilter.MAX_LEVEL - level);
        }
        // Half of each section's last page is unused.
        return Math.max(pageBytes, level * wordCount * Long.BYTES + (lastSection - firstSection + 1L) * pageBytes / 2);
    }

    public long getOffHeapFilterBytes() {
        return isCompact
                ? getSections().stream()
                        .mapToLong(section -> (long) Long.BYTES * section.wholeWordCount * section.getLevel())
                        .sum()
                : 0;
    }

    public long getOffHeapIndexBytes() {
        CompactIndex residentIndex = index;
        return residentIndex == null ? 0 : residentIndex.getByteCount();
    }

    public long getCachedTableBytes() {
        TableCache cache = tableCache;
        return cache == null ? 0 : cache.getResidentBytes();
    }

    void dropTables() {
        TableCache cache = tableCache;
        if (cache != null) {
            cache.dropAllTables();
        }
    }

    void dropIndex() {
        CompactIndex residentIndex = index;
        if (residentIndex != null) {
            index = null;
            residentIndex.freePages();
        }
    }
}
