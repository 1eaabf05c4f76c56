package io.keylane.engine.collection;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeMap;

/**
 * Bounds the scans that a task has in flight, and the entries that its invocations have collected from them.
 *
 * <p>Thread ownership: the task's loop.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>The oldest reservation never waits. Its invocation owns its key and depends on no other, so all waits end.
 *   <li>A reservation waits only while the budget is exhausted.
 * </ul>
 */
public final class ScanBudget {
    private final long maxBytes;
    private final long maxPageBytes;
    private final Set<Reservation> reservations = new LinkedHashSet<>();
    private final TreeMap<Long, Waiter> waitersBySequence = new TreeMap<>();
    private long usedBytes;
    private long nextSequence;

    private record Waiter(Reservation reservation, Runnable onAdmitted) {}

    /** The entries that one invocation holds. */
    public final class Reservation {
        private long sequence = -1;
        private long heldBytes;
        private long scannedBytes;

        private Reservation() {}

        public void addBytes(long byteCount) {
            heldBytes += byteCount;
            usedBytes += byteCount;
        }

        /** Releases all but {@code byteCount}. Other readers may continue within this call. */
        public void retainBytes(long byteCount) {
            addBytes(byteCount - heldBytes);
            admitWaiters();
        }

        /** Releases everything. The reservation must not be waiting. Other readers may continue within this call. */
        public void release() {
            reservations.remove(this);
            retainBytes(0);
        }

        /** Returns the bytes that storage has sent for this reservation since the last call. */
        public long takeScannedBytes() {
            long byteCount = scannedBytes;
            scannedBytes = 0;
            return byteCount;
        }

        void addScannedBytes(long byteCount) {
            scannedBytes += byteCount;
        }

        /** Takes a position in the order of the reservations, unless this has one. */
        void register() {
            if (sequence < 0) {
                sequence = nextSequence++;
                reservations.add(this);
            }
        }

        /** Returns whether the holder may take loaded entries, or start a scan. */
        boolean isAdmitted() {
            return hasFreeBytes() || reservations.iterator().next() == this;
        }

        void awaitAdmission(Runnable onAdmitted) {
            waitersBySequence.put(sequence, new Waiter(this, onAdmitted));
        }
    }

    /** {@code maxPageBytes} limits the entries of one page request, which may exceed {@code maxBytes}. */
    public ScanBudget(long maxBytes, long maxPageBytes) {
        this.maxBytes = maxBytes;
        this.maxPageBytes = maxPageBytes;
    }

    public Reservation createReservation() {
        return new Reservation();
    }

    public long getMaxPageBytes() {
        return maxPageBytes;
    }

    boolean hasFreeBytes() {
        return usedBytes <= maxBytes;
    }

    /** Counts a scan in flight. {@link #admitWaiters} must follow a negative {@code byteCount}. */
    void addScanBytes(long byteCount) {
        usedBytes += byteCount;
    }

    void admitWaiters() {
        while (!waitersBySequence.isEmpty()
                && waitersBySequence.firstEntry().getValue().reservation().isAdmitted()) {
            waitersBySequence.pollFirstEntry().getValue().onAdmitted().run();
        }
    }
}
