package io.keylane.storage.repair;

/**
 * The memory for the log pages that all jobs of a node have requested. A request gets at most half of what is left, so
 * those to an absent peer make other pages smaller, but never block them. Thread ownership: the main loop.
 */
final class LogPageBudget {
    private static final int MIN_PAGE_BYTES = 64 << 10;

    private long availableBytes;

    LogPageBudget(long budgetBytes) {
        availableBytes = budgetBytes;
    }

    /** Returns the size of the page that may be requested. */
    int reserveBytes(long maxBytes) {
        int byteCount = (int) Math.max(MIN_PAGE_BYTES, Math.min(maxBytes, availableBytes / 2));
        availableBytes -= byteCount;
        return byteCount;
    }

    void releaseBytes(int byteCount) {
        availableBytes += byteCount;
    }
}
