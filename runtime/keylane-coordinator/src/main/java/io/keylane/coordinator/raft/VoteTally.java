package io.keylane.coordinator.raft;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets a candidate win only with votes that a majority has held at the same moment. Otherwise a voter could forget its vote, and
 * rejoin through peers of which none knows the term yet. With three coordinators, the first vote decides and needs no confirmation.
 *
 * <p>Thread-safe.
 */
final class VoteTally {
    interface Confirmer {
        /** Returns whether the process of {@code voterName} that has voted still runs. It may block. */
        boolean confirmVote(String voterName, long incarnation) throws IOException;
    }

    private final int majorityCount;
    private final Map<String, Long> incarnationsByVoter = new HashMap<>();
    private long currentTerm;

    VoteTally(int majorityCount) {
        this.majorityCount = majorityCount;
    }

    /** Returns whether a granted vote may count. One that completes a majority does so only if the votes of a majority are confirmed. */
    boolean tryCountVote(long term, String voterName, long incarnation, Confirmer confirmer) throws IOException {
        Map<String, Long> earlierVotes;
        synchronized (this) {
            if (term < currentTerm) {
                return false;
            } else if (term > currentTerm) {
                currentTerm = term;
                incarnationsByVoter.clear();
            }
            incarnationsByVoter.remove(voterName);
            earlierVotes = new HashMap<>(incarnationsByVoter);
            incarnationsByVoter.put(voterName, incarnation);
        }
        // The candidate and this voter are two of the majority.
        int missingCount = majorityCount - 2;
        if (missingCount <= 0 || earlierVotes.size() < missingCount) {
            return true;
        }
        // The last reply to arrive may be that of the first vote.
        if (!confirmer.confirmVote(voterName, incarnation)) {
            return false;
        }
        for (Map.Entry<String, Long> vote : earlierVotes.entrySet()) {
            if (missingCount > 0 && confirmer.confirmVote(vote.getKey(), vote.getValue())) {
                missingCount--;
            }
        }
        return missingCount <= 0;
    }
}
