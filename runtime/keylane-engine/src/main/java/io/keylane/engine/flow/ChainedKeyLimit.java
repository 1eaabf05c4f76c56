package io.keylane.engine.flow;

import java.util.concurrent.TimeUnit;

/**
 * Keeps the limit of a chained operator's slow key between epochs. The key's queue runs empty before each of them, and the credit
 * that a higher limit then grants is used by all epochs in earlier fragments.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class ChainedKeyLimit {
    /** A limit up to this shows that a key's queue has reached its bound of a few external calls. */
    private static final int MAX_SLOW_RECORD_LIMIT = 8;

    private static final int KEPT_RECORD_LIMIT = 4;

    /** The key is forgotten after this many records without such a queue. */
    private static final int MAX_KEPT_RECORD_COUNT = 16;

    /** A slow key's window has the records that it finishes in this time. Two epochs can use it. */
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** When the flow last finished a record, or had none. */
    private long progressNanos;

    private boolean isIdle = true;

    /** The time per record while records waited for their key. */
    private long serialRecordNanos;

    private long endFinishedCount;
    private boolean hasSlowKey;

    /** {@code keyRecordLimit} is that of the present queues, and {@code Long.MAX_VALUE} without any. */
    public long updateRecordLimit(long keyRecordLimit, InputFlow flow, long nowNanos) {
        boolean hasSlowRound = measureRound(flow, nowNanos);
        if (flow.hasMadeCalls()
                && (keyRecordLimit <= MAX_SLOW_RECORD_LIMIT
                        || (hasSlowRound && (hasSlowKey || flow.getFinishedCount() < MAX_KEPT_RECORD_COUNT)))) {
            endFinishedCount = flow.getFinishedCount() + MAX_KEPT_RECORD_COUNT;
        }
        hasSlowKey = flow.getFinishedCount() < endFinishedCount;
        return hasSlowKey ? Math.min(keyRecordLimit, KEPT_RECORD_LIMIT) : keyRecordLimit;
    }

    /**
     * A fragment runs one epoch while the next one is collected, and its window covers both. A slow key's queue outlasts that round
     * trip, so a second epoch would only delay the checkpoints. Until a record has finished, any key may be slow, so the window has one
     * record. In a flow with external calls, it then grows with the finished records, which show the rate of such a key.
     */
    public long computeWindowBytes(InputFlow flow) {
        long limitBytes = flow.getController().getLimitBytes();
        if (hasSlowKey) {
            return serialRecordNanos * KEPT_RECORD_LIMIT <= WINDOW_NANOS
                    ? limitBytes
                    : Math.min(limitBytes, toBytes(WINDOW_NANOS / serialRecordNanos));
        }
        return flow.getFinishedCount() < (flow.hasMadeCalls() ? MAX_KEPT_RECORD_COUNT : 1)
                ? Math.min(2 * limitBytes, toBytes(flow.getFinishedCount()))
                : 2 * limitBytes;
    }

    private static long toBytes(long recordCount) {
        return Math.max(1, recordCount) * PendingBytes.RECORD_OVERHEAD_BYTES;
    }

    /** Returns whether the round has finished a record that waited for its key, at a rate that the kept limit exceeds. */
    private boolean measureRound(InputFlow flow, long nowNanos) {
        boolean isSerial = !isIdle && flow.getRoundBlockedCount() > 0;
        if (isSerial) {
            serialRecordNanos = (nowNanos - progressNanos) / flow.getRoundFinishedCount();
        }
        if (isIdle || flow.getRoundFinishedCount() > 0) {
            progressNanos = nowNanos;
        }
        isIdle = flow.getUnfinishedCount() == 0;
        return isSerial && serialRecordNanos * KEPT_RECORD_LIMIT > WINDOW_NANOS;
    }
}
