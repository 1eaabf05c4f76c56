package io.keylane.engine.collection;

import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the scans that a task has in flight, and the entries that its invocations have collected from them.
 *
 * <p>Thread ownership: the task's loop.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>The oldest reservation waits only for the {@link LargeReadPermit}, whose holder never waits. Its invocation owns its
 *       key and depends on no other, so all waits end.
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
    private @Nullable PermitAccess permitAccess;

    /** The reservation that has requested the permit. */
    private @Nullable Reservation largeReservation;

    /**
     * @param minBytes the entries of one reservation that need the permit
     * @param onChange must lead to {@link #admitWaiters} on the task's loop; any thread may call it
     * @param isOwnThread the ownership check of the task's loop
     */
    public record PermitAccess(
            LargeReadPermit permit, int attempt, long minBytes, Runnable onChange, BooleanSupplier isOwnThread) {}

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
            if (largeReservation == this) {
                releasePermit();
            }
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
            if (largeReservation == this && permitAccess != null && byteCount > 0) {
                // The cache must shrink as the entries grow.
                permitAccess.onChange().run();
            }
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
            return hasFreeBytes() || (reservations.iterator().next() == this && mayGrow());
        }

        private boolean mayGrow() {
            if (permitAccess == null || heldBytes < permitAccess.minBytes()) {
                return true;
            }
            largeReservation = this;
            return permitAccess.permit().tryAcquire(ScanBudget.this, permitAccess.attempt(), permitAccess.onChange());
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

    /** Makes this task take turns with the worker's others for large pages. */
    public void setPermitAccess(PermitAccess access) {
        permitAccess = access;
    }

    /** Must also be called when the task closes. */
    public void releasePermit() {
        largeReservation = null;
        if (permitAccess != null) {
            permitAccess.permit().release(this);
        }
    }

    /** Returns whether the scans of other tasks may wait for the oldest reservation. */
    public boolean hasPermit() {
        return permitAccess != null && permitAccess.permit().findHolder() == this;
    }

    /** Returns whether any task of the calling thread has the permit. */
    public boolean isPermitOnCurrentThread() {
        ScanBudget holder = permitAccess == null ? null : permitAccess.permit().findHolder();
        return holder != null
                && Objects.requireNonNull(holder.permitAccess).isOwnThread().getAsBoolean();
    }

    /** Returns the memory of the entries for which the task has requested the permit. */
    public long getLargeReadBytes() {
        return largeReservation == null ? 0 : largeReservation.heldBytes;
    }

    public Reservation createReservation() {
        return new Reservation();
    }

    /** Returns the reservation that must continue for the others to be admitted. */
    public @Nullable Reservation findOldestReservation() {
        return reservations.isEmpty() ? null : reservations.iterator().next();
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

    public void admitWaiters() {
        while (!waitersBySequence.isEmpty()
                && waitersBySequence.firstEntry().getValue().reservation().isAdmitted()) {
            waitersBySequence.pollFirstEntry().getValue().onAdmitted().run();
        }
    }
}
