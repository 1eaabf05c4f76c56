package io.keylane.engine.cache;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the cache's pages to one {@link StateLog} per state, and selects those to evict. An address combines a page id and
 * an offset in 32 bits.
 */
final class PageStore {
    private static final int MAX_PAGE_BYTES = 256 << 10;
    private static final int MIN_PAGE_BYTES = 256;
    private static final int PAGES_PER_BUDGET = 128;
    private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(MAX_PAGE_BYTES / CachePage.ALIGNMENT);
    private static final int ID_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);

    /** With more ids than pages, few evictions need a pass over the index. */
    private static final int IDS_PER_PAGE = 8;

    /** States whose ids differ by a multiple of this share a log. It bounds the unused memory of open pages. */
    private static final int MAX_LOG_COUNT = 16;

    /** A page is this much smaller than a power of 2, so that a whole number of them fills a region of the heap. */
    private static final int ARRAY_HEADER_BYTES = 32;

    /** The smallest page of a large cache has a quarter of the usual size; half of the ids are left for overdraft. */
    static final long MAX_BUDGET_BYTES = (long) ID_COUNT * MAX_PAGE_BYTES / 8;

    private final long budgetBytes;
    private final int usualPageBytes;
    private final Runnable beforeIdReuse;
    private final List<StateLog> logs = new ArrayList<>();
    private final @Nullable StateLog[] logsByState = new StateLog[MAX_LOG_COUNT];

    /** Evictions come in bursts after a checkpoint. A new array would cost a promotion to the old generation. */
    private final ArrayDeque<byte[]> spareArrays = new ArrayDeque<>();

    /** The ids of the present pages, and of those that were evicted since {@code beforeIdReuse} ran. */
    private final BitSet usedIds = new BitSet();

    private @Nullable CachePage[] pagesById = new CachePage[IDS_PER_PAGE];
    private int pageBytes;
    private int pageCount;
    private long byteCount;
    private long bytesSinceDecay;

    /** {@code beforeIdReuse} must discard all addresses for which {@link #isEvicted} is true. */
    PageStore(long budgetBytes, Runnable beforeIdReuse) {
        this.budgetBytes = budgetBytes;
        this.beforeIdReuse = beforeIdReuse;
        usualPageBytes = computePageBytes(budgetBytes);
        pageBytes = usualPageBytes;
    }

    /** Returns a page with {@code entryBytes} free bytes for the state of {@code firstKeyByte}. A large entry gets its own. */
    CachePage reservePage(byte firstKeyByte, int entryBytes) {
        StateLog log = getLog(firstKeyByte & (MAX_LOG_COUNT - 1));
        log.countAppend();
        if (entryBytes > pageBytes / 4) {
            return addPage(log, entryBytes);
        }
        CachePage page = log.openPage;
        if (page == null || page.size + entryBytes > page.bytes.length) {
            page = addPage(log, pageBytes);
            log.openPage = page;
        }
        return page;
    }

    /** Returns the oldest page of the log with the lowest utility per byte, among those that {@code completedEpoch} has unpinned. */
    @Nullable
    CachePage selectPageToEvict(long completedEpoch) {
        CachePage selected = null;
        for (StateLog log : logs) {
            CachePage page = log.pages.peekFirst();
            if (page != null
                    && page.pinEpoch <= completedEpoch
                    && (selected == null || log.computeBytesPerUtility() > selected.log.computeBytesPerUtility())) {
                selected = page;
            }
        }
        return selected;
    }

    /** {@code page} is the oldest of its log. */
    void removePage(CachePage page) {
        page.log.removeOldestPage();
        pagesById[page.id] = null;
        pageCount--;
        byteCount -= page.bytes.length;
        if (page.bytes.length == usualPageBytes && spareArrays.size() <= pageCount / 8) {
            spareArrays.push(page.bytes);
        }
    }

    List<CachePage> listPages() {
        return logs.stream().flatMap(log -> log.pages.stream()).toList();
    }

    long getByteCount() {
        return byteCount;
    }

    boolean isEvicted(int address) {
        return findPage(address) == null;
    }

    CachePage getPage(int address) {
        return Objects.requireNonNull(findPage(address));
    }

    @Nullable
    CachePage findPage(int address) {
        return pagesById[address >>> OFFSET_BITS];
    }

    static int getOffset(int address) {
        return (address & ((1 << OFFSET_BITS) - 1)) * CachePage.ALIGNMENT;
    }

    static int getAddress(CachePage page, int offset) {
        return (page.id << OFFSET_BITS) | (offset / CachePage.ALIGNMENT);
    }

    private static int computePageBytes(long totalBytes) {
        return (int)
                Math.max(MIN_PAGE_BYTES, Math.min(MAX_PAGE_BYTES - ARRAY_HEADER_BYTES, totalBytes / PAGES_PER_BUDGET));
    }

    private StateLog getLog(int logIndex) {
        StateLog log = logsByState[logIndex];
        if (log == null) {
            log = new StateLog();
            logsByState[logIndex] = log;
            logs.add(log);
        }
        return log;
    }

    private CachePage addPage(StateLog log, int length) {
        CachePage page = log.addPage(
                allocateId(),
                length == usualPageBytes && !spareArrays.isEmpty() ? spareArrays.pop() : new byte[length]);
        pagesById[page.id] = page;
        pageCount++;
        byteCount += length;
        // Pinned pages can far exceed the budget, and small ones would exhaust the ids.
        pageBytes = byteCount > 2 * budgetBytes ? computePageBytes(byteCount) : usualPageBytes;
        bytesSinceDecay += length;
        if (bytesSinceDecay > budgetBytes) {
            bytesSinceDecay = 0;
            logs.forEach(StateLog::decayUtility);
        }
        return page;
    }

    private int allocateId() {
        if (pageCount == ID_COUNT) {
            throw new IllegalStateException("The state cache exceeds maxPageCount=" + ID_COUNT);
        }
        if (usedIds.nextClearBit(0) == pagesById.length) {
            if (pagesById.length < Math.min(ID_COUNT, IDS_PER_PAGE * pageCount)) {
                pagesById = Arrays.copyOf(pagesById, 2 * pagesById.length);
            } else {
                beforeIdReuse.run();
                usedIds.clear();
                listPages().forEach(page -> usedIds.set(page.id));
            }
        }
        int id = usedIds.nextClearBit(0);
        usedIds.set(id);
        return id;
    }
}
