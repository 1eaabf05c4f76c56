package fraudchecker.verify;

import fraudchecker.model.Score;
import fraudchecker.util.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The expected scores of one card, as 8-byte fingerprints indexed by sequence - 1. Not thread-safe. */
final class ExpectedCard {
    /** Replaces the fingerprint of a received score. Fingerprints are odd. */
    private static final long RECEIVED = 0;

    private static final int NO_PARTITION = -1;

    final int inputPartition;
    private long[] fingerprints = new long[2];
    private int scoreCount;
    private int deterministicCount;
    private int outputPartition = NO_PARTITION;
    private int highestReceivedSequence;

    ExpectedCard(int inputPartition) {
        this.inputPartition = inputPartition;
    }

    void addScore(Score score, boolean deterministic) {
        if (scoreCount == fingerprints.length) {
            fingerprints = Arrays.copyOf(fingerprints, scoreCount + scoreCount / 2 + 1);
        }
        fingerprints[scoreCount++] = computeFingerprint(score, deterministic);
        if (deterministic) {
            deterministicCount = scoreCount;
        }
    }

    int getScoreCount() {
        return scoreCount;
    }

    boolean isReceived(long sequence) {
        return fingerprints[(int) sequence - 1] == RECEIVED;
    }

    boolean isMatch(Score actual) {
        boolean deterministic = actual.sequence() <= deterministicCount;
        return fingerprints[(int) actual.sequence() - 1] == computeFingerprint(actual, deterministic);
    }

    /** Returns null if a score with {@code sequence} may come next in {@code partition}, otherwise the reason. */
    @Nullable
    String findOrderViolation(long sequence, int partition) {
        if (outputPartition != NO_PARTITION && outputPartition != partition) {
            return "the card also has scores in partition " + outputPartition;
        }
        return sequence < highestReceivedSequence ? "it follows sequence " + highestReceivedSequence : null;
    }

    void markReceived(long sequence, int partition) {
        fingerprints[(int) sequence - 1] = RECEIVED;
        highestReceivedSequence = Math.max(highestReceivedSequence, (int) sequence);
        if (outputPartition == NO_PARTITION) {
            outputPartition = partition;
        }
    }

    private static long computeFingerprint(Score score, boolean deterministic) {
        long hash = Hashing.addString(Hashing.addLong(0, score.digest()), score.eventId());
        if (deterministic) {
            hash = Hashing.addLong(hash, score.status().ordinal());
            hash = Hashing.addLong(hash, score.balance());
            hash = Hashing.addLong(hash, score.count1h());
            hash = Hashing.addLong(hash, score.amount24h());
            hash = Hashing.addLong(hash, score.score());
        }
        return hash | 1;
    }
}
