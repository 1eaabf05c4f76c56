package io.keylane.gateway;

import io.keylane.gateway.RequestException.Code;
import java.util.concurrent.atomic.AtomicLong;

/** Limits the bodies, results and unsent responses of all open requests. Thread-safe. */
final class MemoryBudget {
    /** A small request is served even while slow readers hold the whole budget. */
    private static final long EXEMPT_BYTES = 16 << 10;

    private final long maxBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    MemoryBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** A response is copied twice, and the lookups in progress have a limit of their own. */
    static MemoryBudget createForHeap() {
        return new MemoryBudget(Math.max(
                3 * ResultRenderer.MAX_RESPONSE_BYTES, Runtime.getRuntime().maxMemory() / 8));
    }

    /** The memory of one request. */
    final class Reservation {
        private long byteCount;
        private boolean isReleased;

        /** Throws {@link RequestException} beyond the budget. */
        synchronized void addBytes(long addedBytes) {
            if (isReleased) {
                throw new RequestException(Code.UNAVAILABLE, "The request has ended");
            }
            long chargedBytes = countChargedBytes(byteCount + addedBytes) - countChargedBytes(byteCount);
            byteCount += addedBytes;
            if (chargedBytes != 0 && reservedBytes.addAndGet(chargedBytes) > maxBytes && chargedBytes > 0) {
                release();
                throw new RequestException(
                        Code.OVERLOADED,
                        "The open requests and their responses exceed %d MiB".formatted(maxBytes >> 20));
            }
        }

        synchronized void release() {
            isReleased = true;
            reservedBytes.addAndGet(-countChargedBytes(byteCount));
            byteCount = 0;
        }

        private static long countChargedBytes(long byteCount) {
            return Math.max(0, byteCount - EXEMPT_BYTES);
        }
    }
}
