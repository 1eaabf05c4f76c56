package io.keylane.store.memory;

import com.sun.jna.Memory;
import com.sun.jna.Pointer;
import io.keylane.store.disk.linux.SystemMemory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/**
 * The store's off-heap budget, in pages of one size, so that memory moves between its users without fragmentation. Slabs
 * of pages are taken from the system when they are first needed. Thread-safe.
 */
public final class PagePool {
    static final int NO_PAGE = -1;

    private static final int MAX_SLAB_BYTES = 64 << 20;

    private final int pageShift;
    private final int slabShift;
    private final Executor afterCurrentReads;
    private final BooleanSupplier isMemoryExhausted;
    private final List<Memory> allocations = new ArrayList<>();

    /** A page is published to a reader after its slab. */
    private final ByteBuffer[] slabs;

    private int maxPageCount;
    private int createdPageCount;
    private int usedPageCount;
    private final AtomicInteger retiredPageCount = new AtomicInteger();

    /** Each free page starts with the number of the next. */
    private int firstFreePage = NO_PAGE;

    /**
     * @param pageBytes a power of two
     * @param afterCurrentReads runs an action when no read that is in progress now can still access a page
     */
    public PagePool(long maxBytes, int pageBytes, Executor afterCurrentReads) {
        this(maxBytes, pageBytes, afterCurrentReads, SystemMemory::isExhausted);
    }

    PagePool(long maxBytes, int pageBytes, Executor afterCurrentReads, BooleanSupplier isMemoryExhausted) {
        this.isMemoryExhausted = isMemoryExhausted;
        this.afterCurrentReads = afterCurrentReads;
        pageShift = Integer.numberOfTrailingZeros(pageBytes);
        slabShift = Integer.numberOfTrailingZeros(MAX_SLAB_BYTES) - pageShift;
        maxPageCount = Math.toIntExact(maxBytes >> pageShift);
        slabs = new ByteBuffer[(maxPageCount >> slabShift) + 1];
    }

    public synchronized long getMaxBytes() {
        return (long) maxPageCount << pageShift;
    }

    public synchronized long getUsedBytes() {
        return (long) usedPageCount << pageShift;
    }

    public synchronized long getFreeBytes() {
        return getMaxBytes() - getUsedBytes();
    }

    /** Returns whether pages will become free when the current reads end. */
    public boolean hasRetiredPages() {
        return retiredPageCount.get() > 0;
    }

    public int getPageBytes() {
        return 1 << pageShift;
    }

    int getPageShift() {
        return pageShift;
    }

    ByteBuffer getSlab(int page) {
        return slabs[page >>> slabShift];
    }

    int getSlabOffset(int page) {
        return (page & ((1 << slabShift) - 1)) << pageShift;
    }

    /** Returns a page with undefined contents, or {@link #NO_PAGE}. */
    synchronized int tryAllocatePage() {
        int page = firstFreePage;
        if (page != NO_PAGE) {
            firstFreePage = getSlab(page).getInt(getSlabOffset(page));
        } else if (createdPageCount < maxPageCount && (getSlabOffset(createdPageCount) > 0 || tryAddSlab())) {
            page = createdPageCount++;
        } else {
            return NO_PAGE;
        }
        usedPageCount++;
        return page;
    }

    private boolean tryAddSlab() {
        if (!allocations.isEmpty() && isMemoryExhausted.getAsBoolean()) {
            maxPageCount = createdPageCount;
            LoggerFactory.getLogger(PagePool.class)
                    .warn(
                            "The machine is short of memory, so the off-heap cache stays at bytes={} until a restart",
                            getMaxBytes());
            return false;
        }
        Memory memory = new Memory(Math.min(MAX_SLAB_BYTES, (long) (maxPageCount - createdPageCount) << pageShift));
        if (memory.size() >= MAX_SLAB_BYTES / 4) {
            SystemMemory.requestHugePages(Pointer.nativeValue(memory), memory.size());
        }
        slabs[allocations.size()] = memory.getByteBuffer(0, memory.size()).order(ByteOrder.BIG_ENDIAN);
        allocations.add(memory);
        return true;
    }

    synchronized void freePage(int page) {
        if (!allocations.isEmpty()) {
            getSlab(page).putInt(getSlabOffset(page), firstFreePage);
            firstFreePage = page;
            usedPageCount--;
        }
    }

    void freePagesAfterCurrentReads(int[] pages) {
        retiredPageCount.addAndGet(pages.length);
        afterCurrentReads.execute(() -> {
            Arrays.stream(pages).forEach(this::freePage);
            retiredPageCount.addAndGet(-pages.length);
        });
    }

    /** Returns the memory to the system. Any later access to a page throws. */
    public void close() {
        List<Memory> freedAllocations;
        synchronized (this) {
            Arrays.fill(slabs, ByteBuffer.allocate(0));
            freedAllocations = List.copyOf(allocations);
            allocations.clear();
            firstFreePage = NO_PAGE;
            maxPageCount = 0;
        }
        afterCurrentReads.execute(() -> freedAllocations.forEach(Memory::close));
    }
}
