package io.keylane.engine.cache;

import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The cache's pages in allocation order. An address combines a page id and an offset in 32 bits. Ids are consecutive, and wrap. */
final class PageLog {
    private static final int MAX_PAGE_BYTES = 256 << 10;
    private static final int MIN_PAGE_BYTES = 256;
    private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(MAX_PAGE_BYTES / CachePage.ALIGNMENT);
    private static final int ID_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);
    private static final int MAX_PAGE_COUNT = ID_COUNT - (1 << (CacheIndex.STALE_ADDRESS_BITS - OFFSET_BITS));
    /** A page is this much smaller than a power of 2, so that a whole number of them fills a region of the heap. */
    private static final int ARRAY_HEADER_BYTES = 32;

    /** The smallest page of a large cache has a quarter of the usual size; a quarter of the ids are left for overdraft. */
    static final long MAX_BUDGET_BYTES = (long) ID_COUNT * MAX_PAGE_BYTES / 8;

    private final int pageBytes;
    private final ArrayDeque<CachePage> pages = new ArrayDeque<>();

    /** Evictions come in bursts after a checkpoint. A new array would cost a promotion to the old generation. */
    private final ArrayDeque<byte[]> spareArrays = new ArrayDeque<>();

    /** Indexed by the low bits of the id. */
    private @Nullable CachePage[] pagesById = new CachePage[1];

    private int nextId;
    private @Nullable CachePage openPage;
    private long allocatedBytes;
    private long byteCount;

    PageLog(long budgetBytes) {
        pageBytes = (int) Math.max(MIN_PAGE_BYTES, Math.min(MAX_PAGE_BYTES - ARRAY_HEADER_BYTES, budgetBytes / 32));
    }

    /** Returns a page with {@code entryBytes} free bytes. A large entry gets a page of its own. */
    CachePage reservePage(int entryBytes) {
        if (entryBytes > pageBytes / 4) {
            return addPage(new byte[entryBytes]);
        }
        if (openPage == null || openPage.size + entryBytes > pageBytes) {
            openPage = addPage(spareArrays.isEmpty() ? new byte[pageBytes] : spareArrays.pop());
        }
        return openPage;
    }

    @Nullable
    CachePage getOldestPage() {
        return pages.peekFirst();
    }

    Iterable<CachePage> getPages() {
        return pages;
    }

    void removeOldestPage() {
        CachePage page = pages.removeFirst();
        pagesById[page.id & (pagesById.length - 1)] = null;
        byteCount -= page.bytes.length;
        if (page == openPage) {
            openPage = null;
        }
        if (page.bytes.length == pageBytes && spareArrays.size() <= pages.size() / 8) {
            spareArrays.push(page.bytes);
        }
    }

    /** Returns the bytes that were allocated since {@code page}. */
    long getAge(CachePage page) {
        return allocatedBytes - page.logPosition;
    }

    long getByteCount() {
        return byteCount;
    }

    CachePage getPage(int address) {
        return Objects.requireNonNull(findPage(address));
    }

    /** For the address of an evicted entry, returns null or any page. */
    @Nullable
    CachePage findPage(int address) {
        return pagesById[(address >>> OFFSET_BITS) & (pagesById.length - 1)];
    }

    /** Returns the first address of the page that follows {@code page}. */
    static int getEndAddress(CachePage page) {
        return (page.id + 1) << OFFSET_BITS;
    }

    static int getOffset(int address) {
        return (address & ((1 << OFFSET_BITS) - 1)) * CachePage.ALIGNMENT;
    }

    static int getAddress(CachePage page, int offset) {
        return (page.id << OFFSET_BITS) | (offset / CachePage.ALIGNMENT);
    }

    private CachePage addPage(byte[] bytes) {
        if (pages.size() == MAX_PAGE_COUNT) {
            throw new IllegalStateException("The state cache exceeds maxPageCount=" + MAX_PAGE_COUNT);
        }
        if (pages.size() == pagesById.length) {
            pagesById = new CachePage[2 * pagesById.length];
            pages.forEach(this::registerPage);
        }
        CachePage page = new CachePage(nextId, bytes, allocatedBytes);
        nextId = (nextId + 1) % ID_COUNT;
        registerPage(page);
        pages.addLast(page);
        allocatedBytes += bytes.length;
        byteCount += bytes.length;
        return page;
    }

    private void registerPage(CachePage page) {
        pagesById[page.id & (pagesById.length - 1)] = page;
    }
}
