package io.keylane.engine.flow;

import java.util.TreeMap;

/**
 * Bounds the uncommitted writes and output of all tasks of a worker, across attempts.
 *
 * <p>The size of a record's effects is unknown until it runs, and an emitted record must run before the next barrier. So
 * if thousands of small records are admitted and then write large values, no backpressure can save that epoch. The
 * attempt ends before the heap is full, and the next one admits that input a few records at a time.
 *
 * <p>Thread-safe. It is called only for large effects, and while such input is replayed.
 */
public final class EffectBudget {
    /** Smaller effects are bounded by the limit on pending records. */
    public static final int LARGE_EFFECT_BYTES = 4 << 10;

    /** Ends an attempt whose admitted records would exceed the budget. */
    public static final class OverflowException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private OverflowException(long effectBytes, long maxBytes) {
            super(
                    "A burst of records that write %d bytes each exceeds the worker's %d bytes for uncommitted writes; the next attempt admits them more slowly"
                            .formatted(effectBytes, maxBytes));
        }
    }

    private final long maxBytes;
    private final int taskCount;
    private long usedBytes;
    private int overflowAttempt = -1;
    private long replayRecordLimit;
    private volatile long remainingReplayCount;

    public EffectBudget(long maxBytes, int taskCount) {
        this.maxBytes = maxBytes;
        this.taskCount = taskCount;
    }

    /** Returns the effects that the unfinished records of one task should have at most. */
    public long getTaskBytes() {
        return maxBytes / taskCount / 4;
    }

    public Account openAccount(int attempt) {
        return new Account(attempt);
    }

    /** The part of one task. Thread ownership: that task's loop. */
    public final class Account {
        private final int attempt;

        /** The finished records at the barrier of each incomplete epoch. */
        private final TreeMap<Long, Long> finishedCountsByEpoch = new TreeMap<>();

        private long finishedCount;
        private long committedCount;
        private long chargedBytes;

        private Account(int attempt) {
            this.attempt = attempt;
        }

        /** Counts finished records, and returns how many the task may have pending. */
        public long updateRecordLimit(long newlyFinishedCount) {
            finishedCount += newlyFinishedCount;
            if (remainingReplayCount <= 0) {
                return Long.MAX_VALUE;
            }
            synchronized (EffectBudget.this) {
                remainingReplayCount = remainingReplayCount - (attempt == overflowAttempt ? 0 : newlyFinishedCount);
                return replayRecordLimit;
            }
        }

        /**
         * Follows a record with large effects, after which the task has {@code uncommittedBytes}.
         *
         * @throws OverflowException if the budget is exhausted, and {@code pendingCount} such records would far exceed it
         */
        public void addLargeEffects(long effectBytes, long uncommittedBytes, long pendingCount) {
            synchronized (EffectBudget.this) {
                setChargedBytes(uncommittedBytes);
                boolean isReplaying = remainingReplayCount > 0 && attempt != overflowAttempt;
                if (usedBytes > maxBytes
                        && pendingCount * effectBytes > 2 * getTaskBytes()
                        && pendingCount > 2
                        && !isReplaying) {
                    overflowAttempt = attempt;
                    replayRecordLimit = Math.max(1, 2 * getTaskBytes() / effectBytes);
                    remainingReplayCount =
                            Math.max(remainingReplayCount, taskCount * (finishedCount - committedCount + pendingCount));
                    throw new OverflowException(effectBytes, maxBytes);
                }
            }
        }

        public void closeEpoch(long epoch) {
            finishedCountsByEpoch.put(epoch, finishedCount);
        }

        public void completeCheckpoint(long epoch, long uncommittedBytes) {
            committedCount = finishedCountsByEpoch.getOrDefault(epoch, committedCount);
            finishedCountsByEpoch.headMap(epoch, true).clear();
            if (uncommittedBytes < chargedBytes) {
                setChargedBytes(uncommittedBytes);
            }
        }

        public void close() {
            setChargedBytes(0);
        }

        private void setChargedBytes(long byteCount) {
            synchronized (EffectBudget.this) {
                usedBytes += byteCount - chargedBytes;
                chargedBytes = byteCount;
            }
        }
    }
}
