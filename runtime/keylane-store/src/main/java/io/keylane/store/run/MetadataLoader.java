package io.keylane.store.run;

import io.keylane.store.StoreException;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.DataFile;
import io.keylane.store.disk.Extent;
import io.keylane.store.disk.RangeBatch;
import io.keylane.store.memory.PagePool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives slices the filters, indexes and tables that the {@link MetadataPlanner} has planned. The caller holds a reference to each run. */
public final class MetadataLoader {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataLoader.class);

    /** Bounds how long a lookup waits behind a batch in the device's queue. */
    private static final int BATCH_BYTES = 1 << 20;

    private static final int BATCH_RANGE_COUNT = 128;

    private static final int FIRST_PLANE_COUNT = 3;

    private record FilterLoad(RunSlice slice, Section section, int level) {
        boolean isNeeded() {
            return section.getLevel() < level && !section.isFilterUnreadable;
        }

        int getFirstArray() {
            return slice.isCompact ? section.getLevel() : 0;
        }

        int getByteCount() {
            return (slice.isCompact ? level - section.getLevel() : 1) * section.layout.getArrayBytes();
        }
    }

    private final DataFile file;
    private final FilterCache filters;
    private final PagePool pool;
    private final BlockReader scratch = new BlockReader();

    public MetadataLoader(DataFile file, FilterCache filters, PagePool pool) {
        this.file = file;
        this.filters = filters;
        this.pool = pool;
    }

    public static boolean exceedsPlan(Run run) {
        return hasSection(
                        run,
                        (slice, section) -> section.getLevel() > slice.plannedLevel
                                || (slice.index != null && !slice.isIndexPlanned))
                || run.streamTableCaches().anyMatch(TableCache::exceedsPlan);
    }

    /** Frees what exceeds the plan. */
    public void shrinkRun(Run run) {
        run.streamTableCaches().forEach(TableCache::dropUnplannedTables);
        for (RunSlice slice : run.slices) {
            if (!slice.isIndexPlanned) {
                slice.dropIndex();
            }
            for (Section section : slice.getSections()) {
                if (slice.isCompact) {
                    section.limitPlanes(slice.plannedLevel);
                } else if (section.getLevel() > slice.plannedLevel) {
                    installBloomFilter(slice, section, section.getFilter());
                }
            }
        }
    }

    /** Returns whether a load has found a filter or an index of {@code run} damaged. */
    public static boolean hasUnreadableMetadata(Run run) {
        return hasSection(run, (slice, section) -> section.isFilterUnreadable || slice.isIndexUnreadable);
    }

    public static boolean needsLoad(Run run) {
        return hasSection(run, (slice, section) -> needsFilter(slice, section) || needsIndex(slice))
                || run.streamTableCaches().anyMatch(TableCache::needsLoad);
    }

    private static boolean hasSection(Run run, BiPredicate<RunSlice, Section> condition) {
        for (RunSlice slice : run.slices) {
            for (Section section : slice.getSections()) {
                if (condition.test(slice, section)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean needsFilter(RunSlice slice, Section section) {
        return new FilterLoad(slice, section, slice.plannedLevel).isNeeded();
    }

    private static boolean needsIndex(RunSlice slice) {
        return slice.isIndexPlanned && slice.index == null && !slice.isIndexUnreadable;
    }

    /** Loads what fits in memory. Lookups work without the rest, and without what is damaged. */
    public void loadRuns(List<Run> runs) {
        loadMetadata(runs, Integer.MAX_VALUE);
        runs.stream().flatMap(Run::streamTableCaches).forEach(cache -> cache.loadPlannedTables(file, pool, scratch));
    }

    /** Loads the part that saves most reads: the indexes, Bloom filters and the first planes. */
    public void loadFirstPlanes(List<Run> runs) {
        loadMetadata(runs, FIRST_PLANE_COUNT);
    }

    private void loadMetadata(List<Run> runs, int maxPlaneCount) {
        List<RunSlice> slices =
                runs.stream().flatMap(run -> run.slices.stream()).toList();
        List<FilterLoad> batch = new ArrayList<>();
        long batchBytes = 0;
        for (RunSlice slice : slices) {
            for (Section section : slice.getSections()) {
                FilterLoad load = new FilterLoad(
                        slice,
                        section,
                        slice.isCompact ? Math.min(maxPlaneCount, slice.plannedLevel) : slice.plannedLevel);
                if (load.isNeeded() && (!slice.isCompact || section.layout.getArrayBytes() <= pool.getFreeBytes())) {
                    batch.add(load);
                    batchBytes += load.getByteCount();
                }
                if (batchBytes >= BATCH_BYTES || batch.size() == BATCH_RANGE_COUNT) {
                    loadFilters(batch);
                    batch.clear();
                    batchBytes = 0;
                }
            }
        }
        loadFilters(batch);
        slices.stream()
                .filter(slice -> needsIndex(slice) && slice.indexBytes <= pool.getFreeBytes())
                .forEach(this::loadIndex);
    }

    private void loadFilters(List<FilterLoad> loads) {
        try {
            readFilters(loads);
        } catch (StoreException e) {
            if (loads.size() == 1) {
                LOG.warn(
                        "Cannot load a filter of run={}", loads.get(0).slice.run.getReference(), e);
                loads.get(0).section.isFilterUnreadable = true;
            } else {
                // The exception does not name the filter.
                loads.stream().filter(FilterLoad::isNeeded).forEach(load -> loadFilters(List.of(load)));
            }
        }
    }

    private void readFilters(List<FilterLoad> loads) {
        RangeBatch ranges = new RangeBatch(loads.size());
        for (FilterLoad load : loads) {
            Section.Layout layout = load.section.layout;
            ranges.addRange(
                    new Extent(load.section.filterAddress, layout.getDiskBytes()),
                    load.getFirstArray() * layout.getArrayBytes(),
                    load.getByteCount());
        }
        file.readRanges(ranges, new RangeBatch.Handler() {
            @Override
            public byte[] getTarget(int range, int length) {
                return scratch.prepareBuffer(length);
            }

            @Override
            public void handleRange(int range) {
                installFilter(loads.get(range), scratch.buffer, ranges.getLength(range));
            }
        });
    }

    private void installFilter(FilterLoad load, byte[] bytes, int length) {
        Section section = load.section;
        int arrayBytes = section.layout.getArrayBytes();
        for (int offset = 0, number = load.getFirstArray(); offset < length; offset += arrayBytes, number++) {
            Checksums.verifyChecksum(bytes, offset, arrayBytes, section.salt + number, section.filterAddress);
            if (!load.slice.isCompact) {
                installBloomFilter(load.slice, section, BloomFilter.readFilter(bytes, offset, section.wholeWordCount));
            } else if (!section.tryAddPlane(pool, bytes, offset)) {
                return;
            }
        }
    }

    private void installBloomFilter(RunSlice slice, Section section, long[] words) {
        filters.replaceFilter(
                slice.run, section, BloomFilter.foldToLevel(words, section.wholeWordCount, slice.plannedLevel));
    }

    private void loadIndex(RunSlice slice) {
        List<Table> tables = slice.getTables();
        CompactIndex index = new CompactIndex();
        try {
            for (int start = 0; start < tables.size(); start += CompactIndex.TABLES_PER_PART) {
                int end = Math.min(tables.size(), start + CompactIndex.TABLES_PER_PART);
                boolean isAdded =
                        index.tryAddPart(List.of(slice.run.indexes.readIndexes(tables.subList(start, end))), pool);
                if (!isAdded) {
                    slice.indexBytes = index.getByteCount() * tables.size() / end;
                    index.freePages();
                    return;
                }
            }
        } catch (StoreException e) {
            LOG.warn("Cannot load an index of run={}", slice.run.getReference(), e);
            slice.isIndexUnreadable = true;
            index.freePages();
            return;
        }
        slice.indexBytes = index.getByteCount();
        slice.index = index;
    }
}
