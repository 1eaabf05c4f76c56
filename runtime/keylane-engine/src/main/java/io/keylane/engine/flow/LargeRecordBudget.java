package io.keylane.engine.flow;

import io.keylane.protocol.message.ExchangeMessage.RecordMark;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The memory of the records of one worker and attempt whose effects are so large that a few fill the heap. They reserve it as
 * they write, until their checkpoint has completed. An admitted record cannot wait for a checkpoint that includes it, so a refusal
 * ends the attempt, and the next one starts the {@link AdmissionTokenRing}.
 *
 * <p>Thread-safe.
 */
public final class LargeRecordBudget {
    /** The bytes of one invocation. The budget's lock guards them. */
    public static final class Reservation {
        private final long epoch;
        private final RecordMark mark;
        private long byteCount;

        /** {@code encodedPartition} is negative for a timer and its output. */
        public Reservation(long epoch, int encodedPartition, long offset) {
            this.epoch = epoch;
            mark = new RecordMark(encodedPartition, offset);
        }
    }

    private final long minRecordBytes;
    private final long maxBytes;
    private final AdmissionTokenRing ring;
    private final List<Reservation> reservations = new ArrayList<>();
    private volatile long reservedBytes;
    private boolean isExceeded;

    LargeRecordBudget(long minRecordBytes, long maxBytes, AdmissionTokenRing ring) {
        this.minRecordBytes = minRecordBytes;
        this.maxBytes = maxBytes;
        this.ring = ring;
    }

    public AdmissionTokenRing getTokenRing() {
        return ring;
    }

    public boolean needsReservation(long effectBytes) {
        return effectBytes > minRecordBytes;
    }

    /** Returns the largest effects that need no reservation. */
    public long getMaxUnreservedBytes() {
        return minRecordBytes;
    }

    /** Raises {@code reservation} to {@code byteCount}. A sole one has only the limits of one record. After a refusal, all are refused. */
    public synchronized boolean tryReserve(Reservation reservation, long byteCount) {
        if (reservation.byteCount == 0) {
            reservations.add(reservation);
            ring.recordLargeRecord();
        }
        if (byteCount > reservation.byteCount) {
            reservedBytes = reservedBytes + byteCount - reservation.byteCount;
            reservation.byteCount = byteCount;
        }
        isExceeded |= reservedBytes > maxBytes && reservations.size() > 1;
        return !isExceeded;
    }

    /** Returns whether the copies of large records need the memory of the caches. */
    public boolean needsCacheMemory() {
        return reservedBytes > maxBytes / 2 || ring.expectsLargeRecord();
    }

    public OverloadException createRefusal() {
        return new OverloadException(
                "Records that each write or emit over %d bytes together exceed %d bytes, a quarter of the worker's heap. If this repeats, raise -Xmx"
                        .formatted(minRecordBytes, maxBytes));
    }

    /** Returns whether large records hold memory in an attempt that separates them, so that only a refusal should end it. */
    public synchronized boolean isSeparatingRecords() {
        return ring.isLimiting() && !reservations.isEmpty();
    }

    /** Another limit ends the attempt. If large records have contributed to that, the next attempt separates them too. */
    public synchronized void recordRollback() {
        isExceeded |= !reservations.isEmpty();
    }

    /** See {@link AdmissionTokenRing#completeCheckpoint}. */
    public synchronized void completeCheckpoint(long epoch, long newestEpoch) {
        if (reservations.removeIf(reservation -> reservation.epoch <= epoch)) {
            reservedBytes = reservations.stream()
                    .mapToLong(reservation -> reservation.byteCount)
                    .sum();
        }
        ring.completeCheckpoint(epoch, newestEpoch);
    }

    /** Starts the ring of the next attempt if this one has failed for its large records. */
    synchronized void initializeSuccessor(AdmissionTokenRing nextRing) {
        if (isExceeded) {
            nextRing.start(Stream.concat(
                            ring.listMarks().stream(), reservations.stream().map(reservation -> reservation.mark))
                    .filter(mark -> mark.encodedPartition() >= 0)
                    .distinct()
                    .toList());
        }
    }
}
