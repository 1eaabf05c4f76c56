package io.keylane.stateclient;

/**
 * The budget of repeated transmissions. Each request earns a tenth of a hedge, and a hedge that wins is refunded, so only
 * useless hedges are limited. Retries of requests that a node may still be working on draw from the same budget.
 */
public final class HedgeBudget {
    static final int TOKENS_PER_HEDGE = 10;

    /** See {@link ReplicaSelector#isStateOnDevice}. Such a hedge is refunded only if it went to the same node. */
    static final int TOKENS_PER_DEVICE_HEDGE = 40;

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
        refundTokens(TOKENS_PER_HEDGE);
    }

    void refundTokens(int count) {
        tokenCount = Math.min(MAX_TOKENS, tokenCount + count);
    }

    /** A hedge that leaves an avoided node for a healthy one needs no budget. */
    boolean isFreeHedge(NodeHealth previousNode, NodeHealth nextNode) {
        return settings.isHedgingEnabled() && previousNode.isAvoided() && !nextNode.isAvoided();
    }

    public boolean admitHedge() {
        return settings.isHedgingEnabled() && takeTokens(TOKENS_PER_HEDGE, 0);
    }

    /** Half of the budget is for requests that are still open after their first timeout. */
    boolean admitDeviceHedge(int timeoutCount) {
        return settings.isHedgingEnabled()
                && takeTokens(TOKENS_PER_DEVICE_HEDGE, timeoutCount == 0 ? MAX_TOKENS / 2 : INITIAL_TOKENS);
    }

    /** An empty budget is refilled once per {@code maxRetryDelayNanos}, so that retries go on without new requests. */
    public boolean admitRetry(boolean isOnDevice, long nowNanos) {
        int takenCount = isOnDevice ? TOKENS_PER_DEVICE_HEDGE : TOKENS_PER_HEDGE;
        if (tokenCount < takenCount && nowNanos - refillNanos >= settings.maxRetryDelayNanos()) {
            refillNanos = nowNanos;
            tokenCount = INITIAL_TOKENS;
        }
        return takeTokens(takenCount, 0);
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
