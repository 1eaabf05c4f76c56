package io.keylane.store.memory;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sequence of bytes in pages of a {@link PagePool}. A longer or shorter version shares its pages, so the
 * owner keeps only the latest one. Readers must be in a read epoch.
 */
public final class PagedBytes {
    private final PagePool pool;
    private final int[] pages;
    private final int length;

    public PagedBytes(PagePool pool) {
        this(pool, new int[0], 0);
    }

    private PagedBytes(PagePool pool, int[] pages, int length) {
        this.pool = pool;
        this.pages = pages;
        this.length = length;
    }

    public int getLength() {
        return length;
    }

    /** {@code offset} is a multiple of 8. */
    public long getLong(int offset) {
        int page = pages[offset >>> pool.getPageShift()];
        return pool.getSlab(page).getLong(pool.getSlabOffset(page) + (offset & (pool.getPageBytes() - 1)));
    }

    /** Copies {@code byteCount} bytes from {@code offset} on to the start of {@code target}. */
    public void getBytes(int offset, byte[] target, int byteCount) {
        copyBytes(offset, target, 0, byteCount, false);
    }

    /** Returns null if the pool has too few pages. */
    public @Nullable PagedBytes tryAppendBytes(byte[] source, int sourceOffset, int byteCount) {
        int[] newPages = Arrays.copyOf(pages, countPages(length + byteCount));
        for (int index = pages.length; index < newPages.length; index++) {
            newPages[index] = pool.tryAllocatePage();
            if (newPages[index] == PagePool.NO_PAGE) {
                Arrays.stream(newPages, pages.length, index).forEach(pool::freePage);
                return null;
            }
        }
        PagedBytes result = new PagedBytes(pool, newPages, length + byteCount);
        result.copyBytes(length, source, sourceOffset, byteCount, true);
        return result;
    }

    /** Passes the first {@code newLength} bytes to {@code publisher}, and then frees the other pages. */
    public void truncateBytes(int newLength, Consumer<PagedBytes> publisher) {
        int pageCount = countPages(newLength);
        publisher.accept(new PagedBytes(pool, Arrays.copyOf(pages, pageCount), newLength));
        pool.freePagesAfterCurrentReads(Arrays.copyOfRange(pages, pageCount, pages.length));
    }

    private int countPages(int byteCount) {
        return (byteCount + pool.getPageBytes() - 1) >>> pool.getPageShift();
    }

    private void copyBytes(int offset, byte[] array, int arrayOffset, int byteCount, boolean isWrite) {
        for (int copiedBytes = 0; copiedBytes < byteCount; ) {
            int page = pages[(offset + copiedBytes) >>> pool.getPageShift()];
            int pageOffset = (offset + copiedBytes) & (pool.getPageBytes() - 1);
            int count = Math.min(byteCount - copiedBytes, pool.getPageBytes() - pageOffset);
            if (isWrite) {
                pool.getSlab(page).put(pool.getSlabOffset(page) + pageOffset, array, arrayOffset + copiedBytes, count);
            } else {
                pool.getSlab(page).get(pool.getSlabOffset(page) + pageOffset, array, arrayOffset + copiedBytes, count);
            }
            copiedBytes += count;
        }
    }
}
