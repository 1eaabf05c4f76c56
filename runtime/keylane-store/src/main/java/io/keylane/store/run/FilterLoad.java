package io.keylane.store.run;

import io.keylane.store.StoreException;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.Extent;
import io.keylane.store.disk.RangeBatch;
import java.util.List;
import java.util.function.BiConsumer;

/** A planned read of a section's filter, which is then folded to {@code wordCount} words. A higher rank is more urgent. */
record FilterLoad(Run run, Section section, int wordCount, int rank) {
    /** Reads the filters of one store with one batch. Each load goes to a handler at least once. */
    static void executeLoads(
            List<FilterLoad> loads,
            BiConsumer<FilterLoad, long[]> filterHandler,
            BiConsumer<FilterLoad, StoreException> failureHandler) {
        try {
            readFilters(loads, filterHandler);
        } catch (StoreException e) {
            if (loads.size() == 1) {
                failureHandler.accept(loads.get(0), e);
            } else {
                // The exception does not name the filter.
                loads.forEach(load -> executeLoads(List.of(load), filterHandler, failureHandler));
            }
        }
    }

    private static void readFilters(List<FilterLoad> loads, BiConsumer<FilterLoad, long[]> filterHandler) {
        RangeBatch ranges = new RangeBatch(loads.size());
        for (FilterLoad load : loads) {
            int diskBytes = load.section.layout.getDiskBytes();
            ranges.addRange(new Extent(load.section.filterAddress, diskBytes), 0, diskBytes);
        }
        loads.get(0).run.file.readRanges(ranges, new RangeBatch.Handler() {
            private byte[] buffer = {};

            @Override
            public byte[] getTarget(int range, int length) {
                buffer = length > buffer.length ? new byte[length] : buffer;
                return buffer;
            }

            @Override
            public void handleRange(int range) {
                FilterLoad load = loads.get(range);
                Checksums.verifyChecksum(
                        buffer, 0, ranges.getLength(range), load.section.salt, ranges.getAddress(range));
                long[] filter = BloomFilter.readFilter(buffer, 0, load.section.wholeWordCount);
                filterHandler.accept(load, BloomFilter.foldFilter(filter, load.wordCount));
            }
        });
    }
}
