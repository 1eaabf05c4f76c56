package io.keylane.engine.flow;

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

    private long endFinishedCount;
    private boolean hasSlowKey;

    /** {@code keyRecordLimit} is that of the present queues, and {@code Long.MAX_VALUE} without any. */
    public long updateRecordLimit(long keyRecordLimit, InputFlow flow) {
        if (flow.hasMadeCalls() && keyRecordLimit <= MAX_SLOW_RECORD_LIMIT) {
            endFinishedCount = flow.getFinishedCount() + MAX_KEPT_RECORD_COUNT;
        }
        hasSlowKey = flow.getFinishedCount() < endFinishedCount;
        return hasSlowKey ? Math.min(keyRecordLimit, KEPT_RECORD_LIMIT) : keyRecordLimit;
    }

    /**
     * A fragment runs one epoch while the next one is collected, and its window covers both. A slow key's queue outlasts that round
     * trip, so a second epoch would only delay the checkpoints. Until a record has finished, any key may be slow.
     */
    public long computeWindowBytes(InputFlow flow) {
        long limitBytes = flow.getController().getLimitBytes();
        return hasSlowKey || flow.getFinishedCount() == 0 ? limitBytes : 2 * limitBytes;
    }
}
