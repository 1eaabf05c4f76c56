package io.keylane.stateclient;

/**
 * The budget of repeated transmissions. Each request earns a tenth of a hedge, and a hedge that wins is refunded, so only
 * useless hedges are limited. Retries of requests that a node may still be working on draw from the same budget.
 */
public final class HedgeBudget {
    private static final int TOKENS_PER_HEDGE = 10;
    /** See {@link ReplicaSelector#isStateOnDevice}. Such a hedge is not refunded. */
    private static final int TOKENS_PER_EXPENSIVE_HEDGE = 40;

    private static final int INITIAL_TOKENS = 32 * TOKENS_PER_HEDGE;
    private static final int MAX_TOKENS = 2048 * TOKENS_PER_HEDGE;

    private final ClientSettings settings;

    private int tokenCount = INITIAL_TOKENS;
    private long refillNanos;

    public HedgeBudget(ClientSettings settings, long nowNanos) {
        this.settings = settings;
        this.refillNanos = nowNanos;
    }

    public void recordRequest() {
        tokenCount = Math.min(MAX_TOKENS, tokenCount + 1);
    }

    public void refundHedge() {
        tokenCount = Math.min(MAX_TOKENS, tokenCount + TOKENS_PER_HEDGE);
    }

    /** A hedge that leaves an avoided node for a healthy one needs no budget. */
    boolean isFreeHedge(NodeHealth previousNode, NodeHealth nextNode) {
        return settings.isHedgingEnabled() && previousNode.isAvoided() && !nextNode.isAvoided();
    }

    /** If hedges are expensive, half of the budget is for requests that are still open after their first timeout. */
    public boolean admitHedge(boolean isExpensive, int timeoutCount) {
        return settings.isHedgingEnabled()
                && (isExpensive
                        ? takeTokens(TOKENS_PER_EXPENSIVE_HEDGE, timeoutCount == 0 ? MAX_TOKENS / 2 : INITIAL_TOKENS)
                        : takeTokens(TOKENS_PER_HEDGE, 0));
    }

    /** An empty budget is refilled once per {@code maxRetryDelayNanos}, so that retries go on without new requests. */
    public boolean admitRetry(long nowNanos) {
        if (tokenCount < TOKENS_PER_HEDGE && nowNanos - refillNanos >= settings.maxRetryDelayNanos()) {
            refillNanos = nowNanos;
            tokenCount = INITIAL_TOKENS;
        }
        return takeTokens(TOKENS_PER_HEDGE, 0);
    }

    /** Returns whether a hedge may go to a second replica at the same time, which only an unused budget allows. */
    public boolean admitSecondHedge() {
        return takeTokens(TOKENS_PER_HEDGE, MAX_TOKENS / 2);
    }

    private boolean takeTokens(int takenCount, int reservedTokenCount) {
        if (tokenCount < reservedTokenCount + takenCount) {
            return false;
        }
        tokenCount -= takenCount;
        return true;
    }
}
