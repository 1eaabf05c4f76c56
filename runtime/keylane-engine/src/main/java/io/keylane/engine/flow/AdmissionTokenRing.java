package io.keylane.engine.flow;

import io.keylane.protocol.message.ExchangeMessage.AdmissionToken;
import io.keylane.protocol.message.ExchangeMessage.RecordMark;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of a token ring that separates large records after a rollback; see {@link LargeRecordBudget}. Any record may
 * be large and may go to any worker, so only the one source or timer queue of the job that holds the token admits anything.
 * It passes the token on when a checkpoint covers what it has admitted.
 *
 * <p>A holder admits one record at first. The limit rises while no large record follows, and then the ring ends. The exchange
 * carries the counters, which only increase, so each worker keeps the maximum.
 *
 * <p>Thread-safe. While the ring does not limit, a call costs one volatile read.
 */
public final class AdmissionTokenRing {
    /** Cycles after a large record: the limit is 1 for the first ones, and then rises fourfold per cycle. */
    private static final int MIN_LIMIT_CYCLE_COUNT = 4;

    /** A later large record does not lower the limit again, so that the ring also ends in a job with rare ones. */
    private static final int BURST_CYCLE_COUNT = 8;

    private static final int END_CYCLE_COUNT = 12;

    /** Only the cycles at the lowest limit must reach each participant. The later ones do not grow with the task count. */
    private static final int MAX_RISING_CYCLE_USE_COUNT = 8;

    /** With many tasks, the cycles at the lowest limit shrink to this many uses in all, but still reach each participant once. */
    private static final int MAX_MIN_LIMIT_USE_COUNT = 400;

    /** The sources or the timers of one task. */
    public final class Participant {
        private final Runnable onToken;

        private Participant(Runnable onToken) {
            this.onToken = onToken;
        }

        /** Returns how many records may join {@code epoch}. After a result of 0, {@code onToken} runs later, on any thread. */
        public long requestAdmission(long epoch) {
            return isLimiting ? requestToken(this, epoch) : Long.MAX_VALUE;
        }

        /** Timers have no marks. So while the ring limits, each starts only when the previous one has shown its size. */
        public boolean tryAdmitTimer(long epoch, long unfinishedCount) {
            if (!isLimiting) {
                return true;
            } else if (unfinishedCount > 0 || requestToken(this, epoch) == 0) {
                return false;
            }
            useToken(this, 1);
            return true;
        }

        public void recordAdmission(long recordCount) {
            if (isLimiting) {
                useToken(this, recordCount);
            }
        }
    }

    private final int workerIndex;
    private final int workerCount;

    /** The uses of the token in which each busy participant gets it about once. */
    private final int cycleUseCount;

    private final int minLimitUseCount;
    private final int risingCycleUseCount;

    private final BitSet unknownPeers = new BitSet();
    private final List<RecordMark> marks = new ArrayList<>();
    private final Set<Participant> waiters = new LinkedHashSet<>();
    private final Set<Participant> participantsBeforeMark = new HashSet<>();
    private volatile boolean isLimiting;

    // See AdmissionToken.
    private long sequenceNumber;
    private long useCount;
    private long largeRecordUseCount;
    private long endUseCount;

    private @Nullable Participant holder;
    private long remainingCount;
    private boolean hasHolderAdmitted;

    /** The token leaves this worker when this epoch has completed. */
    private long releaseEpoch;

    private boolean awaitsEviction;
    private long completedEpoch;

    /** Nothing is admitted until each other worker has sent a frame, because it may have started the ring. */
    AdmissionTokenRing(int workerIndex, int workerCount, int sourceTaskCount) {
        this.workerIndex = workerIndex;
        this.workerCount = workerCount;
        cycleUseCount = sourceTaskCount + workerCount;
        minLimitUseCount =
                Math.max(cycleUseCount, Math.min(MIN_LIMIT_CYCLE_COUNT * cycleUseCount, MAX_MIN_LIMIT_USE_COUNT));
        risingCycleUseCount = Math.min(cycleUseCount, MAX_RISING_CYCLE_USE_COUNT);
        unknownPeers.set(0, workerCount);
        unknownPeers.clear(workerIndex);
        isLimiting = workerCount > 1;
    }

    public Participant createParticipant(Runnable onToken) {
        return new Participant(onToken);
    }

    public boolean isLimiting() {
        return isLimiting;
    }

    /** Returns the large records of the attempts before this one. It is complete once a participant may admit records. */
    public synchronized List<RecordMark> listMarks() {
        return List.copyOf(marks);
    }

    /** The ring does not end while a source has not passed all its marks. */
    public synchronized void setBeforeMark(Participant participant, boolean isBeforeMark) {
        if (isBeforeMark) {
            participantsBeforeMark.add(participant);
        } else {
            participantsBeforeMark.remove(participant);
        }
    }

    /** The holder has admitted a record that may be large, and must admit no other. */
    public synchronized void recordMarkedRecord() {
        remainingCount = 0;
        resetLimit();
    }

