package io.keylane.engine.cache;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The cache pages of one state in allocation order, and the utility of their memory. That is the recent number of hits which a
 * smaller log would have missed. Each appended entry adds a small part of a hit, so that states without hits are evicted by age.
 */
final class StateLog {
    private static final int APPENDS_PER_HIT = 128;
    private static final int TAIL_DIVISOR = 3;

    final ArrayDeque<CachePage> pages = new ArrayDeque<>();

    /** Receives the next small entry. */
    @Nullable
    CachePage openPage;

    private long allocatedBytes;
    private long byteCount;
    private long utility;

    CachePage addPage(int id, byte[] bytes) {
        allocatedBytes += bytes.length;
        byteCount += bytes.length;
        pages.addLast(new CachePage(id, bytes, this, allocatedBytes));
        return pages.getLast();
    }

    void removeOldestPage() {
        CachePage page = pages.removeFirst();
        byteCount -= page.bytes.length;
        if (page == openPage) {
            openPage = null;
        }
    }

    /** Returns whether {@code page} starts in the oldest third of the log, and is not its newest. */
    boolean isInTail(CachePage page) {
        long laterBytes = allocatedBytes - page.endPosition;
        return laterBytes + page.bytes.length > byteCount - byteCount / TAIL_DIVISOR && laterBytes > 0;
    }

    void countAppend() {
        utility++;
    }

    void countTailHit() {
        utility += APPENDS_PER_HIT;
    }

    void decayUtility() {
        utility /= 2;
    }

    double computeBytesPerUtility() {
        return byteCount / (utility + 1.0);
    }
}
