package io.keylane.engine.cache;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The cache's pages in allocation order. An address combines a page id and an offset in 32 bits. */
final class PageLog {
    private static final int MAX_PAGE_BYTES = 64 << 10;
    private static final int MIN_PAGE_BYTES = 256;
    private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(MAX_PAGE_BYTES / CachePage.ALIGNMENT);
    private static final int MAX_PAGE_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);

    /** The smallest page of a large cache has a quarter of the usual size; half of the ids are left for overdraft. */
    static final long MAX_BUDGET_BYTES = (long) MAX_PAGE_COUNT * MAX_PAGE_BYTES / 8;

    private final int pageBytes;
    private final ArrayDeque<CachePage> pages = new ArrayDeque<>();
    private final ArrayDeque<Integer> freeIds = new ArrayDeque<>();

    /** Evictions come in bursts after a checkpoint. A new array would cost a promotion to the old generation. */
    private final ArrayDeque<byte[]> spareArrays = new ArrayDeque<>();

    private final ArrayList<@Nullable CachePage> pagesById = new ArrayList<>();
    private @Nullable CachePage openPage;
    private long allocatedBytes;
    private long byteCount;

    PageLog(long budgetBytes) {
        pageBytes = (int) Math.max(MIN_PAGE_BYTES, Math.min(MAX_PAGE_BYTES, budgetBytes / 32));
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
        pagesById.set(page.id, null);
        freeIds.push(page.id);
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
        return Objects.requireNonNull(pagesById.get(address >>> OFFSET_BITS));
    }

    static int getOffset(int address) {
        return (address & ((1 << OFFSET_BITS) - 1)) * CachePage.ALIGNMENT;
    }

    static int getAddress(CachePage page, int offset) {
        return (page.id << OFFSET_BITS) | (offset / CachePage.ALIGNMENT);
    }

    private CachePage addPage(byte[] bytes) {
        if (freeIds.isEmpty()) {
            if (pagesById.size() == MAX_PAGE_COUNT) {
                throw new IllegalStateException("The state cache exceeds maxPageCount=" + MAX_PAGE_COUNT);
            }
            freeIds.push(pagesById.size());
            pagesById.add(null);
        }
        CachePage page = new CachePage(freeIds.pop(), bytes, allocatedBytes);
        pagesById.set(page.id, page);
        pages.addLast(page);
        allocatedBytes += bytes.length;
        byteCount += bytes.length;
        return page;
    }
}
