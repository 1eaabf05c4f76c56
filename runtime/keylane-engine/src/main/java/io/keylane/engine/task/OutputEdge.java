package io.keylane.engine.task;

import io.keylane.engine.keyed.Invocation;

/** Where the output of a fragment's keyed operators goes, and whether that holds them back. */
sealed interface OutputEdge permits OutputEdge.SinkEdge, OrderedEdge {
    /** Only sinks follow. Their output is part of the epoch, whose size limits it, so it needs no credit. */
    record SinkEdge() implements OutputEdge {
        @Override
        public void grantCredit(long byteCount) {}

        @Override
        public void recordJobOutput(long inputBytes, long outputBytes) {}

        @Override
        public long computeInputCredit(long outputCreditBytes) {
            return outputCreditBytes;
        }

        @Override
        public boolean hasCreditForTimer() {
            return true;
        }

        @Override
        public boolean needsBarrierForTimer(long sourceEpoch) {
            return false;
        }

        @Override
        public void handleCallbackEnd(Invocation invocation) {}

        @Override
        public void finishRound() {}

        @Override
        public void handleDrainedEpoch(long epoch) {}
    }

    void grantCredit(long byteCount);

    /** See {@link io.keylane.engine.flow.ChainedOutput#recordJobOutput}. */
    void recordJobOutput(long inputBytes, long outputBytes);

    /** Returns the input whose output would use {@code outputCreditBytes}. */
    long computeInputCredit(long outputCreditBytes);

    boolean hasCreditForTimer();

    /** Returns whether timers lack credit that only the barrier of {@code sourceEpoch} can return. */
    boolean needsBarrierForTimer(long sourceEpoch);

    void handleCallbackEnd(Invocation invocation);

    void finishRound();

    void handleDrainedEpoch(long epoch);
}
