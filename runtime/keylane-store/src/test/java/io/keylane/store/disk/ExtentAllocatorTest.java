package io.keylane.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.store.StoreException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ExtentAllocatorTest {
    private static final int PAGE_BYTES = ExtentAllocator.PAGE_BYTES;

    private record Extent(int firstPage, int pageCount) {}

    @Test
    void allocatesLowestFreeRangeAndCoalescesFreedExtents() {
        SplittableRandom random = new SplittableRandom(1);
        ExtentAllocator allocator = new ExtentAllocator();
        BitSet usedPages = new BitSet();
        List<Extent> extents = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            if (random.nextInt(200) >= extents.size()) {
                int pageCount = 1 + random.nextInt(random.nextBoolean() ? 8 : 300);
                int firstPage = findFreeRange(usedPages, pageCount);
                assertThat(allocator.allocateExtent((long) pageCount * PAGE_BYTES - 1))
                        .isEqualTo((long) firstPage * PAGE_BYTES);
                usedPages.set(firstPage, firstPage + pageCount);
                extents.add(new Extent(firstPage, pageCount));
            } else {
                Extent extent = extents.remove(random.nextInt(extents.size()));
                allocator.freeExtent((long) extent.firstPage() * PAGE_BYTES, (long) extent.pageCount() * PAGE_BYTES);
                usedPages.clear(extent.firstPage(), extent.firstPage() + extent.pageCount());
            }
            assertThat(allocator.getEndAddress()).isEqualTo((long) usedPages.length() * PAGE_BYTES);
        }
    }

    private static int findFreeRange(BitSet usedPages, int pageCount) {
        int start = usedPages.nextClearBit(0);
        for (int end = usedPages.nextSetBit(start);
                end >= 0 && end - start < pageCount;
                end = usedPages.nextSetBit(start)) {
            start = usedPages.nextClearBit(end);
        }
        return start;
    }

    @Test
    void refusesOverlappingReservation() {
        ExtentAllocator allocator = new ExtentAllocator();
        allocator.reserveExtent(2L * PAGE_BYTES, PAGE_BYTES);

        assertThatThrownBy(() -> allocator.reserveExtent(PAGE_BYTES, PAGE_BYTES + 1))
                .isInstanceOf(StoreException.class);
    }
}
