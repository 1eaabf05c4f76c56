package io.keylane.engine.exchange;

import io.keylane.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Measures, for each lane that pulls, the age of the oldest local epoch for which its grants do not account yet. The sources may use that lane's
 * buffers for so long, so a slow or stalled receiver throttles them only when it is far behind.
 *
 * <p>Thread ownership: the main loop.
 */
final class ReceiverWaits {
    /** A buffer takes twice the receiver's rate, and so up to 10 s of its work. */
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A wait falls by this fraction of the elapsed time at most, so that the sources slow down instead of stopping. */
    private static final int DECAY_DIVISOR = 8;

    private final EventLoop loop;
    private final NavigableMap<Long, Long> barrierNanosByEpoch = new TreeMap<>();
    private final long[] startNanos;
    private final long[] receiptNanos;
    private boolean hasBacklog = true;

    ReceiverWaits(EventLoop loop, int workerCount) {
        this.loop = loop;
        startNanos = new long[workerCount];
        receiptNanos = new long[workerCount];
        Arrays.fill(startNanos, loop.getNanos());
        Arrays.fill(receiptNanos, loop.getNanos());
    }

    /**
     * Sources with a backlog would fill any buffer, and each cut would then wait for it. So they get one only for the time until a receiver has
     * their records, and not until it admits them.
     */
    void setBacklog(boolean newHasBacklog) {
        hasBacklog = newHasBacklog;
    }

    void recordBarrier(long epoch) {
        long nowNanos = loop.getNanos();
        barrierNanosByEpoch.put(epoch, nowNanos);
        while (nowNanos - barrierNanosByEpoch.firstEntry().getValue() > MAX_WAIT_NANOS) {
            barrierNanosByEpoch.pollFirstEntry();
        }
    }

    /** The grants of a frame are current. */
    void recordFrame(int peerIndex) {
        updateWait(peerIndex, 0, loop.getNanos());
    }

    void recordReceipt(int peerIndex, ExchangeSection.Receipt receipt) {
        long nowNanos = loop.getNanos();
        Map.Entry<Long, Long> barrier =
                barrierNanosByEpoch.floorEntry(hasBacklog ? receipt.receivedEpoch() : receipt.cursor());
        updateWait(peerIndex, barrier == null ? MAX_WAIT_NANOS : nowNanos - barrier.getValue(), nowNanos);
    }

    long getWaitNanos(int peerIndex, long nowNanos) {
        return Math.min(MAX_WAIT_NANOS, nowNanos - startNanos[peerIndex]);
    }

    private void updateWait(int peerIndex, long waitNanos, long nowNanos) {
        long formerNanos = getWaitNanos(peerIndex, receiptNanos[peerIndex]);
        long decayedNanos = formerNanos - (nowNanos - receiptNanos[peerIndex]) / DECAY_DIVISOR;
        startNanos[peerIndex] = nowNanos - Math.max(waitNanos, decayedNanos);
        receiptNanos[peerIndex] = nowNanos;
    }
}
