package io.keylane.storage.replica;

import java.util.random.RandomGenerator;

/**
 * Decides whether a shard is <b>verified</b> for an attempt: whether its chain has each segment of that attempt that this node has ever
 * acknowledged. Only then can a seal count its tip as one of two. That holds in two cases:
 *
 * <ul>
 *   <li>The attempt began after the disk was opened, and after the shard last lost segments.
 *   <li>The chain has an epoch that its writer first staged after it had seen the current token.
 * </ul>
 *
 * <p>Thread ownership: that of {@link JobReplica}.
 */
public final class ShardVerification {
    private final RandomGenerator random;
    private long token;

    /** The last attempt that an earlier process may have acknowledged. */
    private int attemptAtStart = Integer.MAX_VALUE;

    ShardVerification(RandomGenerator random) {
        this.random = random;
        renewToken();
    }

    long getToken() {
        return token;
    }

    /** {@code attempt} must be from a leader that was current after the disk was opened. */
    public void recordAttemptAtStart(int attempt) {
        attemptAtStart = Math.min(attemptAtStart, attempt);
    }

    /** Requires that {@code shard} has acknowledged no attempt after {@code highestAttempt}. */
    void recordLoss(ShardReplica shard, int highestAttempt) {
        shard.lastLossAttempt = highestAttempt;
        shard.tokenAttempt = 0;
        renewToken();
    }

    /** Requires a serving {@code shard} that has an epoch which the unfenced {@code attempt} has staged with {@code writerToken}. */
    void recordEpoch(ShardReplica shard, int attempt, long writerToken) {
        if (writerToken == token) {
            shard.tokenAttempt = attempt;
        }
    }

    public boolean isVerified(ShardReplica shard, int attempt) {
        return attempt > Math.max(attemptAtStart, shard.lastLossAttempt)
                || (attempt > 0 && attempt == shard.tokenAttempt);
    }

    /** No token is 0, which stands for none. */
    private void renewToken() {
        token = random.nextLong() | 1;
    }
}