    /** Returns what the next frame tells a peer, or null if the ring has never started. */
    public synchronized @Nullable AdmissionToken createToken() {
        return endUseCount == 0
                ? null
                : new AdmissionToken(
                        sequenceNumber,
                        useCount,
                        largeRecordUseCount,
                        endUseCount,
                        useCount == 0 ? listMarks() : List.of());
    }

    public synchronized void receiveToken(int senderIndex, @Nullable AdmissionToken token) {
        if (token != null) {
            sequenceNumber = Math.max(sequenceNumber, token.sequenceNumber());
            useCount = Math.max(useCount, token.useCount());
            largeRecordUseCount = Math.max(largeRecordUseCount, token.largeRecordUseCount());
            endUseCount = Math.max(endUseCount, token.endUseCount());
            token.marks().stream().filter(mark -> !marks.contains(mark)).forEach(marks::add);
        }
        unknownPeers.clear(senderIndex);
        updateHolder();
    }

    /** Returns whether the next record is likely to be large. */
    boolean expectsLargeRecord() {
        if (!isLimiting) {
            return false;
        }
        synchronized (this) {
            return useCount < endUseCount && countCycles() < MIN_LIMIT_CYCLE_COUNT;
        }
    }

    /** Must precede the first frame. */
    synchronized void start(List<RecordMark> initialMarks) {
        marks.addAll(initialMarks);
        resetLimit();
        updateHolder();
    }

    /**
     * A local holder admits nothing more with this token. A limit that has risen falls by only one cycle, so that single large
     * records every few cycles do not keep the ring running.
     */
    synchronized void recordLargeRecord() {
        remainingCount = 0;
        if (useCount < endUseCount && countCycles() < BURST_CYCLE_COUNT) {
            setCycleOrigin(
                    countCycles() < MIN_LIMIT_CYCLE_COUNT ? useCount : largeRecordUseCount + risingCycleUseCount);
        }
    }

    /** {@code newestEpoch} is the last one for which a cache may have pinned the writes of {@code epoch}. */
    synchronized void completeCheckpoint(long epoch, long newestEpoch) {
        if (epoch <= completedEpoch) {
            return;
        }
        completedEpoch = epoch;
        if (isLimiting && isTokenLocal()) {
            remainingCount = 0;
            if (epoch >= releaseEpoch && awaitsEviction) {
                awaitsEviction = false;
                releaseEpoch = newestEpoch;
            } else if (epoch >= releaseEpoch) {
                useCount += hasHolderAdmitted ? 1 : 0;
                hasHolderAdmitted = false;
                holder = null;
                sequenceNumber++;
                updateHolder();
            }
        }
    }

    private synchronized long requestToken(Participant participant, long epoch) {
        if (holder != participant || remainingCount == 0) {
            waiters.add(participant);
            updateHolder();
        }
        if (holder != participant || remainingCount == 0) {
            return 0;
        }
        releaseEpoch = Math.max(releaseEpoch, epoch);
        return remainingCount;
    }

    private synchronized void useToken(Participant participant, long recordCount) {
        if (holder == participant && recordCount > 0) {
            remainingCount = Math.max(0, remainingCount - recordCount);
            hasHolderAdmitted = true;
            awaitsEviction |= countCycles() < MIN_LIMIT_CYCLE_COUNT;
        }
    }

    private void updateHolder() {
        if (!participantsBeforeMark.isEmpty()) {
            endUseCount = Math.max(endUseCount, useCount + 2L * cycleUseCount);
        }
        isLimiting = !unknownPeers.isEmpty() || useCount < endUseCount;
        if (!isLimiting) {
            waiters.forEach(waiter -> waiter.onToken.run());
            waiters.clear();
        } else if (holder == null && isTokenLocal() && !waiters.isEmpty()) {
            holder = waiters.iterator().next();
            waiters.remove(holder);
            long risingCycleCount = Math.min(END_CYCLE_COUNT, countCycles() + 1) - MIN_LIMIT_CYCLE_COUNT;
            remainingCount = 1L << (2 * Math.max(0, risingCycleCount));
            holder.onToken.run();
        }
    }

    private boolean isTokenLocal() {
        return unknownPeers.isEmpty() && sequenceNumber % workerCount == workerIndex;
    }

    private long countCycles() {
        long passedUseCount = useCount - largeRecordUseCount;
        long risingUseCount = passedUseCount - minLimitUseCount;
        return risingUseCount < 0
                ? passedUseCount / cycleUseCount
                : MIN_LIMIT_CYCLE_COUNT + risingUseCount / risingCycleUseCount;
    }

    private void resetLimit() {
        setCycleOrigin(useCount);
    }

    private void setCycleOrigin(long originUseCount) {
        largeRecordUseCount = originUseCount;
        long ringUseCount = minLimitUseCount + (long) (END_CYCLE_COUNT - MIN_LIMIT_CYCLE_COUNT) * risingCycleUseCount;
        endUseCount = Math.max(endUseCount, originUseCount + ringUseCount);
    }
}
